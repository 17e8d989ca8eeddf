package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/** Leaves the processor to the JVM's compilers, which yield to any other thread. */
final class CompilerWait {
  /** Few methods take longer than this to compile. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(200);

  private CompilerWait() {}

  /** Returns once they seem to have nothing left to do, or at {@code endNanos}. */
  static void untilIdle(Clock clock, long endNanos) {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    if (compilers == null || !compilers.isCompilationTimeMonitoringSupported()) {
      return;
    }
    long spentMillis = -1;
    while (compilers.getTotalCompilationTime() > spentMillis && clock.nanos() < endNanos) {
      spentMillis = compilers.getTotalCompilationTime();
      LockSupport.parkNanos(QUIET_NANOS);
    }
  }
}
