package io.tailblame.internal.refresh;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tailblame.data.Key;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyLineTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 128})
  void aLineBehavesAsABoundedMapInOrderOfJoining(int capacity) {
    SplittableRandom random = new SplittableRandom(capacity);
    KeyLine line = new KeyLine(capacity);
    Map<Key, Long> model = new LinkedHashMap<>();
    for (long tick = 0; tick < 20_000; tick++) {
      int number = random.nextInt(4 * capacity);
      Key key = Key.of("k".repeat(number % 30) + number);
      assertThat(line.contains(key)).isEqualTo(model.containsKey(key));
      assertThat(line.isEmpty()).isEqualTo(model.isEmpty());
      switch (random.nextInt(6)) {
        case 0 -> {
          line.remove(key);
          model.remove(key);
        }
        case 1 -> {
          long latest = tick - random.nextInt(4 * capacity);
          var due = model.entrySet().stream().findFirst().filter(it -> it.getValue() <= latest);
          Key expected = due.map(Map.Entry::getKey).orElse(null);
          assertThat(line.takeOldest(latest)).isEqualTo(expected);
          model.remove(expected);
        }
        default -> {
          line.add(key, tick);
          model.remove(key);
          model.put(key, tick);
          if (model.size() > capacity) {
            model.remove(model.keySet().iterator().next());
          }
        }
      }
    }
  }

  @Test
  void aStormOfChangesLeavesTheCollectorNothingToCopy() {
    Key[] keys = IntStream.range(0, 50_000).mapToObj(i -> Key.of("sku" + i)).toArray(Key[]::new);
    Refetcher refetcher = new Refetcher();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    for (Key key : keys) {
      refetcher.changed(key);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(8L * keys.length);
  }
}
