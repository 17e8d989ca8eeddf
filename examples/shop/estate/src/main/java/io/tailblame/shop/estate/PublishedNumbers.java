package io.tailblame.shop.estate;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** A service's data: a number for each product, with a Kafka event for each write. Thread-safe. */
final class PublishedNumbers {
  private final Map<String, Integer> numbers;
  private final String topic;
  private final Producer<String, String> events;

  PublishedNumbers(String topic, Map<String, Integer> first)
      throws ExecutionException, InterruptedException {
    this.topic = topic;
    numbers = new ConcurrentHashMap<>(first);
    Map<String, Object> kafka = Map.of("bootstrap.servers", System.getenv("KAFKA"), "acks", "all");
    try (Admin admin = Admin.create(kafka)) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    }
    events = new KafkaProducer<>(kafka, new StringSerializer(), new StringSerializer());
  }

  Optional<Integer> get(String id) {
    return Optional.ofNullable(numbers.get(id));
  }

  /** Writes, and returns once Kafka has the event. {@code proof: service} relies on that order. */
  void set(String id, int number) throws ExecutionException, InterruptedException {
    numbers.put(id, number);
    events.send(new ProducerRecord<>(topic, id, Integer.toString(number))).get();
  }
}
