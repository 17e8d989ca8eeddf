package io.tailblame.sources.kafka;

import io.tailblame.time.Clock;
import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells which of a partition's records may be of writes that a restore has undone. For one thread.
 *
 * <p>Such a record has a higher version than the restored row, so its value must not be carried. A
 * restore may have come just before any reading began, and producers may still hold records from
 * before it.
 */
final class LateRecords {
  /** The defaults of a producer's {@code max.block.ms} and {@code delivery.timeout.ms} together. */
  static final Duration LONGEST_SEND = Duration.ofMinutes(3);

  private final long longestSendNanos;
  private final Clock clock;

  /** When the reader's first probe since a possible restore came back, and its timestamp. */
  private long firstNanos = Probes.NEVER;

  private long firstTimestamp;
  private boolean sendsHaveEnded;

  LateRecords(Duration longestSend, Clock clock) {
    this.clock = clock;
    longestSendNanos = longestSend.toNanos();
  }

  /** Takes one of the reader's own probes. */
  void noteProbe(ConsumerRecord<?, ?> probe, long sentNanos) {
    if (firstNanos == Probes.NEVER) {
      firstNanos = clock.nanos();
      firstTimestamp = probe.timestamp();
    }
    sendsHaveEnded |= sentNanos - firstNanos >= longestSendNanos;
  }

  void noteRestore() {
    firstNanos = Probes.NEVER;
    sendsHaveEnded = false;
  }

  /** A producer stamps a record once, so its timestamp shows a send that took even longer. */
  boolean mayInclude(ConsumerRecord<?, ?> record) {
    return !sendsHaveEnded || record.timestamp() < firstTimestamp;
  }
}
