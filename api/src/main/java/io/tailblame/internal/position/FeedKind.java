package io.tailblame.internal.position;

import io.tailblame.source.Position;

/** The top byte of an offset, in which a database's feed names its kind. Relays pass it on. */
public final class FeedKind {
  public static final int SHIFT = 56;

  /** A feed that sees a change to the database's catalog only if it looks while that lasts. */
  public static final char POLLS_CATALOG = 't';

  private FeedKind() {}

  public static long of(Position position) {
    return position.offset() >>> SHIFT;
  }
}
