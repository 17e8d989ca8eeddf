package io.tailblame.internal.position;

import io.tailblame.source.Position;

/** The top byte of an offset, in which a database's feed names its kind. Relays pass it on. */
public final class FeedKind {
  public static final int SHIFT = 56;

  /** A feed that sees a change to the database's catalog only if it looks while that lasts. */
  public static final char POLLS_CATALOG = 't';

  /**
   * A replication feed of PostgreSQL that does so too, since its source cannot check for itself.
   */
  public static final char SEPARATE_REPLICATION = 'q';

  /** MySQL's binary log needs more bits than a letter leaves, so its top three bits are 001. */
  public static final int BINARY_LOG_SHIFT = 61;

  private FeedKind() {}

  /**
   * Returns whether the feed can miss a change that is made and undone while no reader looks, such
   * as a policy, or a write that a machine's snapshot takes back.
   */
  public static boolean missesWhatIsUndone(Position position) {
    return of(position) == POLLS_CATALOG
        || of(position) == SEPARATE_REPLICATION
        || position.offset() >>> BINARY_LOG_SHIFT == 1;
  }

  public static long of(Position position) {
    return position.offset() >>> SHIFT;
  }
}
