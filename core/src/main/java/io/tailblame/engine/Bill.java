package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.lookup.MissRouter;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link Round}'s fetches would cost at overloaded backends. The round gets all of those
 * fetches or none, so no scarce fetch goes to a page that fails anyway. Thread-safe.
 */
final class Bill {
  /** The other misses have had their prices by then, unless they need no fetch that has one. */
  private static final long GATHER_NANOS = MILLISECONDS.toNanos(10);

  /** An optional part is fetched only if it costs at most this much of the purse. */
  private static final double OPTIONAL_PART = 1 / 8.0;

  private static final Failure TOO_DEAR =
      new Failure(
          Failure.Kind.OVERLOADED,
          "it is overloaded, and is kept for pages that need fewer fetches");

  private final Round round;
  private final Scheduler scheduler;
  private final double purse;
  private List<OpenMiss> unpaid = new ArrayList<>();
  private double total;

  Bill(Round round, Scheduler scheduler) {
    this.round = round;
    this.scheduler = scheduler;
    this.purse = Standing.purse(round.standing);
  }

  /** Adds the price of one miss's fetch. */
  void add(OpenMiss miss, double price) {
    if (miss.isOptional()) {
      settle(List.of(miss), price <= OPTIONAL_PART * purse);
      return;
    }
    boolean first;
    synchronized (this) {
      first = unpaid.isEmpty();
      unpaid.add(miss);
      total += price;
    }
    if (!settleIfKnown() && first) {
      scheduler.schedule(GATHER_NANOS, this::settleNow);
    }
  }

  /** Settles if it is already too dear, or if no other miss can add to it. */
  boolean settleIfKnown() {
    synchronized (this) {
      if (total <= purse && unpaid.size() < round.openMisses()) {
        return false;
      }
    }
    settleNow();
    return true;
  }

  private void settleNow() {
    List<OpenMiss> due;
    boolean affordable;
    synchronized (this) {
      if (unpaid.isEmpty()) {
        return;
      }
      due = unpaid;
      unpaid = new ArrayList<>();
      affordable = total <= purse;
      total = affordable ? 0 : total;
    }
    settle(due, affordable);
  }

  private void settle(List<OpenMiss> misses, boolean affordable) {
    MissRouter router = new MissRouter();
    for (OpenMiss miss : misses) {
      if (affordable) {
        miss.pay();
        round.route(miss, router);
      } else {
        router
            .dispatch()
            .fail(miss, Standing.isMinor(round.standing) ? Failure.GIVES_WAY : TOO_DEAR);
      }
    }
    router.run();
  }
}
