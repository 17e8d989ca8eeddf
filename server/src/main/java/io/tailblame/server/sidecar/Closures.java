package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why clients were closed, in at most one line a second. Any thread may call it. */
final class Closures {
  private static final Logger LOG = LoggerFactory.getLogger(Closures.class);
  private static final long GAP_NANOS = SECONDS.toNanos(1);

  private long quietUntilNanos = Long.MIN_VALUE;
  private long unlogged;

  synchronized void log(long nowNanos, Supplier<String> what) {
    if (nowNanos < quietUntilNanos) {
      unlogged++;
      return;
    }
    LOG.warn(
        "Closed {}{}",
        what.get(),
        unlogged == 0 ? "" : " (and " + unlogged + " others since the last such line)");
    quietUntilNanos = nowNanos + GAP_NANOS;
    unlogged = 0;
  }
}
