package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.ChangeSet;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes of one partition, and its evidence. One thread writes it, and any may read its
 * feed.
 */
final class PartitionChanges {
  /** What one partition may keep. All the process's logs also have a bound in common. */
  private static final long LOG_BYTES = 64 << 20;

  /** What a feed's partitions may hold between them that is yet to be published. */
  private static final long UNPUBLISHED_BYTES = 16 << 20;

  /**
   * A new leader that lacks records which we have read is found out by the consumer. A new leader
   * that lacks only later records is not. For that to happen, its replica must drop out, the old
   * leader must die and an operator must force an election, all while we read nothing. So a change
   * of leader is believed only within this time of our evidence. A clean failover takes about half.
   */
  private static final long BELIEVES_ELECTION_NANOS = SECONDS.toNanos(30);

  /** Compaction is taken to leave a record for this long, whatever the topic's settings. */
  private static final long LEAST_KEPT_NANOS = SECONDS.toNanos(2);

  /** How far a record's timestamp may be ahead of the brokers' clocks. */
  private static final long SKEW_NANOS = SECONDS.toNanos(60);

  private final EventFormat format;
  private final EventFormat keysOnly;
  private final DatabaseHistory history;
  private final Clock clock;
  private final ChangeLog log;
  private final long epoch;
  private final long keptNanos;
  private final long unpublishedBytes;
  private final Map<String, Long> echoedNanos = new HashMap<>();
  private final Tally room;
  private long chargedBytes;
  private ChangeSet unpublished = new ChangeSet();
  private @Nullable Bookmark place;
  private long provenNanos = Probes.NEVER;

  /** The timestamp of the last probe, or else of the first record. What follows is no older. */
  private long passedMillis;

  /** Where the log is to start afresh when it is next published, and why. */
  private @Nullable Bookmark restart;

  private String reason;

  PartitionChanges(
      TopicFacts topic,
      EventFormat format,
      DatabaseHistory history,
      int partitionsInFeed,
      Tally room,
      String reason,
      Clock clock) {
    this.room = room;
    this.format = format;
    this.history = history;
    keysOnly = format.withoutValues();
    this.reason = reason;
    this.clock = clock;
    log = ChangeLog.mirror(clock, LOG_BYTES);
    unpublishedBytes = UNPUBLISHED_BYTES / partitionsInFeed;
    epoch = Key.of(topic.id() + " " + format).hash();
    keptNanos =
        Math.max(
            LEAST_KEPT_NANOS,
            format.usesOnlyRecordKey() ? topic.keepsKeysNanos() : topic.keepsRecordsNanos());
  }

  ChangeFeed feed() {
    return log;
  }

  /** Lets go of the changes that other logs have pushed out. */
  void trim() {
    log.trim();
  }

  long provenNanos() {
    return provenNanos;
  }

  /** Moves past a record, and resets the log if others may have been lost just before it. */
  void moveTo(ConsumerRecord<byte[], byte[]> record) {
    Bookmark before = Bookmark.before(record);
    if (place == null) {
      restartAt(before, reason);
    } else if (before.leaderEpoch() != place.leaderEpoch() && awayFor(BELIEVES_ELECTION_NANOS)) {
      restartAt(
          before,
          "the partition changed leader while this reader was away, and may have lost records");
    } else if (before.offset() != place.offset() && mayBeCompacted()) {
      restartAt(
          before,
          "the partition may have been compacted while this reader was away. Raise the topic's min.compaction.lag.ms");
    }
    if (place == null || Probes.isProbe(record)) {
      passedMillis = record.timestamp();
    }
    place = Bookmark.after(record);
  }

  /** A transaction's marker leaves a gap too. A reader that is replaying has no evidence yet. */
  private boolean mayBeCompacted() {
    long ageNanos = MILLISECONDS.toNanos(Instant.now().toEpochMilli() - passedMillis);
    return awayFor(keptNanos) && Math.max(0, ageNanos) > keptNanos - SKEW_NANOS;
  }

  private boolean awayFor(long nanos) {
    return clock.nanos() - (provenNanos < clock.wokeNanos() ? Probes.NEVER : provenNanos) > nanos;
  }

  /** Returns the key or wildcard that the record names. Call {@link #makeRoom} next. */
  Key takeEvent(ConsumerRecord<byte[], byte[]> record) throws LostChanges {
    boolean carries = format.hasValues() && history.includes(record);
    return (carries ? format : keysOnly).read(record, unpublished);
  }

  /** Has every record that has been read only name its key. */
  void forgetValues() {
    if (format.hasValues()) {
      publishAnyChanges();
      log.forgetValues();
    }
  }

  /** Returns false if the process has no room for what is now unpublished. */
  boolean makeRoom() {
    if (unpublished.size() >= Changes.MAX_KEYS || unpublished.weight() >= unpublishedBytes) {
      publish();
    }
    long moreBytes = Math.max(0, unpublished.weight() - chargedBytes);
    boolean fits = room.tryAdd(moreBytes);
    chargedBytes += fits ? moreBytes : 0;
    return fits;
  }

  void publishAnyChanges() {
    if (unpublished.size() > 0) {
      publish();
    }
  }

  /** Takes a probe, which is evidence once each of so many outboxes has passed it on. */
  void takeProbe(String outbox, int outboxes, long sentNanos) {
    if (sentNanos == Probes.NEVER) {
      return;
    }
    publish();
    echoedNanos.merge(outbox, sentNanos, Math::max);
    if (echoedNanos.size() == outboxes) {
      provenNanos = Collections.min(echoedNanos.values());
      log.confirm(provenNanos);
    }
  }

  /** Resets every reader that has not passed the latest record. */
  void reset(String why) {
    restartAt(requireNonNull(place), why);
  }

  private void restartAt(Bookmark start, String why) {
    restart = start;
    reason = why;
    forgetUnpublished();
  }

  private void publish() {
    if (restart != null) {
      log.restartAt(new Position(epoch, restart.inFeed()), reason);
      restart = null;
    }
    log.append(requireNonNull(place).inFeed(), unpublished);
    forgetUnpublished();
  }

  private void forgetUnpublished() {
    unpublished = new ChangeSet();
    room.remove(chargedBytes);
    chargedBytes = 0;
  }
}
