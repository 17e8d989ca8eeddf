package io.tailblame.audit;

import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka producers as a careful service would set them up. */
public final class Producers {
  private Producers() {}

  /** It waits for every replica, and soon leaves a broker that is silent. */
  public static Producer<String, String> to(String brokers) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            brokers,
            "acks",
            "all",
            "linger.ms",
            0,
            "request.timeout.ms",
            1000,
            "metadata.max.age.ms",
            500);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }
}
