package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Keys, values and allocations that follow from a number, so that tests can check any answer. */
final class Samples {
  private Samples() {}

  static Store storeIn(ByteBuffer arena) {
    Memory memory = Memory.over(List.of(arena), ArenaStore.segmentShift(arena.capacity()));
    return new ArenaStore(arena.capacity(), false, memory, null);
  }

  static String backend(int number) {
    return "backend" + number;
  }

  /** One key in 64 is long enough to span segments. */
  static Key key(int number) {
    return Key.of("k".repeat(number % 64 == 63 ? 1000 : number % 7) + number);
  }

  /** Sizes spread evenly over the powers of two below {@code 1 << maxSizeShift}. */
  static Value value(long seed, int maxSizeShift) {
    SplittableRandom random = new SplittableRandom(seed);
    if (random.nextInt(20) == 0) {
      return Value.NOT_FOUND;
    }
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(maxSizeShift + 1))];
    random.nextBytes(bytes);
    return Value.wrap(bytes);
  }

  static Allocation allocation(SplittableRandom random, int backends) {
    Map<String, Share> shares = new HashMap<>();
    int left = Share.WHOLE;
    for (int i = 0, first = random.nextInt(backends); i < backends; i++) {
      int share = random.nextInt(6) == 0 ? 0 : random.nextInt(left + 1);
      left -= share;
      int least = random.nextBoolean() ? share : random.nextInt(share + 1);
      var terms = new Terms(least, random.nextInt(least, Share.WHOLE + 1), cost(random));
      shares.put(
          backend((first + i) % backends),
          new Share(share, random.nextInt(share + 1), true, false, terms));
    }
    return new Allocation(List.of(Mode.values()).get(random.nextInt(3)), shares);
  }

  private static float cost(SplittableRandom random) {
    return (float) Math.pow(10, -random.nextInt(9));
  }

  static void assertWithinCapacity(Store store) {
    Collection<Usage> usage = store.usage().values();
    assertThat(usage.stream().mapToLong(Usage::heldBytes).sum())
        .isBetween(0L, store.capacityBytes());
    assertThat(usage.stream().mapToLong(Usage::targetBytes).sum())
        .isBetween(0L, store.capacityBytes());
  }
}
