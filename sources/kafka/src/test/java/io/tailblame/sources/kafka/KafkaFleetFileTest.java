package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.server.EmbeddedServer;
import io.tailblame.server.config.Fleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaFleetFileTest {
  private static final String FLEET =
      """
      cache: 16MB
      backends:
        - name: prices
          type: http
          source: {url: "http://127.0.0.1:1/{key}"}
          feed: {type: kafka, brokers: "127.0.0.1:1, 127.0.0.1:2", %s}
      """;
  private static final String DEBEZIUM =
      "proof: debezium, topic_prefix: shop, watch: {products: id}, sasl: {mechanism: PLAIN, user: u, password: '${UNSET}'},"
          + " database: {url: 'jdbc:postgresql://127.0.0.1:1/shop', user: cache, password: '${UNSET}'}";

  @TempDir private Path folder;

  private Path file(String feed) throws IOException {
    return Files.writeString(folder.resolve("fleet.yaml"), FLEET.formatted(feed));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          topics: {t: $key}                                        | 'outbox' if a publisher
          proof: none, topics: {t: $key}                           | or 'debezium'
          proof: service                                           | give each topic and its key
          proof: service, topics: {t: sku}                         | write $ before each field
          proof: service, topics: {a/b: $key}                      | a topic's name
          proof: service, topics: {t: $key}, probes: p             | probes
          proof: service, topics: {t: $key}, value_versions: {u: $header.v} | under topics too
          proof: service, topics: {t: $key}, value_versions: {t: v$header.v} | write one field
          proof: service, topics: {t: $key}, time_to_live: 1s      | 5s or more
          proof: outbox, topics: {t: $key}                         | probes: missing
          proof: outbox, topics: {t: $key}, probes: t              | a topic of their own
          proof: service, sasl: {mechanism: GSSAPI, user: u, password: p} | SCRAM-SHA-512
          proof: service, encrypt: false, tls: {trust: ca.pem}     | remove either
          proof: debezium, topic_prefix: s, database: {url: 'jdbc:mysql://127.0.0.1/s', user: u} | use a change table
          """)
  void aMistakeIsNamedWhenTheFileIsRead(String feed, String words) {
    assertThatThrownBy(() -> EmbeddedServer.builder(file(feed), "a").open().close())
        .hasMessageContaining("fleet.yaml:")
        .hasMessageContaining(words);
  }

  @Test
  void theSqlForDebeziumIsPrintedWithNoSecretAtHand() throws Exception {
    assertThat(Fleet.read(file(DEBEZIUM)).backends().get("prices").setupSql())
        .contains("UPDATE ON tailblame.debezium_probe TO \"cache\"");
  }
}
