package io.tailblame.sources.kafka;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Secret;
import io.tailblame.sources.support.UncachedNames;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A feed for any source or loader whose data is in a PostgreSQL database that Debezium copies to
 * Kafka. For one thread at a time.
 *
 * <pre>{@code
 * DebeziumFeed changes =
 *     DebeziumFeed.of(kafka, "shop", "jdbc:postgresql://db.internal/shop", "cache")
 *         .password(() -> password)
 *         .watch("public.products", "id");
 * String migration = changes.sql(); // Run this once.
 * OpenFeed feed = changes.openFeed();
 * }</pre>
 *
 * <p>The connector must capture the watched tables and {@code tailblame.debezium_probe}, write
 * whole events as JSON, and have {@code provide.transaction.metadata=true}. PostgreSQL's JDBC
 * driver must be on the class path.
 */
public final class DebeziumFeed {
  private final KafkaCluster cluster;
  private final String prefix;
  private final String url;
  private final String user;
  private final SortedMap<String, KeyPattern> watched = new TreeMap<>();
  private @Nullable Supplier<String> password;
  private @Nullable String publication;
  private String slot = "debezium";
  private boolean capturesPublication;

  private DebeziumFeed(KafkaCluster cluster, String prefix, String url, String user) {
    this.cluster = cluster;
    this.prefix = prefix;
    this.url = url;
    this.user = user;
  }

  /**
   * Starts with no table watched.
   *
   * @param topicPrefix the connector's {@code topic.prefix}
   * @param url the JDBC URL of the primary that the connector reads
   * @param user who writes the probes
   */
  public static DebeziumFeed of(KafkaCluster cluster, String topicPrefix, String url, String user) {
    return new DebeziumFeed(cluster, KafkaFeed.checkTopic(topicPrefix), checkUrl(url), user);
  }

  static String checkUrl(String url) {
    if (!url.startsWith("jdbc:postgresql://") || url.matches("[^?]*@.*")) {
      throw new IllegalArgumentException(
          "write jdbc:postgresql://HOST/DATABASE. For another database, use a change table");
    }
    return url;
  }

  /** Sets a password that is asked for at each login, such as {@link Secret#inFile}. */
  public DebeziumFeed password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /**
   * Names the connector's publication. Without this, each publication that has the table of probes
   * must have the watched tables too.
   */
  public DebeziumFeed publication(String name) {
    publication = name;
    return this;
  }

  /** Gives the connector's {@code slot.name}, if that is not {@code debezium}. */
  public DebeziumFeed slot(String name) {
    slot = name;
    return this;
  }

  /**
   * Gives your word that the connector captures every table of its publication, as it does with
   * {@code publication.autocreate.mode=filtered} or with no list of tables. Without this, each
   * restart of the connector drops the entries, and the feed starts only once each watched table
   * has been written.
   */
  public DebeziumFeed capturesPublication() {
    capturesPublication = true;
    return this;
  }

  /**
   * Follows a table.
   *
   * @param table its name as the topic has it. The default schema is {@code public}.
   * @param key the column that holds a row's key; or the key with {@code $} before each column,
   *     such as {@code $sku:$locale}, or <code>{$sku}*</code> for a group; or {@code *}
   */
  public DebeziumFeed watch(String table, String key) {
    String name = table.contains(".") ? table : "public." + table;
    if (!name.matches("\\w+\\.\\w+") || name.equals(ProbeTable.NAME)) {
      throw new IllegalArgumentException(
          "name a table of yours as schema.table, in letters, digits or _");
    }
    KeyPattern pattern = KeyPattern.parse(key.matches("\\w+") ? "$" + key : key, "$sku:$locale");
    if (pattern.fields().stream().anyMatch(field -> field.size() > 1)) {
      throw new IllegalArgumentException("a column has no fields, so put no name after a dot");
    }
    if (watched.putIfAbsent(name, pattern) != null) {
      throw new IllegalArgumentException(
          "watch a table once. To reach several keys, name their group");
    }
    return this;
  }

  /**
   * Returns the SQL that makes the table of probes, and lets the user write it. It may be run
   * again.
   */
  public String sql() {
    return ProbeTable.sql(user);
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String dataset() {
    return List.of("kafka-debezium/1", cluster, prefix, url, watched).toString();
  }

  /** Returns a feed that connects in the background, and again whenever it must. */
  public OpenFeed openFeed() {
    return TopicFollower.start(cluster, pipeline());
  }

  DebeziumPipeline pipeline() {
    if (watched.isEmpty()) {
      throw new IllegalStateException("watch a table");
    }
    SortedMap<String, KeyPattern> tables = new TreeMap<>(watched);
    return new DebeziumPipeline(
        prefix,
        tables,
        new ProbeTable(url, user, password, tables, publication, UncachedNames.SYSTEM),
        slot,
        capturesPublication);
  }
}
