package io.tailblame.sources.kafka;

import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Says that some changes cannot be known, so that the feed must be reset. The message is logged and
 * shown, so it holds no key, value or secret.
 */
final class LostChanges extends Exception {
  LostChanges(String reason) {
    super(reason, null, false, false);
  }

  String reason() {
    return String.valueOf(getMessage());
  }

  /** Returns the same, as said of one record. */
  LostChanges at(ConsumerRecord<?, ?> record) {
    return new LostChanges(
        "cannot use the record at offset %d of %s-%d: %s"
            .formatted(record.offset(), record.topic(), record.partition(), reason()));
  }
}
