package io.tailblame.allocator.overload;

import static io.tailblame.allocator.overload.FetchRound.FEW;
import static io.tailblame.allocator.overload.FetchRound.MANY;
import static io.tailblame.allocator.overload.FetchRound.SAME;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Observation;

/**
 * Finds one backend's fetch budget: how many fetches the fleet may have in flight.
 *
 * <p>Past its ceiling, a backend that serves in order of arrival makes every fetch late, although
 * it has the workers for most of them. The best budget is the least that keeps those workers busy.
 * Fewer fetches than that cost throughput, and more only add to the wait. Latencies alone cannot
 * tell a queue from a delay, and what a backend once managed may be no guide. So it is found by
 * trial, and only once lookups are failing and there is little to lose.
 *
 * <pre>
 *           when                                  budget
 * watching  fetches time out, with no answer      the most that it has served × deadline ÷ 3
 * cutting   at first, as answers come too late    throughput × 0.7 × aim
 *           then                                  budget × √(aim ÷ p96)
 * raising   a cut has cost throughput             enough to regain it, then × 1.5 until a queue shows
 *           throughput has risen with no queue    × 1.5 until a queue shows
 * </pre>
 *
 * <p>A raise that regained throughput leaves a floor, which fades. A budget ends once it is half
 * unused and fails nothing, or when hung keys take up most of it.
 */
final class FetchBudgetController {
  /** Older reports would make it swing. */
  static final double OLDEST_SECONDS = 3;

  /** The mean wait in a short queue, as a part of its p96. */
  private static final double MEAN_OF_AIM = 0.7;

  /** A wait that moves by less than this part of itself in a round is not growing. */
  private static final double STILL = 0.1;

  private static final double RAISE = 1.5;
  private static final double FLOOR_KEPT = 0.97;

  /** How long a new budget takes to show in a whole round, apart from the fetches' own time. */
  private static final double LAG_NANOS = 1.5e9;

  /** A budget slows the recovery from an outage a little, so one this brief gets none. */
  private static final double BLIP_NANOS = 4.5e9;

  private enum Phase {
    WATCHING,
    CUTTING,
    RAISING
  }

  final LatencyModel speed = new LatencyModel();
  final Readers readers = new Readers();

  // What those readers need, as of this round.
  private double aimNanos;
  private double failingNanos;

  /** A budget from an earlier controller is taken to be a cut. */
  private Phase phase = Phase.CUTTING;

  private double lastMedianNanos;

  /** For how long lookups have been failing as they would behind a queue. */
  private double troubledNanos;

  /** For so much longer, rounds tell of fetches that were sent under another budget. */
  private double unsettledNanos;

  /** The throughput that a cut must not lose. */
  private double bestPerSecond;

  /** The throughput when a queue last showed. */
  private double queuedPerSecond;

  private double floor;

  // The throughput and the mean latency when a cut last left workers idle.
  private double starvedPerSecond;
  private double unqueuedNanos;

  /** Takes each server's budget, and returns the next. A budget of 0 is no limit. */
  double next(double eachServers, BackendObservation backend, Observation fleet) {
    speed.learn(
        backend, fleet.seconds(), fleet.isMostlyHeard(), eachServers > 0 || backend.isPriced());
    aimNanos = readers.aimNanos(speed.usualNanos());
    failingNanos = readers.failingNanos();
    if (fleet.ageSeconds() > OLDEST_SECONDS) {
      return 0;
    }
    FetchRound round = new FetchRound(backend, fleet);
    double budget = eachServers * fleet.serversKnown();
    boolean silent = round.isSilent(failingNanos);
    boolean troubled =
        round.losesLookups()
            && (silent || round.slowNanos() > failingNanos || (budget == 0 && round.isCapped()));
    boolean wasTroubled = troubledNanos > 0;
    troubledNanos = troubled ? troubledNanos + 1e9 * fleet.seconds() : 0;
    unsettledNanos = round.losesLookups() ? unsettledNanos - 1e9 * fleet.seconds() : 0;
    phase = budget > 0 ? phase : Phase.WATCHING;

    double next;
    if (silent) {
      next = troubled ? drain(budget, round) : 0;
    } else {
      next = phase == Phase.WATCHING ? watch(budget, round, wasTroubled) : steer(budget, round);
    }
    lastMedianNanos = silent ? 0 : round.medianNanos();
    return next / fleet.serversKnown();
  }

  /** With no answers there is an outage, or a queue that is longer than a fetch's lifetime. */
  private double drain(double budget, FetchRound round) {
    double waitSeconds = Math.max(failingNanos / 3, leastWaitNanos()) / 1e9;
    double wanted = round.backend().lostLookupsPerSecond();
    if (budget == 0) {
      boolean lasting = troubledNanos > BLIP_NANOS && round.isTimingOut(failingNanos);
      // The only misses may be of a few hung keys, which must not crowd out the next good ones.
      return lasting ? Math.max(wanted, speed.provenPerSecond()) * waitSeconds : 0;
    }
    if (phase != Phase.WATCHING) {
      unsettledNanos = LAG_NANOS + 1e9 * round.fleet().seconds();
      return bestPerSecond * firstWaitNanos() / 1e9;
    }
    boolean full = round.backend().fetchesInFlight() > budget / 2;
    return full && budget / 2 > wanted * waitSeconds ? budget / 2 : budget;
  }

  private double watch(double budget, FetchRound round, boolean wasTroubled) {
    double medianNanos = round.medianNanos();
    if (wasTroubled && lastMedianNanos == 0) {
      // The first answers after a silence fill only part of a round.
      return medianNanos > failingNanos ? budget : 0;
    }
    if (round.meanNanos() < unqueuedNanos / 2 || round.shedsFetches()) {
      unqueuedNanos = 0;
    }
    if (round.slowNanos() < aimNanos
        || round.meanNanos() < 2 * unqueuedNanos
        || answersManyAsUsual(round)
        || (budget == 0 && isOnlyLate(round))) {
      return 0;
    }
    boolean queueing = speed.isQueueing() || medianNanos > failingNanos;
    boolean rising =
        lastMedianNanos > 2 * speed.usualNanos() && medianNanos > (1 + FEW) * lastMedianNanos;
    boolean standing = wasTroubled && (round.partOver(failingNanos) > MANY || round.isCapped());
    // Late answers with little left in flight are from a stall that is over.
    double leastBacklogNanos =
        queueing && (rising || standing)
            ? Math.min(failingNanos / 2, round.isCapped() ? MEAN_OF_AIM * aimNanos : failingNanos)
            : Math.max(2 * failingNanos, round.slowNanos());
    if (troubledNanos > 0 && round.backlogNanos() > leastBacklogNanos) {
      phase = Phase.CUTTING;
      floor = 0;
      unsettledNanos = Math.min(BLIP_NANOS, round.backlogNanos() + LAG_NANOS);
      return firstCut(round);
    }
    return 0;
  }

  /**
   * A queue of fetches that are all sent and all answered must grow. So a wait that stays where one
   * step has put it is a delay, which no budget would shorten.
   */
  private boolean isOnlyLate(FetchRound round) {
    double medianNanos = round.medianNanos();
    return medianNanos > failingNanos
        && round.answersAll()
        && (lastMedianNanos > failingNanos
            ? Math.abs(medianNanos - lastMedianNanos) < STILL * lastMedianNanos
            : round.oldestNanos() < SAME * SAME * medianNanos
                && lastMedianNanos < 2 * speed.usualNanos());
  }

  private double steer(double budget, FetchRound round) {
    boolean unused =
        round.losesLookups()
            ? round.skew() * round.inFlight() < MANY * budget
            : round.inFlight() < budget / 2;
    // While a queue drains, its answers are late, but for quick ones that skip it.
    boolean drained = round.slowNanos() > aimNanos && round.slowNanos() < failingNanos;
    if (unused && (unsettledNanos <= 0 || drained)) {
      unqueuedNanos = phase == Phase.RAISING ? unqueuedNanos : 0;
      return 0;
    }
    if (unsettledNanos > 0) {
      boolean underrated = phase == Phase.CUTTING && round.answersPerSecond() > bestPerSecond;
      return underrated ? Math.max(budget, firstCut(round)) : budget;
    }
    return phase == Phase.CUTTING ? cut(budget, round) : raise(budget, round);
  }

  private double firstCut(FetchRound round) {
    bestPerSecond = round.answersPerSecond();
    queuedPerSecond = bestPerSecond;
    return round.inFlightFor(firstWaitNanos());
  }

  private double cut(double budget, FetchRound round) {
    double loss = bestPerSecond / round.answersPerSecond();
    if (loss > round.noise(bestPerSecond) && round.slowNanos() > aimNanos) {
      beginRaising(round);
      return unqueuedNanos > failingNanos ? 0 : budget * SAME * loss;
    }
    double room = room(round);
    if (room <= 1) {
      queuedPerSecond = round.answersPerSecond();
    } else if (round.answersPerSecond() > SAME * queuedPerSecond) {
      // A recovered backend whose usual wait is near the aim would gain only a few percent a round.
      beginRaising(round);
      return budget * Math.max(RAISE, room / 2);
    }
    bestPerSecond = Math.max(bestPerSecond, (bestPerSecond + round.answersPerSecond()) / 2);
    floor = round.meanNanos() > failingNanos ? 0 : floor * FLOOR_KEPT;
    // Half a step, since its effect takes two rounds to be seen; and none while an earlier one
    // acts.
    double step = budget * Math.max(Math.sqrt(room), room / 2);
    double enough = Math.min(budget, room * round.inFlight());
    return Math.max(floor, Math.max(step, enough));
  }

  private void beginRaising(FetchRound round) {
    phase = Phase.RAISING;
    starvedPerSecond = round.answersPerSecond();
    unqueuedNanos = round.meanNanos();
    unsettledNanos = 2 * round.slowNanos();
  }

  private double raise(double budget, FetchRound round) {
    if (!round.losesLookups() && SAME * round.inFlight() < budget) {
      return 0;
    }
    double noise = round.noise(starvedPerSecond);
    double gain = round.answersPerSecond() / starvedPerSecond;
    boolean regained = gain > Math.max(SAME, Math.min(noise, round.meanNanos() / unqueuedNanos));
    if (regained && round.meanNanos() < noise * unqueuedNanos) {
      unqueuedNanos = Math.min(unqueuedNanos, round.meanNanos());
      return budget * RAISE;
    }
    phase = Phase.CUTTING;
    floor = regained ? budget * SAME * unqueuedNanos / round.meanNanos() : 0;
    bestPerSecond = round.answersPerSecond();
    queuedPerSecond = bestPerSecond;
    unsettledNanos = 2 * round.slowNanos();
    return Math.max(floor, budget * room(round));
  }

  /** Returns the factor by which the wait should change. */
  private double room(FetchRound round) {
    return Math.max(aimNanos / round.slowNanos(), leastWaitNanos() / round.medianNanos());
  }

  private double firstWaitNanos() {
    return Math.max(MEAN_OF_AIM * aimNanos, leastWaitNanos());
  }

  /** No cut makes a backend quicker than usual, unless its usual is a queue that always stood. */
  private double leastWaitNanos() {
    double nanos = SAME * speed.usualNanos();
    return nanos < failingNanos ? nanos : 0;
  }

  /**
   * A queue delays every fetch that needs a worker, where a slow shard or route leaves the rest as
   * they were. Answers that are far quicker than usual may have skipped the queue.
   */
  private boolean answersManyAsUsual(FetchRound round) {
    double usualNanos = speed.usualNanos();
    double part =
        round.partOver(usualNanos / 2) - round.partOver(Math.min(2 * usualNanos, aimNanos));
    // Where only a few are as usual, the backend must also keep up, once its slow answers are due.
    return part > MANY
        || (part > FEW && (troubledNanos < 2 * round.slowNanos() || round.keepsUp()));
  }
}
