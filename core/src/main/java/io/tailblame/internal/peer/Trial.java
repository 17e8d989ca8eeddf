package io.tailblame.internal.peer;

import io.tailblame.time.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Numbers that a trial changes while the fleet runs, so that designs meet the same machine. */
public final class Trial {
  @SuppressWarnings("VolatileArrayField")
  private static volatile int[] numbers = {};

  private static volatile String noted = "0 0";

  static {
    String file = System.getProperty("tailblame.trial");
    if (file != null) {
      Tasks.daemons("trial").newThread(() -> follow(Path.of(file))).start();
    }
  }

  private Trial() {}

  public static void note(long first, long second) {
    noted = first + " " + second;
  }

  public static int number(int index) {
    int[] now = numbers;
    return index < now.length ? now[index] : 0;
  }

  private static void follow(Path file) {
    try {
      while (true) {
        String[] words = Files.readString(file).trim().split(" ", -1);
        numbers = Arrays.stream(words).mapToInt(Integer::parseInt).toArray();
        Files.writeString(
            file.resolveSibling("noted"),
            noted + "\n",
            java.nio.file.StandardOpenOption.CREATE,
            java.nio.file.StandardOpenOption.APPEND);
        Thread.sleep(250);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
