package io.tailblame.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class IndexTest {
  @Test
  void itAgreesWithAMapThroughGrowthRemovalsAndClearing() {
    SplittableRandom random = new SplittableRandom(1);
    long[] hashes = random.longs(50_000).toArray();
    hashes[0] = 0;
    Index index = new Index(4 << 20);
    Map<Long, Long> model = new HashMap<>();
    for (int step = 1; step <= 400_000; step++) {
      long hash = hashes[random.nextInt(hashes.length)];
      long old = model.getOrDefault(hash, Slot.NONE);
      if (random.nextInt(3) == 0) {
        assertThat(index.remove(hash)).isEqualTo(old);
        model.remove(hash);
      } else {
        assertThat(index.makeRoom(hash)).isTrue();
        assertThat(index.put(hash, step)).isEqualTo(old);
        model.put(hash, (long) step);
      }
      if (step == 150_000) {
        index.clear();
        model.clear();
      } else if (step % 40_000 == 0) {
        int page = 0;
        while (index.removeIf(page, (any, slot) -> slot % 3 == 0)) {
          page++;
        }
        model.values().removeIf(slot -> slot % 3 == 0);
      } else if (step % 1_001 == 0) {
        int shelf = random.nextInt(Slot.MAX_SHELF + 1);
        index.clear(shelf);
        model.values().removeIf(slot -> Slot.shelf(slot) == shelf);
      }
    }
    assertThat(index.size()).isEqualTo(model.size());
    model.forEach((hash, slot) -> assertThat(index.get(hash)).isEqualTo(slot));
  }

  @Test
  void hashesThatShareTheirLowBitsCannotSwellIt() {
    Index index = new Index(1 << 30);
    int taken = 0;
    for (long hash = 1L << 40; index.makeRoom(hash); hash += 1L << 40) {
      index.put(hash, ++taken);
    }
    assertThat(taken).isLessThan(256);
    assertThat(index.bytes()).isLessThan(100 << 10);
  }
}
