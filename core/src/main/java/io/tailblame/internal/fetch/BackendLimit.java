package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.FetchTimes;
import io.tailblame.policy.Allocation;
import io.tailblame.source.Concurrency;
import io.tailblame.time.Clock;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * How many keys this server may have in flight at one backend. Guarded by its {@link Fetcher}.
 *
 * <pre>
 * limit = min(max_fetches, what the source can carry, max(window, budget + slack − reserve))
 *         or 0 while the backend has asked for a pause
 * </pre>
 *
 * <p>The <b>budget</b> is this server's part of what keeps an overloaded backend busy with a short
 * queue. The controller sets it, because only the whole fleet's fetches can tell a queue from a
 * slow backend. A fleet often has more servers than the backend has workers, so a budget may be a
 * fraction, and holds on average: time spent under it is saved as <b>slack</b>, and time over it is
 * owed. The less a fetch is worth, the more slack it must leave in <b>reserve</b>.
 *
 * <p>The <b>window</b> is what this server's own answers allow, and moves within a round trip:
 *
 * <pre>
 * in a calm                                        no limit
 * for each value, while waits are brief            + 1, up to twice the fetches in flight
 * otherwise, under a budget                        0
 * otherwise, after entries were lost together      each round trip, + 1; or halved, if it was slow
 * </pre>
 *
 * <p>Lost entries are the one case in which a server knows the cause of slow answers, and so need
 * not wait for a controller. If halving never helps, the backend is just slow, and is left alone.
 */
final class BackendLimit {
  /** The reserve of a fetch that has been held back before, as a part of full slack. */
  static final double MOST_RESERVE = 0.75;

  /** Slack, and debt, can reach the budget and this many fetches more. */
  private static final double BURST = 6;

  /** One fetch of slack is one fetch in flight for this long. */
  private static final double TURN_NANOS = (double) MILLISECONDS.toNanos(100);

  /** A queue delays even this quickest part of the values, where a long tail does not. */
  private static final double QUICKEST = 0.1;

  private static final double BRIEF_OF_CALM = 1.25;

  /** The backend has asked for a pause once it has put off this many requests in a row. */
  private static final int REFUSALS_IN_A_ROW = 5;

  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private final Concurrency concurrency;
  private final Supplier<FetchLimits> settings;
  private final FetchTimes times;
  private final Clock clock;

  /** The first key of each request in a row that the backend has put off. */
  private final Set<Key> refused = new HashSet<>();

  private int inFlight;
  private int openBatches;

  /** Keys whose fetches were cancelled, and are known to be running still. */
  private int overrun;

  /** How many of those a later answer has overtaken, as if they were on dead sockets. */
  private int overtaken;

  private long pauseEndsNanos = Long.MIN_VALUE;

  private double budget;
  private long budgetEndsNanos;
  private double slack;
  private long settledNanos;

  /** Only these can leave a debt: earlier fetches may be from an outage that is over. */
  private long sentUnderBudget;

  private double window = NO_LIMIT;
  private long firstSentNanos = Long.MAX_VALUE;

  /** Only a fetch sent since then can show a queue: none has overtaken it, nor has a halving. */
  private long slowSinceNanos = Long.MIN_VALUE;

  /** What a value takes with no queue, as far as this server knows. */
  private double calmNanos;

  BackendLimit(
      Concurrency concurrency, Supplier<FetchLimits> settings, FetchTimes times, Clock clock) {
    this.concurrency = concurrency;
    this.settings = settings;
    this.times = times;
    this.clock = clock;
  }

  /**
   * Returns how many more keys may go now.
   *
   * @param reserve the part of full slack that they must leave, or may owe if it is negative
   * @param together so many are of use only together, so a budget lets all of them go or none
   */
  int room(double reserve, int together) {
    double room = Math.ceil(window) - inFlight;
    if (budget > 0) {
      settle();
      double unused = budget + slack - reserve * fullSlack() - inFlight;
      room = unused > 0 ? Math.max(room, Math.max(together, Math.ceil(unused))) : room;
    }
    return isPaused() ? 0 : (int) Math.min(room, Math.min(roomUnderCap(), roomAtSource()));
  }

  /** One key may go beyond a cap that is full of overrun fetches, or none could overtake them. */
  private int roomUnderCap() {
    return settings.get().maxFetches() - inFlight - Math.max(0, overrun - Math.max(1, overtaken));
  }

  void overrunBegan() {
    overrun++;
  }

  void overrunEnded() {
    overtaken = Math.min(overtaken, --overrun);
  }

  /** Returns whether under half the limit would be in use with this many more keys. */
  boolean isFarOff(int more) {
    return budget == 0
        && !isPaused()
        && 2.0 * (inFlight + more) < Math.min(settings.get().maxFetches(), window)
        && (concurrency.keysPerBatch() > 1 || 2 * (roomAtSource() - more) > concurrency.batches());
  }

  /** Returns whether the backend is thought to be overloaded. */
  boolean isLowered() {
    return budget > 0 || window < settings.get().maxFetches();
  }

  /** Returns whether the controller thinks so. A narrow window can outlast its cause by minutes. */
  boolean hasBudget() {
    return budget > 0;
  }

  boolean isPaused() {
    return refused.size() == REFUSALS_IN_A_ROW && clock.nanos() < pauseEndsNanos;
  }

  int inFlight() {
    return inFlight;
  }

  int keysPerBatch() {
    return concurrency.keysPerBatch();
  }

  /** Takes the controller's budget, or 0 for none. It lapses unless it is renewed. */
  void setBudget(double fetches) {
    long nowNanos = clock.nanos();
    boolean hadOne = budget > 0;
    budget = fetches;
    if (fetches > 0 && !hadOne) {
      window = waitsAreBrief() ? 1 : 0;
      slack = 0;
      sentUnderBudget = 0;
      settledNanos = nowNanos;
    } else if (fetches == 0 && hadOne) {
      window = NO_LIMIT;
    }
    budgetEndsNanos = nowNanos + Allocation.BUDGETS_LAST_NANOS;
  }

  void tick(long nowNanos) {
    if (budget > 0 && nowNanos - budgetEndsNanos >= 0) {
      setBudget(0);
    }
  }

  void batchSent(int keys, long nowNanos) {
    settle();
    inFlight += keys;
    sentUnderBudget += keys;
    openBatches++;
    firstSentNanos = Math.min(firstSentNanos, nowNanos);
  }

  /** Frees a batch's thread or connection. Its lost keys keep their places until they end. */
  void batchClosed() {
    openBatches--;
  }

  void fetchEnded() {
    settle();
    inFlight--;
  }

  /** Moves the window by a value that has just been timed, and whose fetch has yet to end. */
  void answered(long sentNanos, boolean entriesWereLost, long nowNanos) {
    notPutOff();
    if (overrun > overtaken) {
      overtaken = Math.min(overrun, settings.get().maxFetches());
    }
    double slowNanos = 2 * briefNanos();
    boolean slow = nowNanos - sentNanos >= slowNanos;
    if (!slow) {
      slowSinceNanos = Math.max(slowSinceNanos, sentNanos);
    }
    // A server may start with its entries lost. Its first values then show what is calm.
    if (budget == 0 && (!entriesWereLost || sentNanos - firstSentNanos < deadlineNanos())) {
      calmNanos = times.meanNanos();
      window = NO_LIMIT;
    } else if (waitsAreBrief()) {
      window = Math.max(window, Math.min(window + 1, 2 * inFlight + 1));
    } else if (budget > 0) {
      window = 0;
    } else if (!slow) {
      window += 1 / Math.max(1, window);
    } else if (sentNanos >= slowSinceNanos && times.quantileNanos(QUICKEST) > slowNanos) {
      slowSinceNanos = nowNanos;
      window = Math.min(window, inFlight) * Math.min(0.5, slowNanos / (nowNanos - sentNanos));
      if (window < 0.5) {
        calmNanos = times.meanNanos();
        window = NO_LIMIT;
      }
    }
  }

  /**
   * Notes that the backend has put off a request, as with {@code Retry-After}. That may be about
   * one key or one instance, so it pauses every key only if other requests get the same answer.
   */
  void putOff(Key firstKey, long untilNanos) {
    if (refused.size() < REFUSALS_IN_A_ROW) {
      refused.add(firstKey);
    }
    pauseEndsNanos = untilNanos;
  }

  /** Notes any other answer from the backend, which ends a pause. */
  void notPutOff() {
    if (!refused.isEmpty()) { // Clearing writes to the set, which every core's misses read.
      refused.clear();
    }
  }

  private boolean waitsAreBrief() {
    return !times.isEmpty() && times.meanNanos() < briefNanos();
  }

  /** Returns the wait that is not worth holding a fetch back to shorten. */
  private double briefNanos() {
    return Math.max(
        budget > 0 ? 0 : BRIEF_OF_CALM * calmNanos,
        (double) Allocation.briefWaitNanos(deadlineNanos()));
  }

  /** Accounts for the time since the fetches in flight last changed. */
  private void settle() {
    if (budget > 0) {
      long nowNanos = clock.nanos();
      double least = -Math.min(fullSlack(), (double) sentUnderBudget);
      slack += (budget - inFlight) * (nowNanos - settledNanos) / TURN_NANOS;
      slack = Math.max(least, Math.min(fullSlack(), slack));
      settledNanos = nowNanos;
    }
  }

  private long deadlineNanos() {
    return settings.get().deadlineNanos();
  }

  private double fullSlack() {
    return BURST + budget;
  }

  private double roomAtSource() {
    return (double) (concurrency.batches() - openBatches) * concurrency.keysPerBatch();
  }
}
