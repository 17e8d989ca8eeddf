package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.connect.cli.ConnectStandalone;

/** Debezium under Kafka Connect, in a process of its own, with the manual's settings. */
final class ScratchDebezium {
  private static final String WORKER =
      """
      bootstrap.servers=%s
      listeners=http://127.0.0.1:%d
      key.converter=org.apache.kafka.connect.json.JsonConverter
      value.converter=org.apache.kafka.connect.json.JsonConverter
      offset.storage.file.filename=offsets
      offset.flush.interval.ms=3000
      plugin.discovery=service_load
      """;
  private static final String CONNECTOR =
      """
      name=shop
      connector.class=io.debezium.connector.postgresql.PostgresConnector
      database.hostname=127.0.0.1
      database.port=%d
      database.user=postgres
      database.dbname=postgres
      plugin.name=pgoutput
      snapshot.mode=no_data
      topic.prefix=shop
      table.exclude.list=public.uncaptured
      provide.transaction.metadata=true
      poll.interval.ms=50
      """;

  private ScratchDebezium() {}

  static Child start(ScratchKafka kafka, ScratchPostgres database) throws IOException {
    Child connect = new Child();
    Files.writeString(
        connect.directory().resolve("worker"), WORKER.formatted(kafka.address(), connect.port()));
    Files.writeString(
        connect.directory().resolve("connector"), CONNECTOR.formatted(database.port()));
    connect.start(ScratchKafka.java(ConnectStandalone.class, "worker", "connector"));
    eventually()
        .atMost(Duration.ofMinutes(1))
        .until(() -> database.sql("SELECT state FROM pg_stat_replication").equals("streaming"));
    return connect;
  }

  /** Restarts the connector with these lines added to its usual settings. */
  static void reconfigure(Child connect, ScratchPostgres database, String lines)
      throws IOException, InterruptedException {
    String sender = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'";
    String before = database.sql(sender);
    Properties settings = new Properties();
    settings.load(new StringReader(CONNECTOR.formatted(database.port()) + lines));
    HttpRequest put =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + connect.port() + "/connectors/shop/config"))
            .header("Content-Type", "application/json")
            .PUT(
                HttpRequest.BodyPublishers.ofString(
                    new ObjectMapper().writeValueAsString(settings)))
            .build();
    assertThat(
            HttpClient.newHttpClient()
                .send(put, HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(200);
    eventually()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !List.of("", before).contains(database.sql(sender)));
  }
}
