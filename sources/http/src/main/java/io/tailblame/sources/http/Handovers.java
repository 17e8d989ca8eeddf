package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * Makes the whole fleet wait for a replaced process's last writes. A relay or server that has
 * started since the deploy knows nothing of that process. Any thread may call it.
 *
 * <p>If one is seen to vouch all the same, the cell stops believing the feed, which raises an
 * alert. A server that heard of the deploy late cannot tell what is too soon, so it only waits.
 */
final class Handovers {
  static final String REASON =
      "the service has had two logs at once, and a relay or server that started during a deploy,"
          + " or missed a rollback, knows of only one. This ends about 20 s after the deploy";

  /** A feed that saw the deploy vouches no sooner than this, though it saw it before we did. */
  private static final long EARLIEST_END_NANOS = HttpFeed.LAST_WRITES_NANOS - SECONDS.toNanos(1);

  /** Each server that passes the word on takes a second off it. */
  private static final long PASSING_ON_NANOS = SECONDS.toNanos(4);

  /** A feed that has stood for this long may only be cut off, and must not hold the others up. */
  private static final long LONGEST_WAIT_NANOS = MINUTES.toNanos(5);

  private static final long NEVER = Long.MIN_VALUE / 2;

  private @Nullable Position lastInLog;
  private long inLogNanos;
  private long waitsUntilNanos = Long.MIN_VALUE;
  private @Nullable Position standing;
  private long beganNanos = NEVER;
  private long heardNanos;
  private long evidenceNanos = NEVER;

  /**
   * The handover began between this and {@link #beganNanos}, when this server first heard of it.
   */
  private long notBeforeNanos = NEVER;

  private boolean ignored;

  /** Notes an instant up to which the feed has vouched. */
  synchronized void noteEvidence(long asOfNanos) {
    evidenceNanos = Math.max(evidenceNanos, asOfNanos);
  }

  /** Notes the position of one of the feed's answers. */
  synchronized void noteFeedAt(Position feed, long nowNanos) {
    // A relay that has just started goes from one log to the next with no handover.
    if (lastInLog != null
        && lastInLog.epoch() != feed.epoch()
        && nowNanos - inLogNanos < HttpFeed.LAST_WRITES_NANOS) {
      waitsUntilNanos = nowNanos + HttpFeed.LAST_WRITES_NANOS + PASSING_ON_NANOS;
    }
    lastInLog = null;
    if (!Positions.isInNoLog(feed)) {
      lastInLog = feed;
      inLogNanos = nowNanos;
      standing = null;
      noteVouching(feed.epoch(), nowNanos);
      return;
    }
    if (standing == null) {
      ignored = isIgnored(nowNanos);
      beganNanos = nowNanos;
      notBeforeNanos = evidenceNanos;
    }
    standing = feed;
    heardNanos = nowNanos;
    // A server that is away will find its own log unbroken.
    ignored |= feed.equals(Positions.RIVALRY);
  }

  /**
   * Notes that some feed vouches in this epoch. Values of the old log may still be on their way.
   */
  synchronized void noteVouching(long epoch, long nowNanos) {
    if (nowNanos - beganNanos >= EARLIEST_END_NANOS
        || Positions.handoverFrom(epoch).equals(standing)) {
      return;
    }
    if (nowNanos - notBeforeNanos < EARLIEST_END_NANOS) {
      ignored = true;
      return;
    }
    // The fleet relies on the servers that knew the old log, so they wait as long as a verdict.
    long fromNanos = notBeforeNanos == NEVER ? beganNanos : heardNanos;
    waitsUntilNanos =
        Math.max(waitsUntilNanos, fromNanos + HttpFeed.LAST_WRITES_NANOS + PASSING_ON_NANOS);
  }

  synchronized boolean isIgnored(long nowNanos) {
    return ignored && (standing != null || nowNanos - heardNanos < HttpFeed.LAST_WRITES_NANOS);
  }

  /** Returns until when no server is to renew an entry. */
  synchronized long waitsUntilNanos(long nowNanos) {
    boolean stillDrains = standing != null && nowNanos - beganNanos < LONGEST_WAIT_NANOS;
    return Math.max(waitsUntilNanos, stillDrains ? nowNanos + PASSING_ON_NANOS : Long.MIN_VALUE);
  }
}
