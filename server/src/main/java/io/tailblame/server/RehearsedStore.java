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
final class RehearsedStore implements AutoCloseable {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final int KEYS = 50_000;
  private static final int LOOKUPS_A_TURN = 22;
  private static final int LONGEST_VALUE_BYTES = 100;

  private final Partition partition = new ArenaStore(CAPACITY_BYTES).open(Rehearsal.BACKEND);
  private final SplittableRandom random = new SplittableRandom(1);

  void takeTurn() {
    for (int i = 0; i < LOOKUPS_A_TURN; i++) {
      lookUp(random.nextInt(KEYS));
    }
  }

  @Override
  public void close() {
    partition.close();
  }

  private void lookUp(int number) {
    Key key = Key.of(Integer.toString(number));
    if (partition.read(key, new HeapSink()) == Partition.ABSENT) {
      partition.write(key, Value.wrap(new byte[number % LONGEST_VALUE_BYTES]), 1, Tier.HOME);
    }
  }
}
