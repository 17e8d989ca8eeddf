package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;

/** Where one reading is in each partition, so that a new consumer can go on. For one thread. */
final class Bookmarks {
  /** A new reading goes back this far, so that servers which are a little behind are not reset. */
  private static final Duration REPLAY = Duration.ofMinutes(1);

  private static final long MAX_REPLAYED_RECORDS = 500_000;

  /** Past this, a reset costs fewer hits than catching up does. */
  private static final long MAX_BACKLOG_RECORDS = 20_000_000;

  private final Map<TopicPartition, Long> starts = new HashMap<>();
  private final Map<TopicPartition, Bookmark> reached = new HashMap<>();

  /** The {@linkplain Bookmark#hashOf hash} of the last record that each partition gave. */
  private final Map<TopicPartition, Long> lastHashes = new HashMap<>();

  private final Set<TopicPartition> steppedBack = new HashSet<>();

  /** Has a consumer read the partitions from where the last consumer stopped. */
  void resume(
      KafkaConsumer<?, ?> consumer, Admin admin, List<TopicPartition> partitions, boolean replay)
      throws ExecutionException, InterruptedException, LostChanges {
    checkEnds(admin);
    consumer.assign(partitions);
    if (starts.isEmpty()) {
      starts.putAll(replay ? recentOffsets(consumer, partitions) : consumer.endOffsets(partitions));
    }
    starts.forEach(consumer::seek);
    reached.forEach((partition, place) -> consumer.seek(partition, place.toSeek()));
  }

  /**
   * Records' times come from other clocks, which here can only make the replay longer or shorter.
   */
  private static Map<TopicPartition, Long> recentOffsets(
      KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions) {
    long sinceMillis = Instant.now().minus(REPLAY).toEpochMilli();
    long most = MAX_REPLAYED_RECORDS / partitions.size();
    Map<TopicPartition, Long> offsets = new HashMap<>(consumer.endOffsets(partitions));
    var recent = consumer.offsetsForTimes(each(partitions, sinceMillis));
    offsets.replaceAll(
        (partition, end) -> {
          OffsetAndTimestamp first = recent.get(partition);
          return first == null ? end : Math.max(end - most, Math.min(end, first.offset()));
        });
    return offsets;
  }

  /** A consumer would wait for good for a leader's epoch that a restored cluster has forgotten. */
  private void checkEnds(Admin admin) throws ExecutionException, InterruptedException, LostChanges {
    long backlog = 0;
    for (var end :
        admin.listOffsets(each(reached.keySet(), OffsetSpec.latest())).all().get().entrySet()) {
      Bookmark place = requireNonNull(reached.get(end.getKey()));
      if (end.getValue().leaderEpoch().orElse(Integer.MAX_VALUE) < place.leaderEpoch()) {
        throw wentBack(end.getKey());
      }
      backlog += end.getValue().offset() - place.offset();
    }
    if (backlog > MAX_BACKLOG_RECORDS) {
      throw new LostChanges("its reader fell over 20 million records behind");
    }
  }

  boolean isEmpty() {
    return reached.isEmpty();
  }

  /** Returns whether any of these partitions will give a new record a place that has been read. */
  boolean areAheadOf(Admin admin, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    for (var end :
        admin.listOffsets(each(partitions, OffsetSpec.latest())).all().get().entrySet()) {
      Bookmark read = reached.get(end.getKey());
      Bookmark next = new Bookmark(end.getValue().leaderEpoch().orElse(0), end.getValue().offset());
      if (read != null && next.inFeed() < read.inFeed()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Has a consumer that has resumed read each partition's last record again. Another record in its
   * place shows a restore that fell between two connections. It is for partitions that get probes,
   * whose last record is too new for retention to have removed.
   */
  void stepBack(KafkaConsumer<?, ?> consumer) {
    reached.forEach(
        (partition, place) ->
            consumer.seek(
                partition, new Bookmark(place.leaderEpoch(), place.offset() - 1).toSeek()));
    steppedBack.addAll(reached.keySet());
  }

  /**
   * Notes that these records, of which there is at least one, are read. Returns those that had not
   * been.
   */
  List<ConsumerRecord<byte[], byte[]>> pass(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) throws LostChanges {
    ConsumerRecord<byte[], byte[]> newest = records.get(records.size() - 1);
    Bookmark last = reached.put(partition, Bookmark.after(newest));
    Long lastHash = lastHashes.put(partition, Bookmark.hashOf(newest));
    if (steppedBack.remove(partition)) {
      if (!Bookmark.after(records.get(0)).equals(last)
          || !Objects.equals(lastHash, Bookmark.hashOf(records.get(0)))) {
        throw new LostChanges(
            partition
                + " no longer has the last record that was read, as after a restore or compaction");
      }
      return records.subList(1, records.size());
    }
    if (last != null && Bookmark.before(records.get(0)).inFeed() < last.inFeed()) {
      throw wentBack(partition);
    }
    return records;
  }

  private static LostChanges wentBack(TopicPartition partition) {
    return new LostChanges(partition + " has gone back to an earlier leader, as after a restore");
  }

  static <V> Map<TopicPartition, V> each(Collection<TopicPartition> partitions, V value) {
    return partitions.stream()
        .collect(Collectors.toMap(partition -> partition, partition -> value));
  }
}
