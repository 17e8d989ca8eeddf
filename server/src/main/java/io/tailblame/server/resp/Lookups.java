package io.tailblame.server.resp;

import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The round behind one reply, and what must be checked and counted when that reply is sent. */
final class Lookups {
  private static final byte[] LATE =
      Encoder.errorLine(
          "TIMEOUT the reply was held up until this value might have been stale; ask again");

  private static final byte[] OVERDUE =
      Encoder.errorLine(
          "OVERLOADED this server has too many large replies to send this one in time");

  /** Requests with equal deadlines may seem out of order by a tick of the kernel's clock. */
  private static final long SLACK_NANOS = 5_000_000;

  private final Page page;
  private final boolean ownsPage;
  private final int keys;
  private final boolean array;
  private final long dueNanos;
  private @Nullable Round round;
  private long neededNanos;
  private boolean overdue;
  private long freshUntilNanos;
  private long answeredNanos;

  Lookups(Page page, boolean ownsPage, Round round, int keys, boolean array, long dueNanos) {
    this.dueNanos = dueNanos;
    this.neededNanos = dueNanos;
    this.page = page;
    this.ownsPage = ownsPage;
    this.round = round;
    this.keys = keys;
    this.array = array;
  }

  /**
   * Ends its misses in time for a reply that must follow it. Returns false if they would anyway.
   */
  boolean makeWayFor(Lookups later) {
    if (neededNanos <= later.dueNanos + SLACK_NANOS) {
      return false;
    }
    neededNanos = later.dueNanos;
    if (round != null) {
      round.cutOffAt(neededNanos);
    }
    return true;
  }

  /** Lets go of the round, whose misses take far more memory than their errors do. */
  void answered(long nowNanos) {
    answeredNanos = nowNanos;
    freshUntilNanos = Objects.requireNonNull(round).freshUntilNanos();
    round = null;
    page.settle();
  }

  /** Notes that the client gets an error for some key, or no reply. */
  void fail() {
    page.fail();
  }

  /** Notes a wait behind other clients' replies. */
  void waitedToBeSent(long fromNanos, long nowNanos) {
    overdue = fromNanos < dueNanos && dueNanos <= nowNanos;
  }

  boolean maySendAt(long nowNanos) {
    return !overdue && nowNanos < freshUntilNanos;
  }

  /** Writes what to send instead of a reply that is overdue or no longer fresh. */
  void writeLate(Encoder out) {
    fail();
    out.errors(overdue ? OVERDUE : LATE, keys, array);
  }

  /** Blames the time since the answer on no backend, and returns it. */
  long countPipelineWait(long nowNanos) {
    long waitNanos = nowNanos - answeredNanos;
    if (ownsPage) {
      page.addOutsideWait(waitNanos);
    }
    return waitNanos;
  }

  void finish() {
    if (ownsPage) {
      page.close();
    }
  }
}
