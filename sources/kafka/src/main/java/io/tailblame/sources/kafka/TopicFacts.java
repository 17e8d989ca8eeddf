package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * What the cluster says of a topic.
 *
 * @param id differs once the topic has been deleted and made again
 * @param keepsRecordsNanos how long compaction leaves every record alone
 * @param keepsKeysNanos how long compaction leaves some record of each key
 */
record TopicFacts(
    String name, Uuid id, int partitionCount, long keepsRecordsNanos, long keepsKeysNanos) {
  /** Asks the cluster, and refuses a topic that may lose records unseen. */
  static List<TopicFacts> of(Admin admin, Set<String> topics) throws Exception {
    return of(admin, topics, "Create it");
  }

  static List<TopicFacts> of(Admin admin, Set<String> topics, String ifMissing) throws Exception {
    var descriptions = admin.describeTopics(topics).topicNameValues();
    var configs =
        admin.describeConfigs(topics.stream().map(TopicFacts::resource).toList()).values();
    List<TopicFacts> facts = new ArrayList<>();
    for (String topic : new TreeSet<>(topics)) {
      try {
        facts.add(
            of(
                requireNonNull(descriptions.get(topic)).get(),
                requireNonNull(configs.get(resource(topic))).get()));
      } catch (ExecutionException e) {
        throw e.getCause() instanceof UnknownTopicOrPartitionException
            ? new Refusal("the topic " + topic + " does not exist. " + ifMissing)
            : e;
      }
    }
    return facts;
  }

  private static TopicFacts of(TopicDescription topic, Config config) throws Refusal {
    if (setting(config, "unclean.leader.election.enable").equals("true")) {
      throw new Refusal(
          "the topic %s may lose acknowledged records. Set its unclean.leader.election.enable to false"
              .formatted(topic.name()));
    }
    long recordsNanos =
        setting(config, "cleanup.policy").contains("compact")
            ? nanos(config, "min.compaction.lag.ms")
            : Long.MAX_VALUE;
    long keysNanos = Math.max(recordsNanos, nanos(config, "delete.retention.ms"));
    return new TopicFacts(
        topic.name(), topic.topicId(), topic.partitions().size(), recordsNanos, keysNanos);
  }

  private static long nanos(Config config, String name) {
    return MILLISECONDS.toNanos(Long.parseLong(setting(config, name)));
  }

  /** A hosted cluster may hide a setting that its users cannot change. */
  private static String setting(Config config, String name) {
    return Optional.ofNullable(config.get(name)).map(ConfigEntry::value).orElse("0");
  }

  private static ConfigResource resource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  static List<TopicPartition> partitions(List<TopicFacts> topics) {
    return topics.stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  List<TopicPartition> partitions() {
    return IntStream.range(0, partitionCount)
        .mapToObj(number -> new TopicPartition(name, number))
        .toList();
  }

  /** Returns it with another id for each time that a reader has seen the cluster go back. */
  TopicFacts afterRewinds(int rewinds) {
    Uuid other = new Uuid(id.getMostSignificantBits() + rewinds, id.getLeastSignificantBits());
    return new TopicFacts(name, other, partitionCount, keepsRecordsNanos, keepsKeysNanos);
  }

  boolean hasHadRecords(Admin admin) throws ExecutionException, InterruptedException {
    return admin
        .listOffsets(Bookmarks.each(partitions(), OffsetSpec.latest()))
        .all()
        .get()
        .values()
        .stream()
        .anyMatch(end -> end.offset() > 0);
  }

  /** Checks that a later look shows the same topic. Fewer partitions are a broker's old news. */
  void checkAgainst(TopicFacts later) throws LostChanges {
    if (!id.equals(later.id)) {
      throw new LostChanges("the topic " + name + " was deleted and made again");
    }
    if (later.partitionCount > partitionCount) {
      throw new LostChanges("the topic " + name + " has new partitions");
    }
    if (later.keepsRecordsNanos < keepsRecordsNanos || later.keepsKeysNanos < keepsKeysNanos) {
      throw new LostChanges("the topic " + name + " is now compacted sooner");
    }
  }
}
