package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Two outboxes, three partitions and two relays, each of which moves when a seed says so. */
class OutboxSimulationTest {
  private static final int PARTITIONS = 3;
  private static final EventPipeline PIPELINE =
      KafkaFeed.ofOutbox(KafkaCluster.at("127.0.0.1:1"), "probes", "0", "1")
          .topic("t", "$header.k")
          .pipeline();

  private static final class World {
    long nowNanos;
    final SplittableRandom random;
    final ModelServer server = new ModelServer(() -> nowNanos);
    final List<TreeMap<Long, ConsumerRecord<byte[], byte[]>>> partitions =
        List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
    final long[] ends = new long[PARTITIONS];
    final int[] leaderEpochs = new int[PARTITIONS];

    /** Each holds events and probes, in the order in which a right publisher sends them. */
    final List<Queue<ProducerRecord<byte[], byte[]>>> outboxes =
        List.of(new ArrayDeque<>(), new ArrayDeque<>());

    final ProbedTopics[] relays = new ProbedTopics[2];
    final long[][] offsets = new long[2][PARTITIONS];

    World(long seed) {
      random = new SplittableRandom(seed);
      startRelay(0);
      startRelay(1);
    }

    void startRelay(int relay) {
      relays[relay] =
          new ProbedTopics(
              PIPELINE,
              List.of(new TopicFacts("t", Uuid.ONE_UUID, PARTITIONS, 0, 0)),
              DatabaseHistory.UNWATCHED,
              "",
              () -> nowNanos);
      Arrays.setAll(offsets[relay], partition -> Math.max(0, ends[partition] - random.nextInt(40)));
    }

    void step() {
      nowNanos += 1000;
      int either = random.nextInt(2);
      int partition = random.nextInt(PARTITIONS);
      switch (random.nextInt(24)) {
        case 0, 1 -> write(either, partition);
        case 2 -> probe(either);
        case 3, 4, 5 -> server.poll(relays[either]);
        case 6, 7, 8, 9, 10, 11, 12, 13, 14, 15 -> publish(either);
        default -> consume(either, partition);
      }
    }

    void write(int outbox, int partition) {
      outboxes.get(outbox).add(record("t", partition, "", "", "k", "key" + nowNanos));
      server.acknowledged("key" + nowNanos);
    }

    void probe(int relay) {
      for (int each = 0; each < 2 * PARTITIONS; each++) {
        outboxes
            .get(each % 2)
            .add(
                record(
                    "t",
                    each / 2,
                    relays[relay].name(),
                    null,
                    Probes.HEADER,
                    "" + nowNanos,
                    Probes.OUTBOX_HEADER,
                    "" + each % 2));
      }
    }

    void publish(int outbox) {
      var sent = outboxes.get(outbox).poll();
      if (sent != null) {
        long offset = ends[sent.partition()]++;
        partitions
            .get(sent.partition())
            .put(offset, delivered(sent, leaderEpochs[sent.partition()], offset));
      }
    }

    void consume(int relay, int partition) {
      for (int left = random.nextInt(10); left > 0; left--) {
        var next = partitions.get(partition).ceilingEntry(offsets[relay][partition]);
        if (next != null) {
          offsets[relay][partition] = next.getKey() + 1;
          relays[relay].take(next.getValue());
        }
      }
    }

    void fault() {
      int partition = random.nextInt(PARTITIONS);
      long unread = Math.max(offsets[0][partition], offsets[1][partition]);
      switch (random.nextInt(3)) {
        case 0 -> startRelay(random.nextInt(2));
        case 1 -> { // An unclean election loses only what no relay has read.
          nowNanos += SECONDS.toNanos(31);
          partitions.get(partition).tailMap(unread).clear();
          ends[partition] = unread;
          leaderEpochs[partition]++;
        }
        default -> { // Compaction removes a record while the relays are away.
          nowNanos += SECONDS.toNanos(3);
          partitions.get(partition).remove(unread);
        }
      }
    }
  }

  @Test
  void noRelayVouchesPastAnUnnamedWriteThroughRestartsElectionsAndCompaction() {
    for (int seed = 0; seed < 100; seed++) {
      World world = new World(seed);
      for (int step = 1; step <= 8000; step++) {
        world.step();
        if (step % 1000 == 0) {
          world.fault();
        }
      }
      assertThat(world.server.renewals).as("seed %d", seed).isGreaterThan(100);
    }
  }

  @Test
  void cleanElectionsAndMovesBetweenRelaysCostNoReset() {
    World world = new World(1);
    IntStream.range(0, 1000).forEach(step -> world.step());
    for (int step = 0; step < 20_000; step++) {
      world.step();
      world.leaderEpochs[step % PARTITIONS] += step % 100 == 0 ? 1 : 0;
    }
    assertThat(world.server.resets).isZero();
    assertThat(world.server.renewals).isGreaterThan(100);
  }
}
