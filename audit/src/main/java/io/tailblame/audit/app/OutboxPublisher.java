package io.tailblame.audit.app;

import io.tailblame.audit.Postgres;
import io.tailblame.audit.Producers;
import io.tailblame.audit.Threads;
import io.tailblame.sources.kafka.KafkaCluster;
import io.tailblame.sources.kafka.OutboxEcho;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Publishes an outbox as docs/kafka.md says. It takes a port that shows it is up, the brokers and a
 * JDBC URL.
 */
public final class OutboxPublisher {
  private static final int PERIOD_MS = 100;

  private OutboxPublisher() {}

  public static void main(String[] args) throws IOException {
    Producer<String, String> producer = Producers.to(args[1]);
    try (OutboxEcho echo = OutboxEcho.of(KafkaCluster.at(args[1].split(",")), "probes", "events");
        var up =
            new ServerSocket(Integer.parseInt(args[0]), 1024, InetAddress.getLoopbackAddress())) {
      while (up.isBound()) {
        try (Connection database =
            DriverManager.getConnection(args[2], Postgres.ADMINISTRATOR, "")) {
          database.setAutoCommit(false);
          while (true) {
            echo.after(database, () -> publish(database, producer));
            Threads.sleep(PERIOD_MS);
          }
        } catch (Exception e) {
          System.err.println(e);
          Threads.sleep(PERIOD_MS);
        }
      }
    }
  }

  private static void publish(Connection database, Producer<String, String> producer)
      throws Exception {
    List<Future<?>> sends = new ArrayList<>();
    try (Statement statement = database.createStatement()) {
      ResultSet rows = statement.executeQuery("DELETE FROM outbox RETURNING item");
      while (rows.next()) {
        sends.add(
            producer.send(
                new ProducerRecord<>(
                    "events", rows.getString(1), "{\"id\":\"" + rows.getString(1) + "\"}")));
      }
    }
    for (Future<?> send : sends) {
      send.get();
    }
    database.commit();
  }
}
