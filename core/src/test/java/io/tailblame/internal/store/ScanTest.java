package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanTest {
  private static final int KEYS = 20_000;

  private final Store store = new ArenaStore(64 << 20);
  private final Partition prices = store.open("prices");
  private final Partition reviews = store.open("reviews");

  private static Key key(int number) {
    return Key.of("key-" + number);
  }

  private void fill() {
    for (int i = 0; i < KEYS; i++) {
      Partition partition = i % 2 == 0 ? prices : reviews;
      partition.write(key(i), Value.wrap(new byte[100]), i, i % 10 == 9 ? Tier.COPY : Tier.HOME);
    }
  }

  private static List<Scan.Entry> drain(Scan scan, Runnable between) {
    List<Scan.Entry> all = new ArrayList<>();
    while (!scan.done()) {
      List<Scan.Entry> step = scan.next(50);
      assertThat(step).hasSizeLessThanOrEqualTo(50);
      all.addAll(step);
      between.run();
    }
    return all;
  }

  @Test
  void givesEachEntryOnceAndTheUsedOnesFirst() {
    fill();
    List<Key> hot = new ArrayList<>();
    for (int i = 0; i < KEYS; i += 40) {
      hot.add(key(i));
      for (int use = 0; use < 10; use++) {
        prices.read(key(i), new HeapSink());
      }
    }
    List<Scan.Entry> all = drain(store.scan(), () -> {});
    assertThat(all.stream().map(Scan.Entry::key).distinct()).hasSize(KEYS);
    assertThat(all).hasSize(KEYS).allMatch(entry -> entry.sizeBytes() == 100);
    assertThat(all.stream().limit(2L * hot.size()).map(Scan.Entry::key)).containsAll(hot);
  }

  @Test
  void findsEntriesThatAreReadWhileItRuns() {
    fill();
    int[] read = {0};
    Runnable readSome =
        () -> {
          for (int i = 0; i < 100; i++) {
            prices.read(key(read[0]++ * 7919 % KEYS), new HeapSink());
          }
        };
    for (int i = 0; i < KEYS; i++) {
      for (int use = 0; use < i % 4; use++) {
        prices.read(key(i), new HeapSink());
      }
    }
    assertThat(drain(store.scan(), readSome).stream().map(Scan.Entry::key).distinct())
        .hasSize(KEYS);
  }

  @Test
  void endsThoughEntriesGoAndAPartitionCloses() {
    fill();
    int[] removed = {0};
    List<Scan.Entry> found =
        drain(
            store.scan(),
            () -> {
              reviews.close();
              for (int i = 0; i < 200; i++) {
                prices.remove(key(removed[0]++));
              }
            });
    assertThat(found).isNotEmpty().allMatch(entry -> entry.key().toString().startsWith("key-"));
  }
}
