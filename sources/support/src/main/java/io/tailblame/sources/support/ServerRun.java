package io.tailblame.sources.support;

import io.tailblame.data.Key;
import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * One run of a backend's process, which its feeds name in their positions. So a server can tell
 * when its feed, a peer's feed or a connection is on the other side of a failover. Immutable.
 *
 * <p>The top bits of an epoch name the run. The top byte of an offset names the kind of feed, since
 * an app may bring its own, whose random epoch could seem to name any run.
 */
public final class ServerRun {
  private static final long RUN_BITS = -1L << 38;

  /**
   * An epoch's top two bits. An app's own feed may count or time its epochs, which then lack it.
   */
  private static final long MARK = 0b10;

  private final long kind;
  private final long run;

  /** Takes a letter for the kind of backend, and something that no other run has. */
  public ServerRun(char kind, String name) {
    this.kind = kind;
    run = (MARK << 62 | Key.of(name).hash() >>> 2) & RUN_BITS;
  }

  /** Returns a position for a feed of this run. The history's low bits tell its epochs apart. */
  public Position position(long history, long offset) {
    return new Position(run | (history & ~RUN_BITS), kind << FeedKind.SHIFT | offset);
  }

  /** Returns whether the position is from this kind of feed, but of another run. */
  public boolean isForeign(@Nullable Position feed) {
    return feed != null && FeedKind.of(feed) == kind && !shared(run, feed.epoch());
  }

  /** Returns whether two epochs name one run. */
  public static boolean shared(long epoch, long otherEpoch) {
    return epoch >>> 62 == MARK && (epoch & RUN_BITS) == (otherEpoch & RUN_BITS);
  }
}
