package io.tailblame.server;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.util.SplittableRandom;

/**
 * Rehearses a cache that fills and then evicts. The rehearsed pages' caches are too small for their
 * indexes to grow much, and all of a fleet's real caches fill at about the same time.
 */
final class RehearsedStore {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final int KEYS = 50_000;
  private static final int LOOKUPS = 60_000;
  private static final int LONGEST_VALUE_BYTES = 100;

  private RehearsedStore() {}

  static void fill() {
    ArenaStore store = new ArenaStore(CAPACITY_BYTES);
    Partition partition = store.open(Rehearsal.BACKEND);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < LOOKUPS; i++) {
      lookUp(partition, random.nextInt(KEYS));
    }
    partition.close();
  }

  private static void lookUp(Partition partition, int number) {
    Key key = Key.of(Integer.toString(number));
    if (partition.read(key, new HeapSink()) == Partition.ABSENT) {
      partition.write(key, Value.wrap(new byte[number % LONGEST_VALUE_BYTES]), 1, Tier.HOME);
    }
  }
}
