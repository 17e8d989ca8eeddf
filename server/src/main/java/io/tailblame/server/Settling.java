package io.tailblame.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.peer.Warming.Need;

/**
 * Says when a server that has rehearsed, and is being asked for keys, can carry its share of pages.
 * For one thread at a time.
 */
final class Settling {
  /** The longest that it waits for real work to be compiled. Heavy traffic keeps finding more. */
  static final long COMPILING_NANOS = SECONDS.toNanos(5);

  private final long endNanos;
  private long compiledByNanos = Long.MAX_VALUE;

  /** Takes when the warm-up reaches its limit. */
  Settling(long endNanos) {
    this.endNanos = endNanos;
  }

  boolean isOver(Need need, boolean compilerIsQuiet, boolean takesAllAsks, long nowNanos) {
    compiledByNanos = Math.min(compiledByNanos, nowNanos + COMPILING_NANOS);
    boolean warm = takesAllAsks && (compilerIsQuiet || nowNanos >= compiledByNanos);
    return warm || need != Need.WHEN_WARM || nowNanos >= endNanos;
  }
}
