package io.tailblame.internal.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.pack.Repacker;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.lang.reflect.Proxy;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private static final Position BEFORE = new Position(1, 10);
  private static final Position AFTER = new Position(1, 12);
  private static final Key FIRST = Key.of("first");
  private static final Key LAST = Key.of("last");
  private static final Key UNCHANGED = Key.of("unchanged");

  private final Partition partition = new ArenaStore(1 << 20).open("stock");
  private final BackendRecorder recorder = new Recorder(1).open("stock");
  private final Chores chores = new Chores(() -> false);
  private final Freshness freshness =
      new Freshness(
          batch -> {},
          /* hasFeed= */ true,
          interruptedAtTheLastChange(),
          /* onDisk= */ null,
          new Packer(new Repacker(ZstdCompressor.INSTANCE, null, chores), partition, recorder),
          chores,
          keys -> {},
          recorder,
          new EntryListener() {},
          new SpotChecks("stock", recorder, 1),
          new MemoryBudget(1 << 20, 1 << 20),
          () -> this.nowNanos);
  private long nowNanos;

  @Test
  void valuesArriveInTheMiddleOfABatchOfChangesAndAreJudgedByIt() {
    freshness.apply(null, 0, Changes.startAt(BEFORE));

    freshness.apply(BEFORE, 5000, new Changes(BEFORE, AFTER, List.of(FIRST, LAST), 0, false));

    assertThat(isRenewed(FIRST)).isFalse();
    assertThat(isRenewed(LAST)).isFalse();
    assertThat(isRenewed(UNCHANGED)).isTrue();
  }

  @Test
  void valuesArriveInTheMiddleOfManyChangedGroupsAndAreJudgedByThemAll() {
    Key ofFirstGroup = Key.of("{0}a");
    Key ofLastGroup = Key.of("{2999}a");
    Evidenced old = new Evidenced(Value.wrap(new byte[1]), 1000, BEFORE);
    List<Key> groups =
        new AbstractList<>() {
          @Override
          public Key get(int index) {
            if (!renews(ofFirstGroup) && renews(ofLastGroup) && !Thread.holdsLock(freshness)) {
              freshness.admit(Key.of("{2999}b"), old, Lease.FOREVER, Tier.HOME);
            }
            return Key.of("{" + index + "}*");
          }

          @Override
          public int size() {
            return 3000;
          }
        };
    freshness.apply(null, 0, Changes.startAt(BEFORE));
    nowNanos = 2000;
    freshness.admit(ofFirstGroup, old, Lease.FOREVER, Tier.HOME);
    freshness.admit(ofLastGroup, old, Lease.FOREVER, Tier.HOME);

    freshness.apply(BEFORE, 2000, new Changes(BEFORE, AFTER, groups, 0, false));

    assertThat(isRenewed(Key.of("{2999}b"))).isFalse();
    assertThat(renews(ofLastGroup)).isFalse();
  }

  private boolean renews(Key key) {
    return freshness.peek(key, new HeapSink()).renewed();
  }

  /**
   * Returns the partition, with old values arriving on another thread as the batch nears its end.
   */
  private Partition interruptedAtTheLastChange() {
    return (Partition)
        Proxy.newProxyInstance(
            Partition.class.getClassLoader(),
            new Class<?>[] {Partition.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("restamp") && arguments[0].equals(LAST)) {
                CompletableFuture.runAsync(this::admitOldValues).get(30, TimeUnit.SECONDS);
              }
              return method.invoke(partition, arguments);
            });
  }

  private void admitOldValues() {
    for (Key key : List.of(FIRST, LAST, UNCHANGED)) {
      Evidenced old = new Evidenced(Value.wrap(new byte[1]), 1000, BEFORE);
      freshness.admit(key, old, Lease.FOREVER, Tier.HOME);
    }
  }

  private boolean isRenewed(Key key) {
    long stamp = partition.read(key, new HeapSink());
    assertThat(stamp).isNotEqualTo(Partition.ABSENT);
    return freshness.feed().renews(stamp);
  }
}
