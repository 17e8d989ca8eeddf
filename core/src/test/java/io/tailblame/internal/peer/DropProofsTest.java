package io.tailblame.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.WildcardHashes;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each part of a proof that a drop has been heard may err, but only on the safe side. */
class DropProofsTest {
  private static final long MS = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void stepsAreExactWhileRecentAndNeverTooHigh() {
    Steps steps = new Steps();
    IntStream.rangeClosed(1, 1000).forEach(key -> steps.add(10L * key, 3L * key));

    assertThat(IntStream.range(0, 10_100)).allMatch(key -> steps.at(key) <= 3L * (key / 10));
    assertThat(IntStream.range(9700, 10_000)).allMatch(key -> steps.at(key) == 3L * (key / 10));
    assertThat(steps.at(9000)).isGreaterThan(2000);
  }

  @Test
  void aLogIsCoveredOnlyAsFarAsEveryBatchHasCome() {
    for (int round = 0; round < 500; round++) {
      Exchange exchange = new Exchange(1, 0);
      BitSet heard = new BitSet();
      for (int batch = 0; batch < 30; batch++) {
        int from = random.nextInt(20);
        int to = from + random.nextInt(4);
        heard.set(from, to);
        exchange.took(from, to);
        assertThat(exchange.covered).isLessThanOrEqualTo(heard.nextClearBit(0));
      }
    }
  }

  @Test
  void batchesThatFollowAGapCountOnceItIsRepaired() {
    Exchange exchange = new Exchange(1, 0);
    exchange.took(0, 5);
    exchange.took(8, 12);
    exchange.took(12, 20);
    assertThat(exchange.covered).isEqualTo(5);

    exchange.covers(9);

    assertThat(exchange.covered).isEqualTo(20);
  }

  @Test
  void datesNameEveryDroppedKeyAndFewOthers() {
    DropDates dates = new DropDates(7, new DropIndex());
    IntStream.rangeClosed(1, 101_000).forEach(nth -> dates.add(nth, Key.of("k" + nth), nth * MS));

    assertThat(IntStream.rangeClosed(1, 101_000))
        .allMatch(nth -> dates.earliestAfter(nth - 1, Key.of("k" + nth)) <= nth * MS);
    assertThat(IntStream.rangeClosed(1, 100_000))
        .filteredOn(nth -> dates.earliestAfter(100_000, Key.of("k" + nth)) != DropDates.NONE)
        .hasSizeLessThan(25);
  }

  @Test
  void datesNameTheKeysOfWildcardsAndOfHashes() {
    DropDates dates = new DropDates(7, new DropIndex());
    dates.add(1, Wildcards.EVERYTHING, 0);
    dates.add(2, Key.of("{g}*"), MS);
    dates.add(3, WildcardHashes.conceal(Key.of("secret")), 2 * MS);

    assertThat(List.of("{g}1", "secret", "other"))
        .allMatch(key -> dates.earliestAfter(0, Key.of(key)) != DropDates.NONE)
        .filteredOn(key -> dates.earliestAfter(1, Key.of(key)) != DropDates.NONE)
        .containsExactly("{g}1", "secret");
  }

  @Test
  void aPackedDropsSpanHoldsTheInstantAtWhichItWasMade() {
    for (int round = 0; round < 1000; round++) {
      long madeNanos = random.nextLong(1500 * MS);
      long sentNanos = 1500 * MS;
      long wayNanos = random.nextLong(400 * MS);
      long nowNanos = sentNanos + random.nextLong(wayNanos + 1);

      Drop drop = carry(madeNanos, Long.MIN_VALUE, sentNanos, wayNanos, nowNanos);

      assertThat(madeNanos).isBetween(drop.earliestNanos(), drop.madeNanos());
      assertThat(drop.spanNanos()).isLessThan(450 * MS);
    }
  }

  @Test
  void aDropFromBeforeItsSenderWasSuspendedEndsItsValueAtOnce() {
    assertThat(carry(10 * MS, 11 * MS, 12 * MS, 0, 12 * MS).spanNanos()).isGreaterThan(Lease.NANOS);
  }

  private static Drop carry(long made, long woke, long sent, long wayNanos, long nowNanos) {
    Frame frame = new Frame();
    frame.begin(MessageKind.DROP).clear();
    Drop drop = new Drop(Key.of("k"), made, made);
    PackedRuns.write(new DropRun(1, 2, 300, false, 0, List.of(drop)), frame, woke, sent);
    ByteBuffer in = ByteBuffer.wrap(frame.array(), 0, frame.length());
    DropRun run = PackedRuns.readAll(in, wayNanos, nowNanos).get(0);
    assertThat(run.through()).isEqualTo(301);
    return run.drops().get(0);
  }
}
