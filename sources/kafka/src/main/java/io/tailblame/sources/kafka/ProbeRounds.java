package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * A thread that sends ten probes a second, until it fails or is closed. Any thread may call it.
 *
 * <p>Each round reads the clock, then checks the topics, and only then sends its probe. So a probe
 * never vouches for a time at which there was a partition that is not being read.
 */
final class ProbeRounds implements AutoCloseable {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(100);
  private static final int ROUNDS_A_VISIT = 50;

  private final Admin admin;
  private final List<TopicFacts> topics;
  private final BrokerNames names;
  private final Thread thread;
  private volatile @Nullable Exception failure;

  ProbeRounds(Admin admin, List<TopicFacts> topics, BrokerNames names, TopicReader.Prober prober) {
    this.names = names;
    this.admin = admin;
    this.topics = topics;
    thread = Tasks.daemons("tailblame-kafka-probes").newThread(() -> run(prober));
    thread.start();
  }

  private void run(TopicReader.Prober prober) {
    try (prober) {
      for (long round = 0; !Thread.interrupted(); round++) {
        long beganNanos = Clock.SYSTEM.nanos();
        if (round % ROUNDS_A_VISIT == 0) {
          visitLeaders();
        }
        names.check(admin, topics);
        checkTopics(admin, topics);
        prober.send(beganNanos);
        NANOSECONDS.sleep(beganNanos + ROUND_NANOS - Clock.SYSTEM.nanos());
      }
    } catch (Exception e) {
      failure = e;
    }
  }

  /**
   * The client asks any broker to which it is connected. If that were only one, and cut off from
   * the rest, it would never tell of a new partition.
   */
  private void visitLeaders() {
    admin.listOffsets(Bookmarks.each(TopicFacts.partitions(topics), OffsetSpec.latest()));
  }

  static void checkTopics(Admin admin, List<TopicFacts> known) throws Exception {
    List<TopicFacts> now =
        TopicFacts.of(admin, known.stream().map(TopicFacts::name).collect(Collectors.toSet()));
    for (int topic = 0; topic < known.size(); topic++) {
      known.get(topic).checkAgainst(now.get(topic));
    }
  }

  /** Throws whatever has ended the rounds. */
  void check() throws Exception {
    Exception ended = failure;
    if (ended != null) {
      throw ended;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
