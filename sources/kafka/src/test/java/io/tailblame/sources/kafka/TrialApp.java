package io.tailblame.sources.kafka;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The programs that a {@link KafkaTrial} runs as a user would write them, so that it can kill them.
 */
final class TrialApp {
  private TrialApp() {}

  /** Takes its role, a port to listen on, the brokers and the database's URL. */
  public static void main(String[] arguments) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            arguments[2],
            "linger.ms",
            0,
            "request.timeout.ms",
            2000,
            "metadata.max.age.ms",
            1000);
    try (var producer =
            new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        Connection database = DriverManager.getConnection(arguments[3], ScratchPostgres.USER, "");
        var listener =
            new ServerSocket(Integer.parseInt(arguments[1]), 9, InetAddress.getLoopbackAddress())) {
      if (arguments[0].equals("publisher")) {
        publish(KafkaCluster.at(arguments[2]), producer, database.createStatement());
      } else {
        serveWrites(arguments[0], listener, producer, database.createStatement());
      }
    }
  }

  /** Reads a key and its version from each caller, and acknowledges that write with a byte. */
  private static void serveWrites(
      String proof, ServerSocket listener, Producer<byte[], byte[]> producer, Statement sql)
      throws Exception {
    while (true) {
      try (Socket caller = listener.accept()) {
        var in = new DataInputStream(caller.getInputStream());
        int key = in.readInt();
        String write = "UPDATE p SET v = %d WHERE id = %d".formatted(in.readInt(), key);
        sql.execute(
            proof.equals("outbox")
                ? write + "; INSERT INTO outbox (key) VALUES (" + key + ")"
                : write);
        if (proof.equals("service")) {
          producer.send(ScratchKafka.record("events", null, "" + key, "")).get();
        }
        caller.getOutputStream().write(1);
      } catch (IOException e) {
        // The caller has given up.
      }
    }
  }

  private static void publish(KafkaCluster kafka, Producer<byte[], byte[]> producer, Statement sql)
      throws Exception {
    try (OutboxEcho echo = OutboxEcho.of(kafka, "probes", "events")) {
      while (true) {
        echo.after(sql.getConnection(), () -> drain(producer, sql));
        Thread.sleep(50);
      }
    }
  }

  private static void drain(Producer<byte[], byte[]> producer, Statement sql) throws Exception {
    Map<Long, Future<RecordMetadata>> sent = new HashMap<>();
    for (ResultSet rows = sql.executeQuery("SELECT id, key FROM outbox"); rows.next(); ) {
      sent.put(
          rows.getLong(1),
          producer.send(ScratchKafka.record("events", null, rows.getString(2), "")));
    }
    for (var row : sent.entrySet()) {
      row.getValue().get();
      sql.execute("DELETE FROM outbox WHERE id = " + row.getKey());
    }
  }
}
