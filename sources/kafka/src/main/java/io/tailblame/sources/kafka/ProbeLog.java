package io.tailblame.sources.kafka;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The log of the probes that pass through a feed's first partition, whoever sent them. One thread
 * writes it, and any may read its feed.
 *
 * <p>Its epoch names the {@link DatabaseHistory}, its offsets are {@link ProbePlaces}, and its
 * changes are those of the {@link Sweep}.
 */
final class ProbeLog {
  /** Sorts after any partition's, so this log's offset is a position's last. */
  static final String NAME = "~probes";

  private static final long LOG_BYTES = 8 << 20;

  /** Why the reading before this one could not go on, or empty. */
  private final String reason;

  private final long epoch;
  private final ChangeLog log;
  private final @Nullable Sweep sweep;
  private final ProbePlaces places = new ProbePlaces();

  ProbeLog(long epoch, @Nullable Sweep sweep, String reason, Clock clock) {
    this.epoch = epoch;
    this.reason = reason;
    this.sweep = sweep;
    log = ChangeLog.mirror(clock, LOG_BYTES);
    log.screenReaders(places::matches);
  }

  ChangeFeed feed() {
    return log;
  }

  /** See {@link ChangeFeed#disowns}. It takes a position of the whole feed. */
  boolean disowns(Position position) {
    return log.disowns(new Position(epoch, position.offsetIn(position.logs() - 1)));
  }

  /** Takes the next probe, with the time at which this reader sent it, or {@link Probes#NEVER}. */
  void take(ConsumerRecord<byte[], byte[]> probe, long sentNanos) {
    long place = places.add(probe.offset(), Bookmark.hashOf(probe));
    if (log.head() == null) {
      log.restartAt(new Position(epoch, place), reason);
    }
    log.append(
        place, sweep == null ? List.of() : sweep.dueAt(Key.wrap(probe.key()), probe.timestamp()));
    if (sentNanos != Probes.NEVER) {
      log.confirm(sentNanos);
    }
  }

  void close() {
    places.close();
  }
}
