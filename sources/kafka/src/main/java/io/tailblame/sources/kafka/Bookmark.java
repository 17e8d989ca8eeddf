package io.tailblame.sources.kafka;

import io.tailblame.data.Key;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A place in a partition.
 *
 * @param leaderEpoch that of the leader who wrote the record before it
 * @param offset that of the next record
 */
record Bookmark(int leaderEpoch, long offset) {
  static final int OFFSET_BITS = 45;

  /** Returns what tells a record from another that has been given the same offset. */
  static long hashOf(ConsumerRecord<byte[], byte[]> record) {
    return Key.of(record.timestamp() + " " + Arrays.hashCode(record.key())).hash();
  }

  static Bookmark before(ConsumerRecord<?, ?> record) {
    return new Bookmark(record.leaderEpoch().orElse(0), record.offset());
  }

  static Bookmark after(ConsumerRecord<?, ?> record) {
    return new Bookmark(record.leaderEpoch().orElse(0), record.offset() + 1);
  }

  /**
   * Returns its offset in a feed's position. A partition that loses records uses their offsets
   * again, but under a later leader, so this number is never used again.
   */
  long inFeed() {
    if (offset >>> OFFSET_BITS != 0 || leaderEpoch >>> (Long.SIZE - 1 - OFFSET_BITS) != 0) {
      throw new IllegalStateException(
          "a partition is past 2^45 records or 2^18 leaders; use a new topic");
    }
    return (long) leaderEpoch << OFFSET_BITS | offset;
  }

  /** Returns it in the form that has a consumer check that the record before it is still there. */
  OffsetAndMetadata toSeek() {
    return new OffsetAndMetadata(offset, Optional.of(leaderEpoch), "");
  }
}
