package io.tailblame.allocator.overload;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.internal.stats.Counter;

/** What one round of reports shows of the whole fleet's fetches from a backend. */
record FetchRound(BackendObservation backend, Observation fleet) {
  /** So many of the fetches may be slow, or lost, with no cause for action. */
  static final double FEW = 0.04;

  static final double MANY = 0.25;

  /** Latencies and loads within this factor of each other count as the same. */
  static final double SAME = 1.2;

  /** How many standard errors a difference needs, to be more than chance. */
  private static final double DEVIATIONS = 2.5;

  /** Fewer events than this in a round show nothing. */
  private static final double FEWEST = 4;

  double answersPerSecond() {
    return answers().perSecond();
  }

  double meanNanos() {
    return 1000 * (backend.perSecond(Counter.FETCH_MICROS) + 1) / answersPerSecond();
  }

  double medianNanos() {
    return answers().quantileNanos(0.5);
  }

  /** Returns the time that only a {@link #FEW} answers exceed. */
  double slowNanos() {
    return answers().quantileNanos(1 - FEW);
  }

  /** Returns the part of the answers that took longer than this. */
  double partOver(double nanos) {
    return answers().perSecondOver(nanos) / answersPerSecond();
  }

  /** Returns the fetches in flight that give this wait at the present throughput: Little's law. */
  double inFlightFor(double waitNanos) {
    return answersPerSecond() * waitNanos / 1e9;
  }

  /** Returns the mean fetches in flight, of those that were answered. */
  double inFlight() {
    return inFlightFor(meanNanos());
  }

  /** Returns how long the fetches that are in flight would take to clear. */
  double backlogNanos() {
    return 1e9 * backend.fetchesInFlight() / answersPerSecond();
  }

  /** Returns about how long ago the oldest fetch in flight was sent. */
  double oldestNanos() {
    return 1e9 * backend.fetchesInFlight() / sentPerSecond();
  }

  /** Returns how many times the mean server's fetches the busiest makes. */
  double skew() {
    return backend.fetchSkew(fleet.serversKnown());
  }

  /** Returns the factor by which chance may move a throughput, or the mean latency behind it. */
  double noise(double perSecond) {
    return Math.max(SAME, 1 + DEVIATIONS / Math.sqrt(count(perSecond)));
  }

  /** Returns whether there were next to no answers, and those took longer than this. */
  boolean isSilent(double failingNanos) {
    return answersPerSecond() == 0
        || (count(answersPerSecond()) < FEWEST && medianNanos() > failingNanos);
  }

  /** Returns whether lookups fail for want of time or room. */
  boolean losesLookups() {
    double lost = backend.lostLookupsPerSecond();
    return lost > FEW * sentPerSecond() && count(lost) >= FEWEST;
  }

  /** Returns whether many lookups fail unsent, while all that is sent is answered. */
  boolean isCapped() {
    return backend.heldBackPerSecond() > MANY * sentPerSecond()
        && backend.shedFetchesPerSecond() < BackendObservation.FAILING_RATIO * sentPerSecond()
        && SAME * answersPerSecond() > sentPerSecond()
        && SAME * sentPerSecond() > answersPerSecond();
  }

  /** Returns whether about every miss is sent, and every fetch is answered in the end. */
  boolean answersAll() {
    return !shedsFetches() && backend.lostLookupsPerSecond() < SAME * sentPerSecond();
  }

  /** Returns whether about every miss is sent, and answers come about as fast. */
  boolean keepsUp() {
    return answersAll() && SAME * answersPerSecond() > sentPerSecond();
  }

  boolean shedsFetches() {
    return backend.shedFetchesPerSecond() > FEW * sentPerSecond();
  }

  /** Returns whether fetches fail only after outlasting their lookups, unlike refusals. */
  boolean isTimingOut(double failingNanos) {
    double shed = backend.shedFetchesPerSecond();
    return shed > 0 && backend.fetchesInFlight() > shed * failingNanos / 1e9;
  }

  private double sentPerSecond() {
    return backend.perSecond(Counter.FETCHES);
  }

  private double count(double perSecond) {
    return perSecond * fleet.seconds() * fleet.coverage();
  }

  private Latencies answers() {
    return backend.fetchLatency();
  }
}
