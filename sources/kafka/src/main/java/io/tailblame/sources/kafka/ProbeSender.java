package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.sources.support.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Sends {@link Probes} as records, and waits for none of them. For one thread at a time. */
final class ProbeSender {
  private final Producer<byte[], byte[]> producer;
  private volatile @Nullable Exception refusal;

  ProbeSender(Producer<byte[], byte[]> producer) {
    this.producer = producer;
  }

  List<TopicPartition> partitionsOf(String topic) {
    return producer.partitionsFor(topic).stream()
        .map(each -> new TopicPartition(topic, each.partition()))
        .toList();
  }

  /**
   * Sends one probe to each partition, or throws if an earlier probe was refused for good.
   *
   * @param headers by name. Those that are empty are left out.
   */
  void send(Collection<TopicPartition> partitions, String reader, Map<String, String> headers)
      throws Refusal {
    Exception earlier = refusal;
    if (earlier != null) {
      throw new Refusal("cannot send a probe: " + Refusal.reasonFor(earlier));
    }
    for (TopicPartition to : partitions) {
      var probe =
          new ProducerRecord<byte[], byte[]>(
              to.topic(), to.partition(), reader.getBytes(UTF_8), null);
      headers.forEach(
          (name, text) -> {
            if (!text.isEmpty()) {
              probe.headers().add(name, text.getBytes(UTF_8));
            }
          });
      var unused = producer.send(probe, (sent, failure) -> note(failure));
    }
  }

  private void note(@Nullable Exception failure) {
    if (failure != null && !(failure instanceof RetriableException)) {
      refusal = failure;
    }
  }
}
