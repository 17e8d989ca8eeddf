package io.tailblame.sources.kafka;

import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;

/**
 * The topics of a Debezium connector for PostgreSQL, which our probes reach by way of a table.
 *
 * @param watched how each table's rows spell their keys
 * @param slot the connector's replication slot
 * @param capturesPublication whether a table that is published is known to be captured
 */
record DebeziumPipeline(
    String prefix,
    SortedMap<String, KeyPattern> watched,
    ProbeTable probeTable,
    String slot,
    boolean capturesPublication)
    implements Pipeline {
  String transactionTopic() {
    return prefix + ".transaction";
  }

  String tableOf(String topic) {
    return topic.substring(prefix.length() + 1);
  }

  /** Returns the watched tables, and that of the probes. */
  Set<String> tables() {
    Set<String> tables = new TreeSet<>(watched.keySet());
    tables.add(ProbeTable.NAME);
    return tables;
  }

  @Override
  public Set<String> topics() {
    Set<String> topics = new TreeSet<>(Set.of(transactionTopic()));
    tables().forEach(table -> topics.add(prefix + "." + table));
    return topics;
  }

  /** Writes a probe, since Debezium makes a topic only once it has a record for it. */
  @Override
  public void prepare() throws SQLException, Refusal {
    try (Connection connection = probeTable.connect()) {
      probeTable.write(connection, "", 0);
    }
  }

  @Override
  public String ifMissing() {
    return "Check that the connector has provide.transaction.metadata=true and captures %s, and write a row to each watched table"
        .formatted(tables());
  }

  @Override
  public TopicReader newReader(List<TopicFacts> topics, String reason, Clock clock) throws Refusal {
    if (topics.stream()
        .anyMatch(topic -> topic.name().equals(transactionTopic()) && topic.partitionCount() > 1)) {
      throw new Refusal(
          "the topic %s does not keep transactions in order. Make it again with one partition"
              .formatted(transactionTopic()));
    }
    return new DebeziumReader(this, topics, reason, clock);
  }
}
