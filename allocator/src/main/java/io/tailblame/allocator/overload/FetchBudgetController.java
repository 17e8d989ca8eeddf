package io.tailblame.allocator.overload;

import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Allocation;

/**
 * Finds one backend's fetch budget: how many fetches each server may have in flight.
 *
 * <p>Past its ceiling, a backend that serves in order of arrival makes every fetch late, although
 * it has the workers for most of them. With a budget its queue stays short, and only the excess is
 * late. The budget is steered so that few of the fetches that are sent miss the goal, and ends once
 * it holds nothing back.
 *
 * <p>Holding fetches back from a backend that is merely slow, or that fails some keys, would only
 * fail more. Latencies cannot tell a delay from a queue, so it cuts only once answers themselves
 * come too late to be used, or lookups fail unsent behind them, when there is little to lose.
 * Before that, and when no answer comes at all, it sets a {@link Limit} that a backend with no
 * queue would not reach.
 *
 * <p>Two signs show that there is no queue to cut: fewer fetches are in flight than the backend is
 * known to have workers for, or a cut has cost throughput. Such a cut is undone, and the latency is
 * taken as the backend's own.
 */
final class FetchBudgetController {
  /**
   * It starts when this part of the misses fail twice in a row, and as many answers are too late.
   */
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
  static final double OLDEST_SECONDS = 3;

  /**
   * A guard is set this early, since a round's news is a round old, and its budget takes another.
   */
  private static final double ROUNDS_AHEAD = 3;

  /** A trial slows the recovery from an outage a little, so a brief one gets none. */
  private static final double BLIP_SECONDS = 4.5;

  private static final double TRIAL_OF_FAILING = 1 / 3.0;

  /** With this many in flight for each that will be answered, hung keys are using up the budget. */
  private static final double HOGGED = 3;

  /** What a budget is for. */
  private enum Limit {
    NONE,

    /**
     * Latencies are rising toward the deadline. It has room for every fetch to take that long, so a
     * delay that stops short of it loses nothing, and a queue stops there.
     */
    GUARD,

    /**
     * Fetches time out, and none is answered. That is an outage, or a queue longer than a fetch's
     * lifetime. It has room for what the backend needs when well, and lets such a queue drain.
     */
    TRIAL,

    /** A trial's first answers were too late, but they may be from before it. */
    ANSWERED_TRIAL,

    /** There is a queue, and it is being held to the goal. */
    STEERED
  }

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

  final LatencyModel speed = new LatencyModel();
  private double goalNanos;

  /** The latency at which lookups fail. If that is not known, the goal stands for it. */
  private double failingNanos;

  private double lastMedianNanos;
  private Limit limit = Limit.STEERED;
  private boolean losing;
  private boolean late;
  private boolean hogged;
  private double stuckSeconds;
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

  /** The most throughput under the present budget. */
  private double peakPerSecond;

  /** The workers that served that peak, going by the latency of a vain cut; or 0. */
  private double peakWorkers;

  /** Takes the fleet's goal, and the backend's deadline or 0. */
  void aimAt(long fleetGoalNanos, long deadlineNanos) {
    boolean known = deadlineNanos > 0;
    // Steering toward a wait at which servers give way would flood the backend and then starve it.
    long aimNanos = Math.max(fleetGoalNanos, 2 * Allocation.briefWaitNanos(deadlineNanos));
    goalNanos = known ? Math.min((double) aimNanos, SAFE_OF_DEADLINE * deadlineNanos) : aimNanos;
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
    boolean wasLate = late;
    late = fetches.quantileNanos(1 - LATE) > failingNanos;
    boolean stuck = getsNothingInTime(backend, heardSeconds);
    stuckSeconds = stuck ? stuckSeconds + fleet.seconds() : 0;
    Limit was = budget > 0 ? limit : Limit.NONE;
    limit = Limit.STEERED;
    if (fetches.perSecond() * heardSeconds < FEWEST_FETCHES) {
      if (stuck) {
        uncut = Load.NONE; // The first answers after this are part of a round, and prove no loss.
      }
      if (stuck && (budget > 0 || (stuckSeconds > BLIP_SECONDS && isTimingOut(backend)))) {
        limit = was == Limit.STEERED ? was : Limit.TRIAL;
        // The only misses may be of a few hung keys, which must not crowd out the next good ones.
        double perSecond = Math.max(backend.lostLookupsPerSecond(), speed.provenPerSecond());
        double trial = perSecond * trialNanos() / 1e9 / fleet.serversKnown();
        return budget > 0 ? Math.min(budget * MARGIN, trial) : trial;
      }
      return was != Limit.STEERED || idleSeconds > IDLE_SECONDS ? 0 : budget * MARGIN;
    }
    Load load = Load.of(backend, budget > 0);
    peakPerSecond = budget > 0 ? Math.max(peakPerSecond, load.perSecond) : 0;
    peakWorkers = budget > 0 ? peakWorkers : 0;
    double medianNanos = fetches.quantileNanos(0.5);
    double slowNanos = fetches.quantileNanos(1 - LATE);
    double goalRoom = goalNanos / slowNanos;
    double room = Math.max(goalRoom, unqueuedRoom(load, goalRoom));
    double each = load.inFlight() / fleet.serversKnown();
    double riseNanos = Math.max(0, medianNanos - lastMedianNanos);
    boolean building = isBuilding(medianNanos);

    boolean wasHogged = hogged;
    hogged =
        load.isFailing()
            && goalRoom < 1
            && !late
            && backend.fetchesInFlight() > HOGGED * load.inFlight();
    boolean onTrial = was == Limit.TRIAL || was == Limit.ANSWERED_TRIAL;
    if ((hogged && wasHogged) || (onTrial && medianNanos < failingNanos)) {
      return 0;
    }
    if (was == Limit.TRIAL) {
      limit = Limit.ANSWERED_TRIAL;
      return budget * NUDGE;
    }

    boolean flat = speed.relativeSpread(fetches) < FLAT_SPREAD;
    if (budget > 0 && each * (1 + load.failedPerAnswer) > 2 * budget + 1) {
      // So many were not sent under this budget. They are an old queue's, and cannot judge the cut.
      uncut = load.perSecond > uncut.perSecond ? load : uncut;
    } else {
      countVainRounds(load, goalRoom, room, heardSeconds);
    }
    // But for a flat delay, one such round can be a backend that is still slowing down.
    if (vainRounds >= (flat ? 1 : 2)) {
      // A flat delay limits no throughput, so all that is wanted may go.
      double regained = MARGIN * (flat ? 1 / (1 - load.heldPart) : peakPerSecond / load.perSecond);
      peakWorkers = peakPerSecond * load.meanNanos / 1e9;
      ownNanos = MARGIN * load.meanNanos;
      vain = load;
      uncut = load;
      vainRounds = 0;
      return Math.max(budget * NUDGE, each * regained);
    }
    if (was != Limit.NONE && was != Limit.GUARD) {
      return steer(budget, load, room, each);
    }
    if (room >= 1 || answersManyAsUsual(fetches)) {
      return 0;
    }
    // Late answers with few fetches left in flight are from a stall that is over.
    boolean backlog = backend.fetchesInFlight() > load.perSecond * failingNanos / 1e9 / 2;
    double lateNanos = speed.isQueueing() ? fetches.quantileNanos(1 - LOSING) : medianNanos;
    boolean overloaded = losing && wasLosing && wasLate && lateNanos > failingNanos;
    boolean overflowing = building && late && backend.lostLookupsPerSecond() > LATE * sent;
    // Servers' own limits can stop a queue short of the deadline. The excess then fails unsent.
    boolean capped =
        losing
            && wasLosing
            && speed.isQueueing()
            && medianNanos > goalNanos
            && !load.isFailing()
            && backend.heldBackPerSecond() > LOSING * sent
            && MARGIN * load.perSecond > sent
            && MARGIN * sent > load.perSecond;
    if (capped || (backlog && (overloaded || overflowing))) {
      return each * room * Math.max(1, sent / load.perSecond);
    }
    if (building
        && load.meanNanos < failingNanos
        && slowNanos + ROUNDS_AHEAD * riseNanos > failingNanos) {
      limit = Limit.GUARD;
      // Every server gets the same budget, so it must suit one that is busier than chance explains.
      double skew = backend.fetchSkew(fleet.serversKnown());
      return each * (skew > MARGIN ? skew : 1) * failingNanos / load.meanNanos;
    }
    return 0;
  }

  /**
   * A queue delays every fetch that needs a worker, where a slow shard or route leaves the rest as
   * they were. Answers that are far quicker than usual may have skipped the queue.
   */
  private boolean answersManyAsUsual(Latencies fetches) {
    double slowest = Math.min(RAISED * speed.usualNanos(), goalNanos);
    return fetches.perSecondOver(speed.usualNanos() / RAISED) - fetches.perSecondOver(slowest)
        > LOSING * fetches.perSecond();
  }

  /** Returns whether fetches fail only after outlasting their lookups, unlike refusals. */
  private boolean isTimingOut(BackendObservation backend) {
    double shed = backend.shedFetchesPerSecond();
    return shed > 0 && backend.fetchesInFlight() > shed * failingNanos / 1e9;
  }

  private boolean getsNothingInTime(BackendObservation backend, double heardSeconds) {
    Latencies fetches = backend.fetchLatency();
    return backend.lostLookupsPerSecond() * heardSeconds >= FEWEST_FETCHES
        && backend.fetchesInFlight() > 0
        && (fetches.perSecond() == 0 || fetches.quantileNanos(LATE) > failingNanos);
  }

  /** Returns the latency that a trial leaves room for. */
  private double trialNanos() {
    return Math.min(
        failingNanos, Math.max(TRIAL_OF_FAILING * failingNanos, MARGIN * speed.usualNanos()));
  }

  /** Takes a round's median, and returns whether latencies are bunched and have risen twice. */
  private boolean isBuilding(double medianNanos) {
    boolean raised = medianNanos > RAISED * speed.usualNanos();
    spellNanos = raised ? Math.min(spellNanos, medianNanos) : Double.POSITIVE_INFINITY;
    lastMedianNanos = medianNanos;
    return speed.isQueueing() && medianNanos > BUILT * spellNanos;
  }

  /** Takes a round, and returns the factor by which its load could change with next to no queue. */
  private double unqueuedRoom(Load load, double goalRoom) {
    // A backend that was still slowing down can make a cut look vain. Undoing it shows the queue.
    boolean queued =
        load.meanNanos > RISEN * vain.meanNanos && load.perSecond < RISEN * vain.perSecond;
    boolean shedding = load.failedPerAnswer > LOSING + MARGIN * vain.failedPerAnswer;
    if (ownNanos > 0 && (queued || goalRoom > MARGIN || shedding)) {
      ownNanos = 0;
      peakPerSecond = load.perSecond;
      peakWorkers = 0;
    }
    // A usual latency over the goal is likely a queue that has stood since the start.
    double proven =
        speed.usualNanos() > goalNanos ? 0 : speed.provenPerSecond() * speed.usualNanos() / 1e9;
    double workers = Math.max(proven, peakWorkers);
    return Math.max(
        ownNanos / load.meanNanos,
        (workers + Math.sqrt(workers)) / (load.inFlight() * (1 + load.failedPerAnswer)));
  }

  /** A round is vain if cuts have cost throughput, or answers are late with nothing left to cut. */
  private void countVainRounds(Load load, double goalRoom, double room, double heardSeconds) {
    // If a rise in latency explains most of the fall in throughput, the backend is slower.
    double slower = Math.max(MARGIN, Math.sqrt(uncut.perSecond / load.perSecond));
    boolean cutting =
        load.heldPart > 0 && goalRoom < 1 && load.meanNanos < slower * uncut.meanNanos;
    if (!cutting || load.perSecond > uncut.perSecond) {
      uncut = load;
    }
    double noise = NOISE_DEVIATIONS / Math.sqrt(uncut.perSecond * heardSeconds);
    boolean lost = 1 - load.perSecond / uncut.perSecond > Math.max(LOST_THROUGHPUT, noise);
    boolean spent = cutting && ownNanos == 0 && MARGIN * goalRoom < 1 && RISEN * room > 1;
    vainRounds = lost || spent ? vainRounds + 1 : 0;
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
