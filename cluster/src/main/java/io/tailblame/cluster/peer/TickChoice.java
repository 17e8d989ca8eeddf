package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.DoubleSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Chooses how long a server's ticks are. Not thread-safe.
 *
 * <p>Ticks save up to a quarter of a busy server's processor time, and add about three ticks to a
 * page. So a server ticks only while most of its pages take longer than ticks alone could make
 * them, as when they wait for backends. And time that is saved is worth something only if somebody
 * wants it, so ticks are very short while most of the server's cores are idle. A busy hub always
 * ticks. See journal/ticks.md.
 */
final class TickChoice {
  static final long TICK_NANOS = MILLISECONDS.toNanos(1);
  static final long HUB_TICK_NANOS = TICK_NANOS * 3 / 2;

  /** A turn can cost a write to every peer, so hubs and very busy servers take fewer turns. */
  private static final long LONGEST_TICK_NANOS = 2 * HUB_TICK_NANOS;

  /** With more requests than this in a review, four a millisecond, ticks grow in proportion. */
  private static final long MANY_REQUESTS = 1000;

  /**
   * The same in a cell that can have no hub, where each request is a write, and no hub's ticks add
   * to a page.
   */
  private static final long MANY_DIRECT_REQUESTS = 450;

  /** This adds nothing to a page that can be measured, and still saves some wakings. */
  static final long SHORTEST_TICK_NANOS = TICK_NANOS / 2;

  // From the first part of its cores in use to the second, a tick grows to its full length.
  private static final double IDLE_CORES_LOAD = 1 / 3.0;
  private static final double WANTED_CORES_LOAD = 1 / 2.0;

  private static final double HUB_WORKS = 0.85;

  private static final long LONG_PAGE_NANOS = 4 * TICK_NANOS;

  /** A hub is busy if it has this many messages to pass on in each review: four a millisecond. */
  private static final int BUSY_HUB_FORWARDS = 1000;

  /** Where answers average more, the time goes to their bytes, and ticks only delay them. */
  private static final int MAX_BYTES_A_REQUEST = 6 << 10;

  private final LongUnaryOperator longPagesLessShort;
  private final DoubleSupplier coreLoad;
  private long lastBalance;
  private long answeredBytes;
  private long hubTickNanos = HUB_TICK_NANOS;

  /** Takes {@code Engine.longPagesLessShort}, and a {@link CoreLoad}. */
  TickChoice(LongUnaryOperator longPagesLessShort, DoubleSupplier coreLoad) {
    this.coreLoad = coreLoad;
    this.longPagesLessShort = longPagesLessShort;
  }

  void answered(int bytes) {
    answeredBytes += bytes;
  }

  /**
   * Takes the traffic since the last review, and returns the tick, or 0 for none.
   *
   * @param worked the part of that time for which the loop worked, if it was ticking
   */
  long review(long requests, long forwards, double worked, boolean amongHubs) {
    long balance = longPagesLessShort.applyAsLong(LONG_PAGE_NANOS);
    boolean mostlyLong = balance > lastBalance;
    lastBalance = balance;
    boolean largeAnswers = answeredBytes > requests * MAX_BYTES_A_REQUEST;
    answeredBytes = 0;
    if (forwards >= BUSY_HUB_FORWARDS) {
      long fittingNanos = (long) (hubTickNanos * worked / HUB_WORKS);
      hubTickNanos = Math.max(HUB_TICK_NANOS, Math.min(LONGEST_TICK_NANOS, fittingNanos));
      return hubTickNanos;
    }
    if (requests < HubChoice.MIN_REQUESTS || !mostlyLong || largeAnswers) {
      return 0;
    }
    long fittingNanos = TICK_NANOS * requests / (amongHubs ? MANY_REQUESTS : MANY_DIRECT_REQUESTS);
    long fullNanos = Math.max(TICK_NANOS, Math.min(LONGEST_TICK_NANOS, fittingNanos));
    double wanted =
        (coreLoad.getAsDouble() - IDLE_CORES_LOAD) / (WANTED_CORES_LOAD - IDLE_CORES_LOAD);
    return SHORTEST_TICK_NANOS
        + Math.round(Math.max(0, Math.min(1, wanted)) * (fullNanos - SHORTEST_TICK_NANOS));
  }
}
