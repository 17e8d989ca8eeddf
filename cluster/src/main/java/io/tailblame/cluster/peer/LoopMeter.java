package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures an event loop's {@link LoopLoad} over about the last second. For that loop only. */
final class LoopMeter {
  /** The nanoseconds that the reading thread has run, and then those that it has waited to run. */
  private static final Path SCHEDSTAT = Path.of("/proc/thread-self/schedstat");

  private static final double MEMORY_NANOS = SECONDS.toNanos(1);

  private LoopLoad load = LoopLoad.IDLE;
  private long readNanos;
  private long ranNanos;
  private long waitedNanos;

  /** Returns the load up to now. It is always {@link LoopLoad#IDLE} but on Linux. */
  LoopLoad read(long nowNanos) {
    String[] fields;
    try {
      fields = Files.readString(SCHEDSTAT).split(" ", -1);
    } catch (IOException notLinux) {
      return load;
    }
    long ran = Long.parseLong(fields[0]);
    long waited = Long.parseLong(fields[1]);
    double elapsed = Math.max(1, nowNanos - readNanos);
    LoopLoad latest = new LoopLoad((ran - ranNanos) / elapsed, (waited - waitedNanos) / elapsed);
    load = load.toward(latest, Math.min(1, elapsed / MEMORY_NANOS));
    readNanos = nowNanos;
    ranNanos = ran;
    waitedNanos = waited;
    return load;
  }
}
