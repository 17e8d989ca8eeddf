package io.tailblame.allocator.overload;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.internal.stats.Counter;

/**
 * Finds one backend's fetch budget: how many fetches each server may have in flight.
 *
 * <p>Past its ceiling, a backend that serves in order of arrival makes every fetch late, although
 * it has the workers for most of them. With a budget its queue stays short, and only the excess is
 * late. The budget is steered so that few of the fetches that are sent miss the goal, and ends once
 * it holds nothing back.
 *
 * <p>Holding fetches back from a backend that is merely slow would only fail them, and one round of
 * latencies cannot tell a flat delay from a queue. But a delay comes in one step, while a queue
 * builds. So a budget starts when latencies are bunched, late and still rising, or when many misses
 * are failing already. It never goes below what the backend has had in flight with no queue. And if
 * a cut leaves the latency as it was, or answers are late with nothing left to cut, that latency is
 * taken as the backend's own, and the budget grows until it rises.
 */
final class FetchBudgetController {
  /** It starts when this part of the misses fail twice in a row, and most answers are late. */
  private static final double LOSING = 0.25;

  private static final double MOST = 0.5;

  /** It also starts when a queue has raised the median by this factor, and made this part late. */
  private static final double BUILT = 1.25;

  private static final double BUILT_LATE = 0.15;

  /** A median this many times the usual one begins a spell. */
  private static final double RAISED = 2;

  /** The part that may miss the goal. More may when many are held back, to keep workers busy. */
  private static final double LATE = 0.03;

  private static final double LATE_PER_HELD = 0.12;
  private static final double LATE_IF_ALL_HELD = 0.3;

  /** With this much room and most fetches quick, cuts are just following a slowdown. */
  private static final double NEAR = 0.85;

  /** Each step covers this part of the way, since its effect takes two to be seen. */
  private static final double GAIN = 0.5;

  private static final double DEEPEST_CUT = 0.6;
  private static final double STEEPEST_RISE = 2;

  /** With room for this many times the latency, the spell is over. */
  private static final double RECOVERED = 4;

  /** A cut to this part of the fetches in flight is vain, unless latency falls to the next. */
  private static final double TELLING_CUT = 0.7;

  private static final double TELLING_FALL = 0.8;

  /** Latency within this factor of what was taken as innate has risen with the budget. */
  private static final double RISEN = 1.05;

  /** This many failures for each answer are a queue that overflows. */
  private static final double DROPPING = 0.2;

  /** Servers let a budget lapse unless it is renewed, so it always changes by this factor. */
  private static final double NUDGE = 1.01;

  private static final double IDLE_SECONDS = 2.5;
  private static final double SETTLING_SECONDS = 3;
  private static final double FEWEST_FETCHES = 4;

  /** Older reports would make it swing. */
  private static final double OLDEST_SECONDS = 3;

  /**
   * The fleet's fetches in one observation.
   *
   * @param inFlight the mean, of those that were answered
   * @param failedPerAnswer the fetches that failed for each that was answered
   */
  private record Load(double meanNanos, double inFlight, double heldPart, double failedPerAnswer) {
    static Load of(BackendObservation backend) {
      double answered = backend.fetchLatency().perSecond();
      double inFlight = (backend.perSecond(Counter.FETCH_MICROS) + 1) / 1e6;
      double failed = backend.perSecond(Counter.FETCH_FAILURES);
      return new Load(1e9 * inFlight / answered, inFlight, backend.heldPart(), failed / answered);
    }

    boolean isFailing() {
      return failedPerAnswer > 0.01;
    }
  }

  private final LatencyModel speed = new LatencyModel();
  private final double goalNanos;
  private boolean losing;
  private double pacedSeconds;
  private double idleSeconds;

  /** The lowest median of the present spell, or infinity if there is none. */
  private double spellNanos = Double.POSITIVE_INFINITY;

  /** The load before the present run of cuts. */
  private Load uncut = new Load(0, 0, 0, 0);

  /** A mean latency that cuts have failed to lower, with a margin; or 0. */
  private double innateNanos;

  FetchBudgetController(double goalNanos) {
    this.goalNanos = goalNanos;
  }

  /** Takes the budget in force and returns the next. A budget of 0 is no limit. */
  double next(double budget, BackendObservation backend, Observation fleet) {
    speed.learn(backend, fleet.seconds(), fleet.isMostlyHeard(), budget > 0);
    pacedSeconds = budget > 0 ? pacedSeconds + fleet.seconds() : 0;
    idleSeconds = budget > 0 ? idleSeconds + fleet.seconds() : 0;
    boolean wasLosing = losing;
    losing =
        backend.perSecond(Counter.FAILED_LOOKUPS) > LOSING * backend.perSecond(Counter.FETCHES);
    Latencies fetches = backend.fetchLatency();
    if (fleet.ageSeconds() > OLDEST_SECONDS) {
      return 0;
    }
    if (fetches.perSecond() * fleet.seconds() * fleet.coverage() < FEWEST_FETCHES) {
      return idleSeconds > IDLE_SECONDS ? 0 : budget / TELLING_FALL;
    }
    Load load = Load.of(backend);
    reviewInnate(load);
    double room = room(fetches, load, budget > 0 ? load.heldPart : 0);
    double each = load.inFlight / fleet.serversKnown();
    boolean late = fetches.perSecondOver(goalNanos) > MOST * fetches.perSecond();
    boolean building = isBuilding(fetches);
    if (budget == 0) {
      uncut = load;
      boolean queued = late && (speed.isQueueing() || load.isFailing());
      return (building || (losing && wasLosing && queued)) && room < 1 ? each * room : 0;
    }
    boolean yetToBite =
        load.isFailing() && each * (1 + load.failedPerAnswer) * TELLING_CUT > budget;
    if (late && room >= NEAR && load.heldPart > 0 && innateNanos == 0) {
      innateNanos = load.meanNanos / TELLING_FALL;
    }
    if (room >= (late ? 1 : NEAR)
        || yetToBite
        || load.meanNanos < TELLING_FALL * uncut.meanNanos
        || load.inFlight > uncut.inFlight) {
      uncut = load;
    } else if (load.inFlight < TELLING_CUT * uncut.inFlight) {
      double undone = budget * uncut.inFlight / load.inFlight;
      innateNanos = load.meanNanos / TELLING_FALL;
      uncut = load;
      return undone;
    }
    return steer(budget, load, room, each);
  }

  /** Takes a round's latencies, and returns whether a queue has built up over several rounds. */
  private boolean isBuilding(Latencies fetches) {
    double medianNanos = fetches.quantileNanos(0.5);
    boolean raised = medianNanos > RAISED * speed.usualNanos();
    spellNanos = raised ? Math.min(spellNanos, medianNanos) : Double.POSITIVE_INFINITY;
    return speed.isQueueing()
        && medianNanos > BUILT * spellNanos
        && fetches.perSecondOver(goalNanos) > BUILT_LATE * fetches.perSecond();
  }

  /** A backend that was still slowing down can make a cut look vain. Undoing it shows the queue. */
  private void reviewInnate(Load load) {
    boolean rose = pacedSeconds > 0 && load.meanNanos * RISEN > innateNanos;
    boolean dropping = load.failedPerAnswer > DROPPING;
    boolean over = 2 * load.meanNanos < TELLING_FALL * innateNanos;
    if (rose || dropping || over) {
      innateNanos = 0;
    }
  }

  /** Returns the factor by which the fetches in flight should change. */
  private double room(Latencies fetches, Load load, double heldPart) {
    double late = LATE + LATE_PER_HELD * heldPart + LATE_IF_ALL_HELD * Math.pow(heldPart, 4);
    double tailNanos = fetches.quantileNanos(1 - late);
    // A usual latency over the goal is likely a queue that has stood since the start.
    double workers =
        speed.usualNanos() > goalNanos ? 0 : speed.provenPerSecond() * speed.usualNanos() / 1e9;
    return Math.max(
        Math.max(goalNanos / tailNanos, innateNanos / load.meanNanos),
        (workers + Math.sqrt(workers)) / (load.inFlight * (1 + load.failedPerAnswer)));
  }

  private double steer(double budget, Load load, double room, double each) {
    boolean binds = load.heldPart > 0 && budget < load.inFlight + 1;
    boolean cuts = room < 1 && (load.heldPart > 0 || load.isFailing());
    if (binds || cuts) {
      idleSeconds = 0;
    }
    // A new budget that is far from needed came from the late answers of an outage that is over.
    boolean needless = pacedSeconds <= SETTLING_SECONDS && room > RECOVERED && load.heldPart == 0;
    if (needless || idleSeconds > IDLE_SECONDS) {
      return 0;
    }
    double step = Math.pow(Math.max(DEEPEST_CUT, Math.min(STEEPEST_RISE, room)), GAIN);
    if (cuts) {
      return Math.max(budget * step, Math.min(budget / NUDGE, each * room));
    }
    boolean recovered = room > RECOVERED && pacedSeconds > SETTLING_SECONDS;
    return budget * (!binds ? NUDGE : recovered ? room / 2 : Math.max(NUDGE, step));
  }
}
