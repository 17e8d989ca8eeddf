package io.tailblame.sources.kafka;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenFeed;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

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
    KafkaCluster cluster = cluster(feed);
    return switch (proof(feed)) {
      case "service" -> events(KafkaFeed.ofService(cluster), feed);
      case "outbox" -> events(outbox(cluster, feed), feed);
      case DEBEZIUM -> {
        DebeziumFeed changes = debezium(cluster, feed);
        feed.get("database")
            .find("password")
            .ifPresent(password -> changes.password(password.secret()));
        yield configured(changes.dataset(), changes::openFeed);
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

  private static ConfiguredFeed events(KafkaFeed events, Setting feed) {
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
    feed.find("database").ifPresent(database -> addDatabase(events, database));
    feed.get("databases").list().forEach(database -> addDatabase(events, database));
    if (feed.get("restores_announced").or("false").flag()) {
      events.restoresAnnounced();
    }
    return configured(events.dataset(), events::openFeed);
  }

  private static void addDatabase(KafkaFeed events, Setting database) {
    String user = database.get("user").text();
    Supplier<String> password = database.find("password").map(Setting::secret).orElse(null);
    String[] tables =
        database.get("tables").list().stream().map(Setting::text).toArray(String[]::new);
    database
        .get("url")
        .parseSecret(url -> events.database(url, user, password, tables), EXAMPLE_URL);
  }
}
