package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.time.Clock;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * One reader's probes. Any thread may call it.
 *
 * <p>A probe holds the reader's name and a reading of its clock, so nothing need be kept of those
 * that are on their way. As a record it has no value, which is what troubles other consumers least,
 * and the reader's name as its key, so that compaction leaves only the latest.
 */
final class Probes {
  /** The header that marks a record as a probe, and holds the clock's reading. */
  static final String HEADER = "tailblame-probe";

  /** The header in which a publisher names the outbox that it has drained, if there are several. */
  static final String OUTBOX_HEADER = "tailblame-outbox";

  /** The header in which a publisher names the database server whose outbox it has drained. */
  static final String DATABASE_HEADER = "tailblame-database";

  /** Is before any reading of a clock. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private final String reader;
  private final Clock clock;

  Probes(String reader, Clock clock) {
    this.reader = reader;
    this.clock = clock;
  }

  static String newName() {
    return HEADER + ":" + UUID.randomUUID();
  }

  String reader() {
    return reader;
  }

  /** Goes by the key, since a consumer may pass a probe's headers on to an event of its own. */
  static boolean isProbe(ConsumerRecord<byte[], byte[]> record) {
    return record.value() == null
        && record.key() != null
        && new String(record.key(), UTF_8).startsWith(HEADER + ":");
  }

  /** Returns when this reader sent a probe, or {@link #NEVER} if it did not. */
  long sentNanos(ConsumerRecord<byte[], byte[]> probe) {
    return sentNanos(new String(probe.key(), UTF_8), number(EventFormat.header(probe, HEADER)));
  }

  long sentNanos(String sender, long nanos) {
    return sender.equals(reader) && nanos >= 0 && nanos <= clock.nanos() ? nanos : NEVER;
  }

  /** Returns the number that these digits spell, or a negative one. */
  static long number(byte @Nullable [] digits) {
    try {
      return digits == null ? -1 : Long.parseLong(new String(digits, UTF_8));
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
