package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NamedLogs;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an {@link EventPipeline} as a feed that has a log for each partition, and a {@link
 * ProbeLog}.
 */
final class ProbedTopics implements TopicReader {
  private static final Logger LOG = LoggerFactory.getLogger(ProbedTopics.class);
  private static final long WARN_EVERY_NANOS = SECONDS.toNanos(10);
  private static final int TRIM_EVERY_RECORDS = 4096;

  private final EventPipeline pipeline;
  private final List<TopicFacts> topics;
  private final DatabaseHistory history;
  private final String reason;
  private final Clock clock;
  private final Probes probes;
  private final Map<TopicPartition, PartitionChanges> logs = new LinkedHashMap<>();
  private final TopicPartition firstPartition;
  private final ProbeLog probeLog;
  private final NamedLogs feed;
  private final Tally unpublishedRoom = new Tally(new Allowance());
  private final Set<String> unhinted = new HashSet<>();

  /** Counts the records that have named every key. */
  private final AtomicLong undoings = new AtomicLong();

  private long taken;
  private long refusedEchoNanos = Probes.NEVER;
  private long warnedNanos = Probes.NEVER;

  ProbedTopics(
      EventPipeline pipeline,
      List<TopicFacts> topics,
      DatabaseHistory history,
      String reason,
      Clock clock) {
    this.history = history;
    this.pipeline = pipeline;
    this.topics = topics;
    this.reason = reason;
    this.clock = clock;
    probes = new Probes(Probes.newName(), clock);
    int count = TopicFacts.partitions(topics).size();
    Map<String, ChangeFeed> byName = new HashMap<>();
    for (TopicFacts topic : topics) {
      EventFormat format = requireNonNull(pipeline.formats().get(topic.name()));
      if (format.hasValues()) {
        unhinted.add(topic.name());
      }
      for (TopicPartition partition : topic.partitions()) {
        PartitionChanges log =
            new PartitionChanges(topic, format, history, count, unpublishedRoom, reason, clock);
        logs.put(partition, log);
        byName.put(partition.toString(), log.feed());
      }
    }
    firstPartition = logs.keySet().iterator().next();
    Duration timeToLive = pipeline.timeToLive();
    probeLog =
        new ProbeLog(
            history.epoch(), timeToLive == null ? null : new Sweep(timeToLive), reason, clock);
    byName.put(ProbeLog.NAME, probeLog.feed());
    feed = new NamedLogs(() -> byName);
  }

  String name() {
    return probes.reader();
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    long undoingsBefore = undoings.get();
    return ChangeFeed.askThen(
        feed,
        since,
        changes -> {
          if (since != null && since.epoch() != changes.to().epoch() && !reason.isEmpty()) {
            return Changes.startAt(changes.to(), reason);
          }
          // One partition's answer can wait for a reader that is ahead, while the others' are made.
          return undoings.get() == undoingsBefore ? changes : changes.withValues(List.of());
        });
  }

  @Override
  public boolean disowns(Position position) {
    return probeLog.disowns(position);
  }

  @Override
  public Prober newProber(KafkaClients clients) throws Exception {
    if (!pipeline.consumersSkipProbes() && settle() == Probes.NEVER) {
      OtherConsumers.requireNoneNewToProbes(clients, topics);
    }
    String probeTopic = pipeline.probeTopic();
    if (probeTopic == null) {
      return prober(clients.newProducer(), logs.keySet());
    }
    var unused = TopicFacts.of(clients.admin(), Set.of(probeTopic)); // A producer might create it.
    return prober(clients.newProducer(), Set.of(new TopicPartition(probeTopic, 0)));
  }

  private Prober prober(Producer<byte[], byte[]> producer, Set<TopicPartition> targets) {
    ProbeSender sender = new ProbeSender(producer);
    return history.guard(
        nanos -> sender.send(targets, name(), Map.of(Probes.HEADER, Long.toString(nanos))));
  }

  @Override
  public boolean canReplay() {
    return true;
  }

  @Override
  public void take(ConsumerRecord<byte[], byte[]> record) {
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    PartitionChanges log = requireNonNull(logs.get(partition));
    log.moveTo(record);
    if (++taken % TRIM_EVERY_RECORDS == 0) {
      logs.values().forEach(PartitionChanges::trim); // With no probes, nothing else would.
    }
    try {
      if (Probes.isProbe(record)) {
        log.takeProbe(outboxOf(record), pipeline.outboxes().size(), provenBy(record));
        if (partition.equals(firstPartition)) {
          probeLog.take(record, probes.sentNanos(record));
        }
      } else {
        takeEvent(log, record);
      }
    } catch (LostChanges e) {
      String why = e.at(record).reason();
      log.reset(why);
      if (clock.nanos() - warnedNanos > WARN_EVERY_NANOS) {
        warnedNanos = clock.nanos();
        LOG.warn("Reset a feed: {}", why);
      }
    }
  }

  private void takeEvent(PartitionChanges log, ConsumerRecord<byte[], byte[]> record)
      throws LostChanges {
    if (log.takeEvent(record).equals(Wildcards.EVERYTHING)) {
      // It may tell of undone writes, whose values could follow it from other partitions.
      history.excludeWritesSoFar();
      logs.values().stream().filter(other -> other != log).forEach(PartitionChanges::forgetValues);
      undoings.incrementAndGet();
    }
    if (unhinted.contains(record.topic()) && record.value() != null) {
      hintAtHeader(record);
    }
    if (!log.makeRoom()) {
      logs.values().forEach(PartitionChanges::publishAnyChanges);
    }
  }

  /** Looks only at a topic's first record that has a value. */
  private void hintAtHeader(ConsumerRecord<byte[], byte[]> record) {
    unhinted.remove(record.topic());
    if (pipeline.databases().isEmpty()
        || EventFormat.header(record, DatabaseHistory.HEADER) == null) {
      LOG.warn(
          "A record of {} only names its key. To carry its value, it needs the header {}, and the feed needs a database",
          record.topic(),
          DatabaseHistory.HEADER);
    }
  }

  private long provenBy(ConsumerRecord<byte[], byte[]> probe) {
    long sentNanos = probes.sentNanos(probe);
    if (pipeline.probeTopic() == null || history.accepts(probe)) {
      return sentNanos;
    }
    refusedEchoNanos = Math.max(refusedEchoNanos, sentNanos);
    return Probes.NEVER;
  }

  private String outboxOf(ConsumerRecord<byte[], byte[]> probe) throws LostChanges {
    byte[] header = EventFormat.header(probe, Probes.OUTBOX_HEADER);
    String outbox = header == null ? "" : new String(header, UTF_8);
    if (probes.sentNanos(probe) != Probes.NEVER && !pipeline.outboxes().contains(outbox)) {
      throw new LostChanges(
          "it is a probe from an outbox that the feed does not list. Give each outbox a name, and list them all in outboxes");
    }
    return outbox;
  }

  @Override
  public long settle() {
    long provenNanos = Long.MAX_VALUE;
    for (PartitionChanges log : logs.values()) {
      provenNanos = Math.min(provenNanos, log.provenNanos());
    }
    return provenNanos;
  }

  @Override
  public String whyStalled() {
    if (refusedEchoNanos > settle()) {
      return "an outbox's publisher does not show that it reads the database's primary. Have it pass its connection to OutboxEcho.after, or send the header tailblame-database. After a failover, have it connect again";
    }
    TopicPartition last =
        Collections.min(
                logs.entrySet(), Comparator.comparingLong(log -> log.getValue().provenNanos()))
            .getKey();
    return "no probe is coming back on %s. Check %sthat the partition has a leader and its replicas, and that no transaction is open on it"
        .formatted(
            last,
            pipeline.probeTopic() == null
                ? ""
                : "that each outbox's publisher is running and echoes the probes of "
                    + pipeline.probeTopic()
                    + ", ");
  }

  @Override
  public void close() {
    unpublishedRoom.clear();
    probeLog.close();
  }
}
