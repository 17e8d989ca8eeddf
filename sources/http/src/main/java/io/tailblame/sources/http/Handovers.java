package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that some relay or server does not wait for a replaced process's last writes. One that
 * has started since the deploy knows nothing of that process. Any thread may call it.
 *
 * <p>The whole cell then stops believing the feed. That raises an alert, so a deploy that all have
 * seen does not count.
 */
final class Handovers {
  /** A feed that saw the deploy vouches no sooner than this, though it saw it before we did. */
  private static final long EARLIEST_END_NANOS = HttpFeed.LAST_WRITES_NANOS - SECONDS.toNanos(1);

  private @Nullable Position standing;
  private long beganNanos = Long.MIN_VALUE / 2;
  private long heardNanos;
  private boolean ignored;

  /** Notes the position of one of the feed's answers. */
  synchronized void noteFeedAt(Position feed, long nowNanos) {
    if (!Positions.isInNoLog(feed)) {
      standing = null;
      noteVouching(feed.epoch(), nowNanos);
      return;
    }
    if (standing == null) {
      ignored = isIgnored(nowNanos);
      beganNanos = nowNanos;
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
    ignored |=
        nowNanos - beganNanos < EARLIEST_END_NANOS
            && !Positions.handoverFrom(epoch).equals(standing);
  }

  synchronized boolean isIgnored(long nowNanos) {
    return ignored && (standing != null || nowNanos - heardNanos < HttpFeed.LAST_WRITES_NANOS);
  }
}
