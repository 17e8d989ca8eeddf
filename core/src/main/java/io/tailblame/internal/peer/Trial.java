package io.tailblame.internal.peer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** The switches of scripts/trial, which compares designs within one run. See journal/hubs.md. */
@SuppressWarnings("NonFinalStaticField")
public final class Trial {
  /** Negative for no hub, and 0 for one that does not tick. */
  public static volatile long hubTickNanos = 3_000_000;

  /** Negative for ticks only while cores are scarce, and 0 for none. */
  public static volatile long tickNanos = -1;

  /** The backends whose misses skip their homes. */
  public static volatile Set<String> direct = Set.of();

  private Trial() {}

  public static void read() {
    String file = System.getProperty("tailblame.trial");
    if (file != null) {
      try {
        String[] words = Files.readString(Path.of(file)).trim().split(" ", -1);
        hubTickNanos = 1000 * Long.parseLong(words[0]);
        tickNanos = 1000 * Long.parseLong(words[1]);
        direct = Set.of(words[2].split(",", -1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public static boolean skips(PooledBackend backend) {
    return direct.contains(backend.name);
  }
}
