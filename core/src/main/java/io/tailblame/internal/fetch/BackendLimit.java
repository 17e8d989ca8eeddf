package io.tailblame.internal.fetch;

import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.policy.Allocation;
import io.tailblame.source.Concurrency;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.function.Supplier;

/**
 * How many keys this server may have in flight at one backend. Guarded by its {@link Fetcher}.
 *
 * <pre>
 * limit = min(max_fetches, what the source can carry, its {@link Budget} if it has one)
 *         or 0 while the backend has asked for a pause
 * </pre>
 *
 * <p>{@code max_fetches} belongs to the backend's name. So fetches that an earlier source or
 * process made keep their places until they end.
 */
final class BackendLimit {
  private static final double RECENT_FETCHES = 128;

  private final Concurrency concurrency;
  private final Supplier<FetchLimits> settings;
  private final FetchTimes times;
  private final BackendHealth health;
  private final Clock clock;

  private int inFlight;
  private int majorInFlight;

  /** The part of the recent fetches that were for major pages. */
  private double majorPart;

  private int openBatches;

  /** Keys whose fetches were cancelled, and are known to be running still. */
  private int overrun;

  /** How many of those a later answer has overtaken, as if they were on dead sockets. */
  private int overtaken;

  /** Keys that an earlier source or process has at the backend, or may yet send there. */
  private int inherited;

  final Budget budget;

  BackendLimit(
      Concurrency concurrency,
      Supplier<FetchLimits> settings,
      FetchTimes times,
      BackendHealth health,
      Clock clock) {
    this.health = health;
    this.concurrency = concurrency;
    this.settings = settings;
    this.times = times;
    this.clock = clock;
    this.budget = new Budget(clock);
  }

  /** Returns how many more keys may go now. Those that a page has paid for may pass the budget. */
  int room(boolean paid) {
    double room = Math.min(roomUnderCap(), roomAtSource());
    return isPaused() ? 0 : (int) (paid ? room : Math.min(room, budget.room(inFlight)));
  }

  /** Returns how many keys could go as soon as one more connection was free. */
  int roomInNextBatch() {
    return isPaused() ? 0 : Math.min(roomUnderCap(), concurrency.keysPerBatch());
  }

  /** One key may go beyond a cap that is full of overrun fetches, or none could overtake them. */
  private int roomUnderCap() {
    int taken = inFlight + inherited + Math.max(0, overrun - Math.max(1, overtaken));
    return settings.get().maxFetches() - taken;
  }

  /** Says whether a flight stands for a fetch of an earlier source or process that has a place. */
  void setInherited(Flight flight, boolean hasPlace) {
    inherited += (hasPlace ? 1 : 0) - (flight.hasInheritedPlace ? 1 : 0);
    flight.hasInheritedPlace = hasPlace;
  }

  void overrunBegan() {
    overrun++;
  }

  void overrunEnded() {
    overtaken = Math.min(overtaken, --overrun);
  }

  /** Returns whether under half the limit would be in use with this many more keys. */
  boolean isFarOff(int more) {
    return !budget.isSet()
        && !isPaused()
        && 2.0 * (inFlight + inherited + more) < settings.get().maxFetches()
        && (concurrency.keysPerBatch() > 1 || 2 * (roomAtSource() - more) > concurrency.batches());
  }

  boolean isPaused() {
    return health.isPaused(clock.nanos());
  }

  int inFlight() {
    return inFlight;
  }

  int keysPerBatch() {
    return concurrency.keysPerBatch();
  }

  /** Returns how many keys must wait for each of its connections to leave with a full batch. */
  double keysOfFullBatches() {
    int most = settings.get().maxFetches();
    return concurrency.keysPerBatch() > 1 && concurrency.batches() < most
        ? Math.min(most, (double) concurrency.batches() * concurrency.keysPerBatch())
        : 0;
  }

  void setBudget(double fetches) {
    budget.set(fetches, waitsAreBrief());
  }

  /**
   * Returns whether major pages have over half of the recent fetches, and well over half of those
   * in flight. One large page can have those in flight by itself.
   */
  boolean isMostlyMajor() {
    return majorPart > 0.5 && majorInFlight > inFlight / 2 + 1;
  }

  void batchSent(List<Flight> flights) {
    budget.settle(inFlight, flights.size());
    inFlight += flights.size();
    for (int i = 0; i < flights.size(); i++) {
      int major = Standing.isMajor(flights.get(i).standing) ? 1 : 0;
      majorInFlight += major;
      majorPart += (major - majorPart) / RECENT_FETCHES;
    }
    openBatches++;
  }

  /** Frees a batch's thread or connection. Its lost keys keep their places until they end. */
  void batchClosed() {
    openBatches--;
  }

  void fetchEnded(Flight flight) {
    majorInFlight -= Standing.isMajor(flight.standing) ? 1 : 0;
    budget.settle(inFlight, -1);
    inFlight--;
  }

  /** Notes a value that has just been timed, and whose fetch has yet to end. */
  void answered() {

    if (overrun > overtaken) {
      overtaken = Math.min(overrun, settings.get().maxFetches());
    }
    if (budget.isSet()) {
      budget.answered(inFlight, waitsAreBrief());
    }
  }

  private boolean waitsAreBrief() {
    return !times.isEmpty() && times.meanNanos() < Allocation.briefWaitNanos(deadlineNanos());
  }

  long deadlineNanos() {
    return settings.get().deadlineNanos();
  }

  private double roomAtSource() {
    return (double) (concurrency.batches() - openBatches) * concurrency.keysPerBatch();
  }
}
