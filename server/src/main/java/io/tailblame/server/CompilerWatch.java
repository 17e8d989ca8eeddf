package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Tells when the JVM's compilers have little left to do. For one thread at a time. */
final class CompilerWatch {
  /** Longer than any one method takes, since its time shows only once it has been compiled. */
  static final long SPAN_NANOS = MILLISECONDS.toNanos(700);

  /**
   * The part of one core that quiet compilers may use. Rare paths keep them near a fifth for long.
   */
  private static final double QUIET = 0.35;

  private final Clock clock;
  private final LongSupplier compiledMillis;
  private long sinceNanos;
  private long sinceMillis;
  private boolean quiet;

  CompilerWatch(Clock clock) {
    this(clock, CompilerWatch::totalMillis);
  }

  CompilerWatch(Clock clock, LongSupplier compiledMillis) {
    this.clock = clock;
    this.compiledMillis = compiledMillis;
    sinceNanos = clock.nanos();
    sinceMillis = compiledMillis.getAsLong();
  }

  private static long totalMillis() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    return compilers != null && compilers.isCompilationTimeMonitoringSupported()
        ? compilers.getTotalCompilationTime()
        : 0;
  }

  /** Returns whether they have been quiet for a span. It must be called several times in each. */
  boolean isQuiet() {
    long nowNanos = clock.nanos();
    long millis = compiledMillis.getAsLong();
    boolean busy = MILLISECONDS.toNanos(millis - sinceMillis) > QUIET * SPAN_NANOS;
    if (busy || nowNanos - sinceNanos >= SPAN_NANOS) {
      quiet = !busy;
      sinceNanos = nowNanos;
      sinceMillis = millis;
    }
    return quiet;
  }
}
