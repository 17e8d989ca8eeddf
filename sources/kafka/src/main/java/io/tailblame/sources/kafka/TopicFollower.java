package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A feed that follows a {@link Pipeline} on a thread of its own. Any thread may call it.
 *
 * <p>After a fault it connects again, and reads on from where it was. Only {@link LostChanges} has
 * it start a new reading. While no proof arrives, readers are told why.
 */
final class TopicFollower implements OpenFeed {
  private static final Logger LOG = LoggerFactory.getLogger(TopicFollower.class);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final long STALLED_NANOS = SECONDS.toNanos(1);

  /** New clients start from the listed brokers, and so get away from one that is cut off. */
  static final long RECONNECT_NANOS = SECONDS.toNanos(5);

  private static final long LONGEST_RETRY_MILLIS = 1000;

  private record Followed(List<TopicFacts> topics, TopicReader reader, Bookmarks bookmarks) {
    List<TopicPartition> partitionsLeftIn(List<TopicFacts> now) {
      List<Uuid> ids = topics.stream().map(TopicFacts::id).toList();
      return TopicFacts.partitions(now.stream().filter(topic -> ids.contains(topic.id())).toList());
    }
  }

  private final KafkaCluster cluster;
  private final BrokerNames.Resolvers resolvers;
  private final Pipeline pipeline;
  private final Thread thread;
  private volatile boolean closed;

  /** The latest reader that has had a proof, unless it has lost changes. */
  private volatile @Nullable ChangeFeed proven;

  private volatile long heardNanos;
  private volatile String problem = "the feed is starting";

  // Only the follower's thread touches these.
  private @Nullable Followed reading;

  /** The last reading that lost changes after it had read any. */
  private @Nullable Followed abandoned;

  private int rewinds;
  private long provenNanos = Probes.NEVER;
  private String lossReason = "";
  private String logged = "";
  private long retryMillis;

  private TopicFollower(KafkaCluster cluster, Pipeline pipeline, BrokerNames.Resolvers resolvers) {
    this.cluster = cluster;
    this.resolvers = resolvers;
    this.pipeline = pipeline;
    thread = Tasks.daemons("tailblame-kafka").newThread(this::follow);
  }

  static OpenFeed start(KafkaCluster cluster, Pipeline pipeline) {
    return start(cluster, pipeline, BrokerNames.Resolvers.SYSTEM);
  }

  static OpenFeed start(KafkaCluster cluster, Pipeline pipeline, BrokerNames.Resolvers resolvers) {
    TopicFollower follower = new TopicFollower(cluster, pipeline, resolvers);
    follower.thread.start();
    return follower;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    ChangeFeed feed = proven;
    return feed != null && Clock.SYSTEM.nanos() - heardNanos < STALLED_NANOS
        ? feed.changesSince(since)
        : CompletableFuture.failedFuture(new Refusal(problem));
  }

  @Override
  public boolean disowns(Position position) {
    ChangeFeed feed = proven;
    return feed != null && feed.disowns(position);
  }

  private void follow() {
    while (!closed) {
      Tasks.runLogged(this::connectAndRead);
    }
    endReading();
  }

  private void endReading() {
    if (reading != null) {
      reading.reader().close();
      reading = null;
    }
  }

  private void connectAndRead() {
    try {
      Thread.sleep(retryMillis);
      BrokerNames dialled = new BrokerNames(cluster, resolvers);
      try (KafkaClients clients = dialled.connect()) {
        dialled.noteBrokers(clients.admin());
        read(clients, dialled);
      }
    } catch (LostChanges e) {
      lose(e.reason());
    } catch (LogTruncationException e) {
      lose(e.partitions() + " lost records that had been read, as in an unclean election");
    } catch (OffsetOutOfRangeException e) {
      lose(
          e.partitions()
              + " no longer has the records that were to be read next. Check its retention, unless it was restored or made again");
    } catch (OutOfMemoryError e) { // The client sets no limit on what a record unpacks to.
      lose("a record does not fit in memory");
    } catch (Throwable e) {
      fail(Refusal.reasonFor(e));
    }
  }

  private void read(KafkaClients clients, BrokerNames dialled) throws Exception {
    Followed current = resume(clients.admin());
    TopicReader reader = current.reader();
    // After a loss, a replay would vouch for positions from the history that was lost.
    boolean replay = reader.canReplay() && abandoned == null;
    KafkaConsumer<byte[], byte[]> consumer = clients.newConsumer();
    current
        .bookmarks()
        .resume(consumer, clients.admin(), TopicFacts.partitions(current.topics()), replay);
    if (reader.canReplay()) {
      current.bookmarks().stepBack(consumer);
    }
    try (var rounds =
        new ProbeRounds(clients.admin(), current.topics(), dialled, reader.newProber(clients))) {
      long connectedNanos = Clock.SYSTEM.nanos();
      while (!closed) {
        rounds.check();
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
        // This comes first, since the records may follow a restore that a paused reader missed.
        long silentNanos = Clock.SYSTEM.nanos() - Math.max(connectedNanos, heardNanos);
        if (silentNanos > RECONNECT_NANOS) {
          throw new Refusal(reader.whyStalled());
        } else if (silentNanos > STALLED_NANOS / 2 && proven != null) {
          problem = reader.whyStalled();
        }
        for (TopicPartition partition : records.partitions()) {
          take(current, partition, records.records(partition));
        }
        note(reader, reader.settle());
      }
    }
  }

  private Followed resume(Admin admin) throws Exception {
    if (reading == null) {
      pipeline.prepare();
      List<TopicFacts> topics = TopicFacts.of(admin, pipeline.topics(), pipeline.ifMissing());
      if (abandoned != null
          && abandoned.bookmarks().areAheadOf(admin, abandoned.partitionsLeftIn(topics))) {
        rewinds++; // Positions that servers hold will be used again, so the feed takes another
        // epoch.
      }
      List<TopicFacts> named = topics.stream().map(topic -> topic.afterRewinds(rewinds)).toList();
      reading =
          new Followed(
              topics, pipeline.newReader(named, lossReason, Clock.SYSTEM), new Bookmarks());
    } else {
      ProbeRounds.checkTopics(admin, reading.topics());
    }
    return reading;
  }

  private static void take(
      Followed reading, TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records)
      throws LostChanges {
    try {
      for (ConsumerRecord<byte[], byte[]> record : reading.bookmarks().pass(partition, records)) {
        reading.reader().take(record);
      }
    } catch (RuntimeException | Error e) { // To go on would skip the rest of these records.
      throw new LostChanges("cannot read " + partition + ": " + Refusal.reasonFor(e));
    }
  }

  private void note(TopicReader reader, long evidenceNanos) {
    if (evidenceNanos <= provenNanos) {
      return;
    }
    if (proven == null || !logged.isEmpty()) {
      LOG.info("Following the changes in {} at {}", pipeline.topics(), cluster);
    }
    provenNanos = evidenceNanos;
    heardNanos = Clock.SYSTEM.nanos();
    proven = reader;
    problem = "no probe has come back lately";
    logged = "";
    retryMillis = 0;
  }

  private void lose(String reason) {
    if (reading != null && !reading.bookmarks().isEmpty()) {
      abandoned = reading;
    }
    endReading();
    lossReason = reason;
    problem = reason;
    proven = null;
    fail(reason);
  }

  private void fail(String reason) {
    problem = reason;
    retryMillis = Math.min(2 * retryMillis + 50, LONGEST_RETRY_MILLIS);
    if (!closed && !reason.equals(logged)) {
      logged = reason;
      LOG.warn(
          "Cannot follow the changes in {} at {}, and will keep trying: {}",
          pipeline.topics(),
          cluster,
          reason);
    }
  }

  /** Does not wait for the thread to close its connections. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
