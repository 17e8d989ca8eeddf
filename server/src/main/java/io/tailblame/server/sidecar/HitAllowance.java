package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.server.sidecar.AdmissionQueue.Service;

/**
 * Decides whether an overloaded event loop can afford to give its excess pages their hits. For that
 * loop only.
 *
 * <pre>
 * balance = time spent starting whole pages / SHARE - time that the excess pages' hits would take
 * </pre>
 *
 * <p>A page is charged even if it is refused whole. So far past capacity, where only a few of the
 * excess could have their hits, none does, and all the time goes to whole pages.
 */
final class HitAllowance {
  private static final int SHARE = 8;
  private static final int SMOOTHING = 16;

  /** Bounds the balance both ways, and so how much longer hits can make one turn of the loop. */
  private static final long MOST_NANOS = MILLISECONDS.toNanos(30);

  private long balanceNanos = MOST_NANOS;
  private long usualHitsNanos;

  /** Returns what the next excess page gets. */
  Service forExcess() {
    return balanceNanos > 0 ? Service.HITS : Service.NONE;
  }

  /** Notes how long a connection's turn took. */
  void spent(Service service, long nanos) {
    if (service == Service.HITS) {
      usualHitsNanos += (nanos - usualHitsNanos) / SMOOTHING;
    }
    long gainNanos =
        switch (service) {
          case FULL -> nanos / SHARE;
          case HITS -> -nanos;
          case NONE -> -usualHitsNanos;
        };
    balanceNanos = Math.max(-MOST_NANOS, Math.min(MOST_NANOS, balanceNanos + gainNanos));
  }
}
