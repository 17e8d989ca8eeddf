package io.tailblame.shop.estate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.common.Uuid;

/** Runs Apache Kafka as one node. Takes a port for clients, and one for Kafka's own controller. */
final class Broker {
  private static final String SETTINGS =
      """
      node.id=0
      process.roles=broker,controller
      listeners=PLAINTEXT://127.0.0.1:%1$s,CONTROLLER://127.0.0.1:%2$s
      controller.listener.names=CONTROLLER
      controller.quorum.voters=0@127.0.0.1:%2$s
      offsets.topic.replication.factor=1
      log.dirs=data
      """;

  private Broker() {}

  public static void main(String[] ports) throws IOException {
    Files.writeString(Path.of("settings"), SETTINGS.formatted(ports[0], ports[1]));
    StorageTool.execute(("format -c settings -t " + Uuid.randomUuid()).split(" "), System.out);
    Kafka.main(new String[] {"settings"});
  }
}
