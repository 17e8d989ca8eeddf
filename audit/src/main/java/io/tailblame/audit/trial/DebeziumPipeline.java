package io.tailblame.audit.trial;

import io.tailblame.audit.Child;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Postgres;
import io.tailblame.audit.Release;
import io.tailblame.audit.SqlServer;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Debezium under Kafka Connect, with the settings that docs/kafka.md asks for. */
final class DebeziumPipeline implements Piece {
  private static final String WORKER =
      """
      bootstrap.servers=%s
      listeners=http://127.0.0.1:%d
      key.converter=org.apache.kafka.connect.json.JsonConverter
      value.converter=org.apache.kafka.connect.json.JsonConverter
      offset.storage.file.filename=offsets
      offset.flush.interval.ms=3000
      plugin.discovery=service_load
      producer.request.timeout.ms=1000
      producer.metadata.max.age.ms=500
      """;
  private static final String CONNECTOR =
      """
      name=shop
      connector.class=io.debezium.connector.postgresql.PostgresConnector
      database.hostname=%s
      database.port=%d
      database.user=%s
      database.dbname=postgres
      plugin.name=pgoutput
      snapshot.mode=no_data
      topic.prefix=shop
      provide.transaction.metadata=true
      poll.interval.ms=50
      retriable.restart.connector.wait.ms=1000
      slot.retry.delay.ms=1000
      """;

  private final Stage stage;
  private final SqlPair database;
  private final Brokers brokers;
  private final Child connect;

  DebeziumPipeline(Stage stage, SqlPair database, Brokers brokers) throws Exception {
    this.stage = stage;
    this.database = database;
    this.brokers = brokers;
    brokers.createTopic("shop.public.items", Brokers.PARTITIONS);
    brokers.createTopic("shop.transaction", 1);
    brokers.createTopic("shop.tailblame.debezium_probe", 1);
    int port = FreePorts.next();
    connect =
        stage.javaProgram(
            TrialFleet.PUBLISHER,
            port,
            Release.AUDIT_CLASS_PATH,
            "org.apache.kafka.connect.cli.ConnectStandalone worker connector");
    Files.writeString(
        connect.directory.resolve("worker"), WORKER.formatted(brokers.addresses(), port));
    Files.writeString(
        connect.directory.resolve("connector"),
        CONNECTOR.formatted(Circuit.HOST, database.circuit.port, Postgres.ADMINISTRATOR));
    database.afterRewind.add(() -> startAfresh(() -> {}, 0));
    brokers.afterRestore.add(() -> stage.striker.end(connect, "KILL", Effect.NONE, 0));
  }

  @Override
  public String setting() {
    return brokers.feed(
        "proof: debezium, topic_prefix: shop, watch: {items: id}, database: {"
            + database.login()
            + "}");
  }

  @Override
  public void prepare() throws IOException {
    connect.restart();
  }

  @Override
  public List<Task> faults() {
    SqlServer primary = database.primary;
    Task dropSlot =
        () ->
            primary.child.await(
                () ->
                    primary.run(
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"));
    List<Task> faults = new ArrayList<>(brokers.faultsOf(connect, database));
    faults.add(() -> startAfresh(dropSlot, PageJudge.STALE_MS));
    return faults;
  }

  /** It never sends the writes from before it has a new slot. */
  private void startAfresh(Task loseSlot, double millis) throws Exception {
    Task forget =
        () -> {
          connect.end("KILL");
          loseSlot.run();
          Files.deleteIfExists(connect.directory.resolve("offsets"));
        };
    stage.striker.hold(
        connect.name, "lost its slot", Effect.NONE, millis, forget, connect::restart);
  }
}
