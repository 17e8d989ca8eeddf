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
 * latencies cannot tell a flat delay from a queue. Nor can several, if the delay grows. So a budget
 * starts only when latencies are bunched, still rising and about to fail lookups anyway, or when
 * many misses are failing already. Two signs show that there is no queue to cut: fewer fetches are
 * in flight than the backend is known to have workers for, or a cut has cost throughput. Such a cut
 * is undone, and the latency is taken as the backend's own.
 */
final class FetchBudgetController {
  /** It starts when this part of the misses fail twice in a row, and most answers are late. */
  private static final double LOSING = 0.25;

  /** It also starts when a queue has raised the median by this factor within one spell. */
  private static final double BUILT = 1.25;

  /** A median this many times the usual one begins a spell. */
  private static final double RAISED = 2;

  /** The part of the fetches sent that may miss the goal. */
  private static final double LATE = 0.04;

  /** The goal is at most this part of the deadline, or a steered queue would fail every lookup. */
  private static final double SAFE_OF_DEADLINE = 0.8;

  /** A miss times out a tenth early. */
  private static final double FAILING_OF_DEADLINE = 0.9;

  /** A cut is vain if throughput falls by this part, and by more than its noise. */
  private static final double LOST_THROUGHPUT = 0.15;

  private static final double NOISE_DEVIATIONS = 1.5;

  /** Latencies with under this part of their usual spread look like a flat delay. */
  private static final double FLAT_SPREAD = 0.3;

  /** Latencies and loads within this factor of each other count as the same. */
  private static final double MARGIN = 1.2;

  /** Undoing a vain cut must raise throughput by this factor before it does latency. */
  private static final double RISEN = 1.1;

  /** Each step covers this part of the way, since its effect takes two to be seen. */
  private static final double GAIN = 0.5;

  private static final double DEEPEST_CUT = 0.6;

  /** With room for this many times the latency, the spell is over. */
  private static final double RECOVERED = 4;

  /** Servers let a budget lapse unless it is renewed, so it always changes by this factor. */
  private static final double NUDGE = 1.01;

  private static final double IDLE_SECONDS = 2.5;
  private static final double FEWEST_FETCHES = 4;

  /** Older reports would make it swing. */
  private static final double OLDEST_SECONDS = 3;

  /**
   * The fleet's answered fetches in one observation.
   *
   * @param heldPart the part of all wanted fetches that a budget held back
   * @param failedPerAnswer the fetches that were shed for each that was answered
   */
  private record Load(double perSecond, double meanNanos, double heldPart, double failedPerAnswer) {
    static final Load NONE = new Load(0, 0, 0, 0);

    static Load of(BackendObservation backend, boolean paced) {
      double answered = backend.fetchLatency().perSecond();
      return new Load(
          answered,
          1000 * (backend.perSecond(Counter.FETCH_MICROS) + 1) / answered,
          paced ? backend.heldPart() : 0,
          backend.shedFetchesPerSecond() / answered);
    }

    double inFlight() {
      return perSecond * meanNanos / 1e9;
    }

    boolean isFailing() {
      return failedPerAnswer > 0.01;
    }
  }

  private final LatencyModel speed = new LatencyModel();
  private double goalNanos;

  /** The latency at which lookups fail. If that is not known, the goal stands for it. */
  private double failingNanos;

  private double lastMedianNanos;
  private boolean losing;
  private double idleSeconds;

  /** The lowest median of the present spell, or infinity if there is none. */
  private double spellNanos = Double.POSITIVE_INFINITY;

  /** The round with the most throughput in the present run of cuts. */
  private Load uncut = Load.NONE;

  /** The rounds in a row in which cuts have been vain. */
  private int vainRounds;

  /** The round that last showed a cut to be vain. */
  private Load vain = Load.NONE;

  /** A mean latency that cuts have failed to lower, with a margin; or 0. */
  private double ownNanos;

  /** Takes the fleet's goal, and the backend's deadline or 0. */
  void aimAt(long fleetGoalNanos, long deadlineNanos) {
    boolean known = deadlineNanos > 0;
    goalNanos =
        known
            ? Math.min((double) fleetGoalNanos, SAFE_OF_DEADLINE * deadlineNanos)
            : fleetGoalNanos;
    failingNanos = known ? FAILING_OF_DEADLINE * deadlineNanos : goalNanos;
  }

  /** Takes the budget in force and returns the next. A budget of 0 is no limit. */
  double next(double budget, BackendObservation backend, Observation fleet) {
    speed.learn(backend, fleet.seconds(), fleet.isMostlyHeard(), budget > 0);
    idleSeconds = budget > 0 ? idleSeconds + fleet.seconds() : 0;
    boolean wasLosing = losing;
    double sent = backend.perSecond(Counter.FETCHES);
    losing = backend.lostLookupsPerSecond() > LOSING * sent;
    Latencies fetches = backend.fetchLatency();
    double heardSeconds = fleet.seconds() * fleet.coverage();
    if (fleet.ageSeconds() > OLDEST_SECONDS) {
      return 0;
    }
    if (fetches.perSecond() * heardSeconds < FEWEST_FETCHES) {
      return idleSeconds > IDLE_SECONDS ? 0 : budget * MARGIN;
    }
    Load load = Load.of(backend, budget > 0);
    double goalRoom = goalNanos / fetches.quantileNanos(1 - LATE);
    double room = Math.max(goalRoom, unqueuedRoom(load, goalRoom));
    double each = load.inFlight() / fleet.serversKnown();
    boolean building = isBuilding(fetches);

    boolean flat = speed.relativeSpread(fetches) < FLAT_SPREAD;
    countVainRounds(load, goalRoom, room, heardSeconds);
    // But for a flat delay, one such round can be a backend that is still slowing down.
    if (vainRounds >= (flat ? 1 : 2)) {
      // A flat delay limits no throughput, so all that is wanted may go.
      double regained = flat ? MARGIN / (1 - load.heldPart) : uncut.perSecond / load.perSecond;
      ownNanos = MARGIN * load.meanNanos;
      vain = load;
      uncut = load;
      vainRounds = 0;
      return Math.max(budget * NUDGE, each * regained);
    }
    if (budget > 0) {
      return steer(budget, load, room, each);
    }
    boolean late = fetches.quantileNanos(0.5) > goalNanos;
    // A queue that is older than this controller passes for the usual latency.
    boolean standing = speed.usualNanos() > goalNanos && fetches.quantileNanos(0.5) > failingNanos;
    boolean overloaded =
        losing && wasLosing && late && (speed.isQueueing() || load.isFailing() || standing);
    // Fetches that were sent and never answered may be from a stall that is over.
    return (building || overloaded) && room < 1
        ? each * room * Math.max(1, sent / load.perSecond)
        : 0;
  }

  /**
   * Takes a round's latencies, and returns whether a queue has built up over several rounds, and
   * would fail lookups by the next.
   */
  private boolean isBuilding(Latencies fetches) {
    double medianNanos = fetches.quantileNanos(0.5);
    boolean raised = medianNanos > RAISED * speed.usualNanos();
    spellNanos = raised ? Math.min(spellNanos, medianNanos) : Double.POSITIVE_INFINITY;
    double riseNanos = Math.max(0, medianNanos - lastMedianNanos);
    lastMedianNanos = medianNanos;
    return speed.isQueueing()
        && medianNanos > BUILT * spellNanos
        && fetches.quantileNanos(1 - LATE) + riseNanos > failingNanos;
  }

  /** Takes a round, and returns the factor by which its load could change with next to no queue. */
  private double unqueuedRoom(Load load, double goalRoom) {
    // A backend that was still slowing down can make a cut look vain. Undoing it shows the queue.
    boolean queued =
        load.meanNanos > RISEN * vain.meanNanos && load.perSecond < RISEN * vain.perSecond;
    boolean shedding = load.failedPerAnswer > LOSING + MARGIN * vain.failedPerAnswer;
    if (queued || goalRoom > MARGIN || shedding) {
      ownNanos = 0;
    }
    // A usual latency over the goal is likely a queue that has stood since the start.
    double workers =
        speed.usualNanos() > goalNanos ? 0 : speed.provenPerSecond() * speed.usualNanos() / 1e9;
    return Math.max(
        ownNanos / load.meanNanos,
        (workers + Math.sqrt(workers)) / (load.inFlight() * (1 + load.failedPerAnswer)));
  }

  /** A round is vain if cuts have cost throughput, or answers are late with nothing left to cut. */
  private void countVainRounds(Load load, double goalRoom, double room, double heardSeconds) {
    // If latency has risen, throughput may have fallen because the backend is slower.
    boolean cutting =
        load.heldPart > 0 && goalRoom < 1 && load.meanNanos < MARGIN * uncut.meanNanos;
    if (!cutting || load.perSecond > uncut.perSecond) {
      uncut = load;
    }
    double noise = NOISE_DEVIATIONS / Math.sqrt(uncut.perSecond * heardSeconds);
    boolean lost = 1 - load.perSecond / uncut.perSecond > Math.max(LOST_THROUGHPUT, noise);
    boolean spent = cutting && ownNanos == 0 && MARGIN * goalRoom < 1 && RISEN * room > 1;
    // Refusals that a cut does nothing to lessen, as from one lost shard, are not due to load.
    boolean stillRefused =
        MARGIN * load.failedPerAnswer > uncut.failedPerAnswer
            && MARGIN * load.meanNanos > uncut.meanNanos
            && load.failedPerAnswer < LOSING + MARGIN * uncut.failedPerAnswer;
    boolean wasVain = load.isFailing() ? lost && stillRefused : lost || spent;
    vainRounds = wasVain ? vainRounds + 1 : 0;
  }

  private double steer(double budget, Load load, double room, double each) {
    boolean binds = load.heldPart > 0 && budget < load.inFlight() + 1;
    boolean cuts = room < 1 && (load.heldPart > 0 || load.isFailing());
    if (binds || cuts) {
      idleSeconds = 0;
    }
    if (idleSeconds > IDLE_SECONDS || (room > RECOVERED && load.heldPart == 0)) {
      return 0;
    }
    double step = Math.pow(Math.max(DEEPEST_CUT, room), GAIN);
    if (cuts) {
      return Math.max(budget * step, Math.min(budget / NUDGE, each * room));
    }
    return budget * (binds ? Math.max(NUDGE, Math.max(step, room / 2)) : NUDGE);
  }
}
