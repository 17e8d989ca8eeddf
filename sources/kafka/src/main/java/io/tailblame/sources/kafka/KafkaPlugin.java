package io.tailblame.sources.kafka;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.StandInRule;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code feed} of {@code type: kafka}. */
public final class KafkaPlugin implements FeedPlugin {
  private static final String DEBEZIUM = "debezium";
  private static final String EXAMPLE_URL = "jdbc:postgresql://db/shop";
  private static final String CHOICES =
      "reaching the end of a topic does not show that every write is in it, so say how writes get there. Write 'service' if the service commits, waits for Kafka to take the record, and only then acknowledges the write; 'outbox' if a publisher sends the records later, and can echo probes; or 'debezium'. If nobody waits for the records, nothing can prove that entries are fresh: use a change table, or max_staleness with no feed";

  @Override
  public String name() {
    return "kafka";
  }

  @Override
  public ConfiguredFeed configure(Setting feed) {
    return read(feed, null);
  }

  @Override
  public ConfiguredFeed configure(Setting feed, String sourceType, Setting source) {
    return read(feed, Set.of("postgres", "mysql").contains(sourceType) ? source : null);
  }

  private static ConfiguredFeed read(Setting feed, @Nullable Setting sqlSource) {
    KafkaCluster cluster = cluster(feed);
    return switch (proof(feed)) {
      case "service" -> events(KafkaFeed.ofService(cluster), feed, sqlSource);
      case "outbox" -> events(outbox(cluster, feed), feed, sqlSource);
      case DEBEZIUM -> {
        DebeziumFeed changes = debezium(cluster, feed);
        feed.get("database")
            .find("password")
            .ifPresent(password -> changes.password(password.secret()));
        yield configured(changes.dataset(), changes::openFeed).withStandIns(StandInRule.ALWAYS);
      }
      default -> throw feed.get("proof").error(CHOICES);
    };
  }

  private static String proof(Setting feed) {
    return feed.get("proof").or("none").text().strip().toLowerCase(Locale.ROOT);
  }

  @Override
  public String setupSql(Setting feed) {
    if (!proof(feed).equals(DEBEZIUM)) {
      return "";
    }
    // Whoever makes the table need not have the secrets.
    Stream.of("brokers", "encrypt").forEach(feed::get);
    Stream.of("tls", "sasl").map(feed::get).forEach(Setting::entries);
    var unused = feed.get("database").get("password");
    return debezium(KafkaCluster.at("kafka:9092"), feed).sql();
  }

  private static DebeziumFeed debezium(KafkaCluster cluster, Setting feed) {
    Setting database = feed.get("database");
    DebeziumFeed changes =
        DebeziumFeed.of(
            cluster,
            feed.get("topic_prefix").parse(KafkaFeed::checkTopic),
            database.get("url").parseSecret(DebeziumFeed::checkUrl, EXAMPLE_URL),
            database.get("user").text());
    Map<String, ? extends Setting> tables = feed.get("watch").entries();
    if (tables.isEmpty()) {
      throw feed.get("watch").error("give each table and its key, such as {products: id}");
    }
    tables.forEach((table, key) -> key.parse(text -> changes.watch(table, text)));
    feed.find("publication").ifPresent(name -> changes.publication(name.text()));
    feed.find("slot").ifPresent(name -> changes.slot(name.text()));
    if (feed.get("captures_publication").or("false").flag()) {
      changes.capturesPublication();
    }
    return changes;
  }

  private static ConfiguredFeed configured(String dataset, Supplier<OpenFeed> opener) {
    return new ConfiguredFeed(
        dataset, /* needsRelay= */ false, context -> context.own(opener.get()));
  }

  private static KafkaCluster cluster(Setting feed) {
    KafkaCluster plain = feed.get("brokers").parseSecret(KafkaCluster::at, "kafka:9092");
    Setting tls = feed.get("tls");
    Setting sasl = feed.get("sasl");
    Setting encrypt = feed.get("encrypt");
    boolean encrypted = encrypt.or(String.valueOf(tls.present() || sasl.present())).flag();
    if (tls.present() && !encrypted) {
      throw encrypt.error("remove either this or tls");
    }
    KafkaCluster cluster = encrypted ? plain.withTls(ClientTls.from(tls)) : plain;
    if (!sasl.present()) {
      return cluster;
    }
    String user = sasl.get("user").text();
    Supplier<String> password = sasl.get("password").secret();
    return sasl.get("mechanism").parse(mechanism -> cluster.withSasl(mechanism, user, password));
  }

  private static KafkaFeed outbox(KafkaCluster cluster, Setting feed) {
    String[] outboxes =
        feed.get("outboxes").list().stream().map(Setting::text).toArray(String[]::new);
    return feed.get("probes").parse(topic -> KafkaFeed.ofOutbox(cluster, topic, outboxes));
  }

  private static ConfiguredFeed events(
      KafkaFeed events, Setting feed, @Nullable Setting sqlSource) {
    Map<String, ? extends Setting> topics = feed.get("topics").entries();
    if (topics.isEmpty()) {
      throw feed.get("topics").error("give each topic and its key, such as {price-events: $key}");
    }
    Map<String, Setting> versions = new HashMap<>(feed.get("value_versions").entries());
    topics.forEach(
        (topic, key) -> {
          EventFormat plain = key.parse(EventFormat::parse);
          Setting version = versions.remove(topic);
          EventFormat format = version == null ? plain : version.parse(plain::carrying);
          key.parse(text -> events.add(topic, format));
        });
    if (!versions.isEmpty()) {
      throw versions.values().iterator().next().error("list this topic under topics too");
    }
    feed.find("time_to_live")
        .ifPresent(
            time -> {
              Duration length = Duration.ofNanos(time.durationNanos());
              time.parse(text -> events.timeToLive(length));
            });
    addDatabases(events, feed, sqlSource);
    if (feed.get("consumers_skip_probes").or("false").flag()) {
      events.consumersSkipProbes();
    }
    return configured(events.dataset(), events::openFeed);
  }

  private static void addDatabases(KafkaFeed events, Setting feed, @Nullable Setting sqlSource) {
    List<Setting> named = new ArrayList<>(feed.get("databases").list());
    feed.find("database").ifPresent(named::add);
    for (Setting database : named) {
      addDatabase(
          events,
          database,
          database.get("tables").list().stream().map(Setting::text).toArray(String[]::new));
    }
    if (feed.get("restores_announced").or("false").flag()) {
      events.restoresAnnounced();
    } else if (named.isEmpty() && sqlSource != null) {
      String url = sqlSource.get("url").text();
      Stream<String> table =
          sqlSource.find("table").flatMap(name -> catalogName(url, name.text())).stream();
      addDatabase(events, sqlSource, table.toArray(String[]::new));
    }
  }

  /** Returns the name of a source's table for a survey, unless the catalog's may differ. */
  static Optional<String> catalogName(String url, String table) {
    String plain =
        url.startsWith("jdbc:postgresql:")
            ? "[a-z0-9_]+"
            : "((\\w+|`[\\w-]+`)\\.)?(\\w+|`[\\w-]+`)";
    return table.matches(plain) ? Optional.of(table.replace("`", "")) : Optional.empty();
  }

  private static void addDatabase(KafkaFeed events, Setting login, String... tables) {
    String user = login.find("user").map(Setting::text).orElse(null);
    Supplier<String> password = login.find("password").map(Setting::secret).orElse(null);
    login.get("url").parseSecret(url -> events.database(url, user, password, tables), EXAMPLE_URL);
  }
}
