package io.tailblame.sources.kafka;

import static java.util.Objects.requireNonNull;

import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.Password;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a Kafka cluster and log in. Immutable.
 *
 * <pre>{@code
 * KafkaCluster kafka =
 *     KafkaCluster.at("kafka-1.internal:9093", "kafka-2.internal:9093")
 *         .withTls(ClientTls.JVM)
 *         .withSasl("SCRAM-SHA-512", "cache", Secret.inFile(path));
 * }</pre>
 */
public final class KafkaCluster {
  private static final String SCRAM = "org.apache.kafka.common.security.scram.ScramLoginModule";
  private static final Map<String, String> LOGIN_MODULES =
      Map.of(
          "PLAIN", "org.apache.kafka.common.security.plain.PlainLoginModule",
          "SCRAM-SHA-256", SCRAM,
          "SCRAM-SHA-512", SCRAM);

  private record Sasl(String mechanism, String user) {}

  private final List<String> brokers;
  private final @Nullable ClientTls tls;
  private final @Nullable Sasl sasl;
  private final Password password;

  private KafkaCluster(
      List<String> brokers, @Nullable ClientTls tls, @Nullable Sasl sasl, Password password) {
    this.brokers = brokers;
    this.tls = tls;
    this.sasl = sasl;
    this.password = password;
  }

  /** Takes some of the brokers, each as {@code host:port}. A text may list several, with commas. */
  public static KafkaCluster at(String... brokers) {
    List<String> each = List.of(String.join(",", brokers).strip().split("\\s*,\\s*", -1));
    if (!each.stream().allMatch(KafkaCluster::isAddress)) {
      throw new IllegalArgumentException("write each broker as host:port, such as kafka:9092");
    }
    return new KafkaCluster(each, null, null, new Password("Kafka", null));
  }

  private static boolean isAddress(String broker) {
    return broker.matches("([\\w.-]+|\\[[\\p{XDigit}:.]+]):\\d+")
        && Authority.of(URI.create("//" + broker), 0) != null;
  }

  /** Returns the same cluster, reached over TLS. */
  public KafkaCluster withTls(ClientTls tls) {
    return new KafkaCluster(brokers, tls, sasl, password);
  }

  /**
   * Returns the same cluster with a login.
   *
   * @param mechanism {@code PLAIN}, {@code SCRAM-SHA-256} or {@code SCRAM-SHA-512}
   * @param password is asked again whenever a broker refuses a login, so it may rotate
   */
  public KafkaCluster withSasl(String mechanism, String user, Supplier<String> password) {
    String name = mechanism.toUpperCase(Locale.ROOT);
    if (!LOGIN_MODULES.containsKey(name)) {
      throw new IllegalArgumentException("write PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512");
    }
    return new KafkaCluster(
        brokers, tls, new Sasl(name, user), new Password("Kafka at " + this, password));
  }

  /** Returns clients whose login a broker has taken. */
  KafkaClients connect() throws Exception {
    return password.use(
        secret -> KafkaClients.open(settings(secret)),
        failure -> failure.getCause() instanceof SaslAuthenticationException);
  }

  List<String> hosts() {
    return brokers.stream().map(KafkaCluster::hostOf).toList();
  }

  /** Returns the same cluster, with each listed host spelt another way. */
  KafkaCluster respelt(UnaryOperator<String> spelling) {
    List<String> respelt =
        brokers.stream()
            .map(
                broker ->
                    spelling.apply(hostOf(broker)) + broker.substring(broker.lastIndexOf(':')))
            .toList();
    return new KafkaCluster(respelt, tls, sasl, password);
  }

  private static String hostOf(String broker) {
    return broker.substring(0, broker.lastIndexOf(':'));
  }

  private Map<String, Object> settings(@Nullable String secret) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", brokers);
    settings.put(
        "security.protocol", (sasl == null ? "" : "SASL_") + (tls == null ? "PLAINTEXT" : "SSL"));
    if (tls != null) {
      settings.put("ssl.engine.factory.class", TlsEngines.class);
      settings.put(TlsEngines.SETTING, tls);
    }
    if (sasl != null) {
      settings.put("sasl.mechanism", sasl.mechanism());
      settings.put(
          "sasl.jaas.config",
          "%s required username=%s password=%s;"
              .formatted(
                  LOGIN_MODULES.get(sasl.mechanism()),
                  quoted(sasl.user()),
                  quoted(requireNonNull(secret))));
    }
    return settings;
  }

  private static String quoted(String text) {
    return '"'
        + text.replaceAll("[\\\\\"]", "\\\\$0").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }

  /** Lists the brokers. */
  @Override
  public String toString() {
    return String.join(",", new TreeSet<>(brokers));
  }
}
