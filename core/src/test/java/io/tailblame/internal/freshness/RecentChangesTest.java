package io.tailblame.internal.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
  private static final long STEP_NANOS = 250_000_000;

  private final RecentChanges changes = new RecentChanges(new LogWindow(32 << 20));

  @Test
  void theRecordIsExactOverTheLastSecondsAndNeverMissesAnOlderChange() {
    Random random = new Random(1);
    Map<Key, Integer> changedAt = new HashMap<>();
    changes.restartAt(at(0), 0);
    for (int step = 1; step <= 200; step++) {
      List<Key> keys =
          random.ints(1 + random.nextInt(2000), 0, 20_000).mapToObj(i -> Key.of("k" + i)).toList();
      changes.add(new RecentChanges.KeySet(keys), at(step), step * STEP_NANOS);
      for (Key key : keys) {
        changedAt.put(key, step);
      }
      for (int question = 0; question < 200; question++) {
        Key key = Key.of("k" + random.nextInt(20_000));
        int since = Math.max(0, step - random.nextInt(40));
        boolean changed = changedAt.getOrDefault(key, 0) > since;
        if (changed || step - since < 16) {
          assertThat(changes.changedAfter(key, at(since))).isEqualTo(changed);
          assertThat(changes.changedSinceNanos(key, since * STEP_NANOS + 1)).isEqualTo(changed);
        }
      }
    }
  }

  @Test
  void whatAStormPushesOutCountsAsChanged() {
    var storm = bulkLoad();
    changes.restartAt(at(0), 0);
    IntStream.rangeClosed(1, 200).forEach(offset -> changes.add(storm, at(offset), offset));

    assertThat(changes.changedAfter(Key.of("other"), at(1))).isTrue();
    assertThat(changes.changedAfter(Key.of("other"), at(100))).isFalse();
  }

  @Test
  void aQuietFeedLetsGoOfABulkLoad() {
    changes.restartAt(at(0), 0);
    changes.add(bulkLoad(), at(1), 0);
    changes.trim(STEP_NANOS);
    assertThat(changes.changedAfter(Key.of("other"), at(0))).isFalse();

    changes.trim(20 * STEP_NANOS);

    assertThat(changes.changedAfter(Key.of("other"), at(0))).isTrue();
  }

  @Test
  void bulkLoadsInOtherBackendsPushItOut() {
    LogWindow window = new LogWindow(1 << 20);
    RecentChanges first = new RecentChanges(window);
    first.restartAt(at(0), 0);
    first.add(bulkLoad(), at(1), 0);

    IntStream.range(0, 20).forEach(other -> new RecentChanges(window).add(bulkLoad(), at(1), 0));
    first.trim(0);

    assertThat(first.changedAfter(Key.of("other"), at(0))).isTrue();
  }

  private static RecentChanges.KeySet bulkLoad() {
    return new RecentChanges.KeySet(
        IntStream.range(0, 8192).mapToObj(i -> Key.of("k" + i)).toList());
  }

  @Test
  void aDropThatIsPushedOutStillBarsOlderValues() {
    RecentDrops drops = new RecentDrops(new Allowance(new MemoryBudget(32 << 20, 0)));
    IntStream.rangeClosed(1, 70_000).forEach(i -> drops.add(Key.of("k" + i), i));

    assertThat(drops.latest(Key.of("k10"), 0)).isGreaterThanOrEqualTo(10);
    assertThat(drops.latest(Key.of("k60000"), 0)).isEqualTo(60_000);
    assertThat(drops.latest(Key.of("other"), 10_000)).isEqualTo(10_000);
  }

  private static Position at(long offset) {
    return new Position(1, offset);
  }
}
