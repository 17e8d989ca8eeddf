package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Tells a backend that is behind with its logins from one that is only far away. Guarded by its
 * {@link Lookout}.
 *
 * <p>Looks at a distant backend must overlap, or each would run out before the next ended. At a
 * backend that is behind, more looks only make every look later. A backend is taken to be behind
 * once no look has ended in time to be of use for as long as a look lasts.
 */
final class Stall {
  /** Looks are of use again before the backlog has gone, and more of them would bring it back. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(5);

  private static final long NEVER = Long.MAX_VALUE / 2;

  private long fruitlessSinceNanos = NEVER;
  private long caughtUpNanos = Lookout.LONG_AGO;

  void lookBegan(long nowNanos) {
    fruitlessSinceNanos = Math.min(fruitlessSinceNanos, nowNanos);
  }

  /** Notes proof, of this age, of where the address leads. */
  void proved(long ageNanos, long nowNanos) {
    if (ageNanos < Lookout.LASTS_NANOS) {
      caughtUpNanos = isFruitless(nowNanos) ? nowNanos + CATCH_UP_NANOS : caughtUpNanos;
      fruitlessSinceNanos = NEVER;
    }
  }

  /** Notes a prompt answer or refusal, which shows that no logins are waiting. */
  void end() {
    fruitlessSinceNanos = NEVER;
    caughtUpNanos = Lookout.LONG_AGO;
  }

  boolean lasts(long nowNanos) {
    return isFruitless(nowNanos) || nowNanos < caughtUpNanos;
  }

  private boolean isFruitless(long nowNanos) {
    return nowNanos - fruitlessSinceNanos >= Lookout.LASTS_NANOS;
  }
}
