package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SweepTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  private final Sweep sweep = new Sweep(Duration.ofHours(1));
  private final List<Key> named = new ArrayList<>();

  private void probe(String sender, long millis) {
    named.addAll(sweep.dueAt(Key.of(sender), millis));
  }

  @Test
  void aServiceIsSweptEveryHourByDefaultAndAnOutboxNever() {
    KafkaCluster cluster = KafkaCluster.at("127.0.0.1:1");
    assertThat(KafkaFeed.ofService(cluster).topic("t", "$key").pipeline().timeToLive()).hasHours(1);
    assertThat(KafkaFeed.ofOutbox(cluster, "p").topic("t", "$key").pipeline().timeToLive())
        .isNull();
  }

  @Test
  void everySliceIsNamedInTheTimeToLiveThoughEachSenderLivesForOneProbe() {
    for (long millis = 0; millis <= HOUR_MILLIS; millis += 30_000) {
      probe("sender" + millis, millis);
    }
    assertThat(Set.copyOf(named)).hasSize(Wildcards.SLICES);
  }

  @Test
  void twoSendersWhoseClocksDifferNameEachSliceOnceEach() {
    probe("ahead", HOUR_MILLIS / 3);
    for (long millis = 0; millis < HOUR_MILLIS; millis += 100) {
      probe("behind", millis);
      probe("ahead", millis + HOUR_MILLIS / 3);
    }
    assertThat(named).hasSizeBetween(2 * Wildcards.SLICES, 2 * Wildcards.SLICES + 2);
  }
}
