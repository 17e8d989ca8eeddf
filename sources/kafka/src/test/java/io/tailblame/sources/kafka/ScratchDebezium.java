package io.tailblame.sources.kafka;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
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
}
