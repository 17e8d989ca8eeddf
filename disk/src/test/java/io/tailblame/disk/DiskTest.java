package io.tailblame.disk;

import static io.tailblame.disk.Rig.NO_STAMP;
import static io.tailblame.disk.Rig.bytes;
import static io.tailblame.disk.Rig.text;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.DiskUsage.Health;
import io.tailblame.disk.DiskUsage.Origin;
import io.tailblame.disk.SimulatedDrive.Fault;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DiskTest {
  private static final int SIZE = 4 << 20;

  private final Rig rig = new Rig(SIZE, 1);

  @Test
  void aValueComesBackWholeFromTheQueueTheDeviceAndTheNextProcess() {
    rig.start();
    Value packed = Value.standIn(new byte[] {1, 2, 3}, 9000).withEncoding(5).withVersion(77);
    rig.shelf.put(Key.of("a"), packed, new byte[] {42});
    rig.shelf.put(Key.of("b"), Value.NOT_FOUND, NO_STAMP);
    rig.put("c", "");
    for (Runnable step : List.<Runnable>of(() -> {}, rig::sync, rig::reboot)) {
      step.run();
      Shelf.Found found = rig.read(rig.shelf, Key.of("a"));
      assertThat(found.value()).usingRecursiveComparison().isEqualTo(packed);
      assertThat(found.stamp()).containsExactly(42);
      assertThat(rig.read(rig.shelf, Key.of("b")).value().found()).isFalse();
      assertThat(rig.read(rig.shelf, Key.of("c")).value().found()).isTrue();
    }
    assertThat(rig.shelf.bytes()).isBetween(9000L, 9400L);
    assertThat(rig.disk.shelf("pricing", rig.keeper).mayHold(Key.of("a").hash())).isFalse();
  }

  @Test
  void changesBecomeDurableWithoutASync() {
    rig.start().put("a", "1");
    rig.pass(rig.settings().lingerNanos() + MILLISECONDS.toNanos(10));
    rig.reboot();
    assertThat(rig.get("a")).isEqualTo("1");
  }

  @Test
  void aDeclinedValueEndsTheOlderValue() {
    rig.start().put("a", "1");
    rig.sync();
    assertThat(rig.put("a", "x".repeat(SIZE / 8))).isFalse();
    rig.sync();
    rig.reboot();
    assertThat(rig.get("a")).isNull();
  }

  @Test
  void aValueThatIsRemovedDuringItsReadIsNotFound() {
    rig.start().put("a", "1");
    rig.sync();
    CompletableFuture<Shelf.Found> read = new CompletableFuture<>();
    assertThat(rig.shelf.read(Key.of("a"), read::complete)).isTrue();
    rig.shelf.remove(Key.of("a").hash());
    assertThat(rig.await(read)).isNull();
  }

  @Test
  void theDeviceShowsNoKeyValueNoteOrName() {
    rig.start().put("private-key", "private-value");
    rig.shelf.replaceNote(0, bytes("private-note"));
    rig.sync();
    assertThat(new String(rig.drive.bytesAt(0, SIZE), ISO_8859_1).contains("private")).isFalse();
    assertThat(new String(rig.drive.bytesAt(0, SIZE), ISO_8859_1).contains("reviews")).isFalse();
  }

  @Test
  void aDiskWrittenUnderAnotherSecretStartsEmpty() {
    rig.start().put("a", "1");
    rig.shelf.replaceNote(0, bytes("note"));
    rig.sync();
    rig.secret = "another";
    rig.reboot();
    assertThat(rig.disk.usage().origin()).isEqualTo(Origin.FOREIGN);
    assertThat(rig.get("a")).isNull();
    assertThat(rig.disk.names()).isEmpty();
  }

  @Test
  void losingASyncedRemovalDoesNotBringItsValueBack() {
    rig.start().put("a", "1");
    rig.sync();
    byte[] regions = rig.drive.bytesAt(Device.BLOCK, SIZE - Device.BLOCK);
    rig.shelf.remove(Key.of("a").hash());
    rig.sync();
    rig.drive.load(Device.BLOCK, regions);
    rig.reboot();
    assertThat(rig.disk.usage().origin()).isEqualTo(Origin.DAMAGED);
    assertThat(rig.get("a")).isNull();
  }

  @Test
  void aDamagedValueCostsOnlyItself() {
    rig.start().put("a", "x".repeat(2000));
    rig.put("b", "2");
    rig.sync();
    Geometry geometry = Geometry.of(SIZE);
    rig.drive.load(geometry.startOf(1) - 1024, new byte[512]);
    rig.reboot();
    assertThat(rig.get("a")).isNull();
    assertThat(rig.shelf.mayHold(Key.of("a").hash())).isFalse();
    assertThat(rig.disk.usage().failedReads()).isOne();
    assertThat(rig.get("b")).isEqualTo("2");
  }

  @Test
  void notesAndValuesThatAreReadOutlastManyLaps() {
    rig.start().put("read", "1");
    rig.put("unread", "2");
    rig.shelf.appendToNote(3, bytes("start"));
    for (int half = 0; half < 6; half++) {
      assertThat(rig.get("read")).isEqualTo("1");
      rig.shelf.appendToNote(3, bytes("+"));
      rig.churn(SIZE / 2);
    }
    rig.sync();
    assertThat(rig.disk.usage().heldBytes()).isBetween(SIZE * 8L / 10, (long) SIZE);
    rig.reboot();
    assertThat(rig.get("read")).isEqualTo("1");
    assertThat(rig.get("unread")).isNull();
    assertThat(text(rig.shelf.note(3))).isEqualTo("start++++++");
  }

  @Test
  void aRemovalWhileItsRegionIsBeingFreedIsLogged() {
    AtomicBoolean freeing = new AtomicBoolean();
    rig.keeper =
        (key, stamp, sizeBytes, reads) -> {
          freeing.set(true);
          return key.toString().startsWith("carried") ? 1 : 0;
        };
    rig.start().put("removed", "1");
    IntStream.range(0, 300).forEach(i -> rig.put("carried" + i, "1"));
    while (!freeing.get()) {
      rig.churn(1);
    }
    rig.shelf.remove(Key.of("removed").hash());
    rig.sync();
    rig.reboot();
    assertThat(rig.shelf.mayHold(Key.of("carried299").hash())).isTrue();
    assertThat(rig.shelf.mayHold(Key.of("removed").hash())).isFalse();
  }

  @Test
  void theNotesOfAShelfThatNobodyAsksForOutlastALapOfTheLog() {
    rig.start().disk.shelf("retired", rig.keeper).replaceNote(0, bytes("note"));
    rig.sync();
    rig.reboot();
    assertThat(rig.disk.names()).containsExactly("retired");
    rig.churn(SIZE);
    rig.sync();
    rig.reboot();
    assertThat(rig.disk.shelf("retired", rig.keeper).note(0)).isEqualTo(bytes("note"));
  }

  @Test
  void notesPastTheirLimitAreRefused() {
    rig.start();
    assertThat(rig.shelf.replaceNote(0, ByteBuffer.allocate(SIZE / 100))).isTrue();
    assertThat(rig.shelf.appendToNote(0, ByteBuffer.allocate(SIZE / 100))).isFalse();
    assertThat(rig.shelf.note(0).remaining()).isEqualTo(SIZE / 100);
    assertThat(rig.shelf.replaceNote(0, ByteBuffer.allocate(SIZE / 101))).isTrue();
  }

  @Test
  void aSweepRemovesWhatIsNotCurrentForGood() {
    List<String> ended = new ArrayList<>();
    rig.keeper =
        new Keeper() {
          @Override
          public double worth(Key key, byte[] stamp, int sizeBytes, int reads) {
            return key.toString().startsWith("junk") ? 0 : 1;
          }

          @Override
          public boolean isCurrent(Key key, byte[] stamp) {
            return ended.stream().noneMatch(key.toString()::startsWith);
          }
        };
    rig.start();
    for (int i = 0; i < 200; i++) {
      rig.put("shoes:" + i, "1");
      rig.put("hats:" + i, "1");
      rig.churn(SIZE / 150);
    }
    ended.add("shoes:");
    CompletableFuture<Void> sweep = rig.disk.sweep();
    while (!sweep.isDone()) {
      rig.churn(1);
    }
    ended.clear();
    rig.sync();
    rig.reboot();
    for (int i = 0; i < 200; i++) {
      assertThat(rig.get("shoes:" + i)).isNull();
      assertThat(rig.get("hats:" + i)).isEqualTo("1");
    }
  }

  @Test
  void aSweepAlsoMeetsTheValuesThatWaitForAFailedDeviceToWork() {
    rig.keeper =
        new Keeper() {
          @Override
          public double worth(Key key, byte[] stamp, int sizeBytes, int reads) {
            return 0;
          }

          @Override
          public boolean isCurrent(Key key, byte[] stamp) {
            return false;
          }
        };
    rig.start();
    rig.drive.setFault(Fault.FULL);
    rig.put("first", "1");
    rig.sync();
    rig.drive.setFault(Fault.NONE);
    assertThat(rig.put("queued", "1")).isTrue();

    rig.await(rig.disk.sweep());

    assertThat(rig.get("queued")).isNull();
  }

  @Test
  void allWritesKeepToTheBudget() {
    rig.writeBytesPerSecond = 200_000;
    rig.keeper = (key, stamp, sizeBytes, reads) -> 1;
    rig.start().churn(30L * SIZE);
    double allowed = rig.writeBytesPerSecond * (1 + rig.nanos() / 1e9);
    DiskUsage usage = rig.disk.usage();
    assertThat((double) usage.writtenBytes()).isBetween(0.95 * allowed, 1.02 * allowed);
    assertThat(usage.carriedBytes()).isPositive();
    assertThat(usage.declinedBytes()).isPositive();
  }

  @Test
  void aFullIndexDisplacesOldValuesWhichNeverComeBack() {
    rig.maxIndexBytes = 32 << 10;
    rig.start();
    for (int i = 0; i < 10_000; i++) {
      assertThat(rig.put("key" + i, "old")).isTrue();
      rig.pass(MILLISECONDS.toNanos(1));
    }
    assertThat(rig.disk.indexBytes()).isEqualTo(32 << 10);
    assertThat(rig.disk.usage().values()).isBetween(1700L, 2048L);
    assertThat(rig.get("key9990")).isEqualTo("old");
    IntStream.range(0, 10_000).forEach(i -> rig.shelf.remove(Key.of("key" + i).hash()));
    rig.sync();
    rig.maxIndexBytes = 1 << 20;
    rig.reboot();
    assertThat(rig.disk.usage().values()).isZero();
  }

  @Test
  void aFullIndexIsRecoveredWhole() {
    Rig small = new Rig(SIZE, 1);
    small.maxIndexBytes = 96 << 10;
    small.start();
    for (int i = 0; i < 80_000; i++) {
      small.put("key" + i, "");
      small.pass(MILLISECONDS.toNanos(1));
    }
    small.sync();
    IntPredicate isHeld = i -> small.shelf.mayHold(Key.of("key" + i).hash());
    int[] held = IntStream.range(0, 80_000).filter(isHeld).toArray();
    small.reboot();
    assertThat(IntStream.of(held).filter(isHeld).count()).isPositive().isEqualTo(held.length);
  }

  @Test
  void aSmallerIndexKeepsTheNewestValuesAndTheRestNeverComeBack() {
    int keys = 100_000;
    Rig large = new Rig(32 << 20, 1).start();
    Rig wrapped = rig.start();
    for (Rig each : List.of(large, wrapped)) {
      for (int i = 0; i < 3 * keys; i++) {
        each.put("key" + i % keys, "");
        each.pass(MILLISECONDS.toNanos(1));
      }
      each.sync();
      each.maxIndexBytes = 64 << 10;
      for (int start = 0; start < 2; start++) {
        each.reboot();
        assertThat(each.disk.usage().values()).isBetween(3000L, 4096L);
        assertThat(each.get("key" + (keys - 1))).isEmpty();
      }
      IntStream.range(0, keys).forEach(i -> each.shelf.remove(Key.of("key" + i).hash()));
      each.sync();
      each.maxIndexBytes = 16 << 20;
      each.reboot();
      assertThat(each.disk.usage().origin()).isEqualTo(Origin.RECOVERED);
      assertThat(each.disk.usage().values()).isZero();
    }
  }

  @Test
  void aQueuedValueDoesNotKeepItsUnpackedFormAlive() {
    rig.start().drive.setFault(Fault.HUNG);
    Value packed = Value.wrap(new byte[60_000]).withVersion(7).packedAs(1, new byte[] {1}, 1);
    rig.shelf.put(Key.of("a"), packed, NO_STAMP);
    Value queued = rig.read(rig.shelf, Key.of("a")).value();
    assertThat(queued.original()).isNull();
    assertThat(queued).usingRecursiveComparison().ignoringFields("original").isEqualTo(packed);
  }

  @Test
  void readsOfAHungDeviceEndInTimeAndThenAreNotStarted() {
    rig.start().put("a", "1");
    rig.sync();
    rig.drive.setFault(Fault.HUNG);
    for (int i = 0; i < 100; i++) {
      long before = rig.nanos();
      assertThat(rig.get("a")).isNull();
      assertThat(rig.nanos() - before).isLessThanOrEqualTo(i < 4 ? Rig.PATIENCE_NANOS : 0);
    }
    assertThat(rig.disk.usage().health()).isEqualTo(Health.SLOW);
    rig.drive.setFault(Fault.NONE);
    rig.pass(MILLISECONDS.toNanos(1));
    assertThat(rig.get("a")).isEqualTo("1");
    assertThat(rig.disk.usage().health()).isEqualTo(Health.WORKING);
  }

  @Test
  void changesThatPileUpBehindAHungDeviceEndEveryValueButNoNote() {
    rig.start().put("a", "1");
    rig.sync();
    rig.drive.setFault(Fault.HUNG);
    CompletableFuture<Void> sync = null;
    for (int i = 0; i < 50_000; i++) {
      rig.shelf.replaceNote(0, bytes("note " + i));
      sync = rig.disk.sync();
      rig.pass(1000);
    }
    assertThat(sync).isNotDone();
    assertThat(rig.disk.usage().discards()).isPositive();
    assertThat(rig.shelf.remove(Key.of("a").hash())).isFalse();
    rig.drive.setFault(Fault.NONE);
    rig.await(sync);
    rig.reboot();
    assertThat(rig.get("a")).isNull();
    assertThat(text(rig.shelf.note(0))).isEqualTo("note 49999");
  }

  @Test
  void aFullDeviceIsErasedSoThatSyncsComplete() {
    rig.start().put("a", "1");
    rig.sync();
    rig.drive.setFault(Fault.FULL);
    for (int i = 0; i < 30; i++) {
      rig.shelf.remove(Key.of("a").hash());
      rig.shelf.replaceNote(0, bytes("note " + i));
      long before = rig.nanos();
      rig.sync();
      assertThat(rig.nanos() - before).isLessThan(MILLISECONDS.toNanos(5));
      rig.pass(MILLISECONDS.toNanos(100));
    }
    assertThat(rig.disk.usage().health()).isEqualTo(Health.FAILING);
    Rig copy = new Rig(SIZE, 2);
    copy.drive = rig.drive.copy();
    assertThat(copy.start().get("a")).isNull();

    rig.drive.setFault(Fault.NONE);
    rig.pass(SECONDS.toNanos(2));
    assertThat(rig.disk.usage().health()).isEqualTo(Health.WORKING);
    rig.reboot();
    assertThat(text(rig.shelf.note(0))).isEqualTo("note 29");
  }

  @Test
  void aSyncWaitsWhileTheOldLogCannotBeErased() {
    rig.start().put("a", "1");
    rig.sync();
    rig.drive.setFault(Fault.BROKEN);
    rig.shelf.remove(Key.of("a").hash());
    CompletableFuture<Void> sync = rig.disk.sync();
    rig.pass(SECONDS.toNanos(10));
    assertThat(sync).isNotDone();
    rig.drive.setFault(Fault.NONE);
    rig.await(sync);
    rig.reboot();
    assertThat(rig.get("a")).isNull();
  }

  @Test
  void aClosedDiskKeepsWhatCameBeforeAndNothingAfter() {
    rig.start().put("a", "1");
    CompletableFuture<Void> closed = rig.disk.close();
    assertThat(rig.put("b", "2")).isFalse();
    rig.shelf.replaceNote(0, bytes("late"));
    assertThat(rig.disk.sync()).isCompletedExceptionally();
    rig.await(closed);
    rig.reboot();
    assertThat(rig.get("a")).isEqualTo("1");
    assertThat(rig.disk.names()).isEmpty();
  }
}
