package io.tailblame.sources.postgres;

import io.tailblame.data.Key;
import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.Position;

/**
 * Tells whether a fetch saw the catalog that its source's own change table did. A change to that
 * may be undone before any reader looks, and leave no trace. Any thread may call it.
 *
 * <p>The feed's epoch has room for only a few bits of the {@link CatalogSum}. But an epoch has just
 * one sum, so once a sum has matched those bits, no other may.
 */
final class EpochSums {
  /** The {@link FeedKind} of a source's own change table. */
  static final char KIND = 'u';

  private static final int BITS = 12;

  private long matchedEpoch;
  private String matchedSum = "";

  static long appendTo(long epoch, String sum) {
    return epoch << BITS | bitsOf(sum);
  }

  /** Takes where the feed was before the fetch began. */
  boolean agree(Position feed, Transactions.Server fetch) {
    return FeedKind.of(feed) != KIND
        || fetch.sum().isEmpty()
        || (fetch.steady() && matches(feed.epoch(), fetch.sum()));
  }

  synchronized boolean matches(long epoch, String sum) {
    if ((epoch & ((1 << BITS) - 1)) != bitsOf(sum)) {
      return false;
    }
    if (epoch != matchedEpoch || matchedSum.isEmpty()) {
      matchedEpoch = epoch;
      matchedSum = sum;
    }
    return sum.equals(matchedSum);
  }

  private static long bitsOf(String sum) {
    return Key.of(sum).hash() >>> (Long.SIZE - BITS);
  }
}
