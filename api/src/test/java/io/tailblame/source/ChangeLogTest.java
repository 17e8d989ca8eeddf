package io.tailblame.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.PackedKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  private static final Key A = Key.of("a");
  private static final Key B = Key.of("b");
  private static final long CHANGE_BYTES = 65;

  @Test
  void aMirrorThatHoldsBackResetsServesOnlyTheReadersThatItHas() {
    AtomicLong nanos = new AtomicLong();
    ChangeLog log = ChangeLog.mirror(nanos::get, 1 << 20);
    Position start = new Position(7, 1);
    log.holdBackResets(Duration.ofNanos(100));
    log.restartAt(start);
    log.append(2, List.of(A));
    CompletableFuture<Changes> ahead = log.changesSince(new Position(7, 9));
    log.confirm(nanos.incrementAndGet());

    assertThat(log.changesSince(start).join().keys()).containsExactly(A);
    assertThat(List.of(log.changesSince(null), log.changesSince(new Position(6, 1)), ahead))
        .allMatch(CompletableFuture::isCompletedExceptionally);

    nanos.set(100);

    assertThat(log.changesSince(null).join().from()).isNull();
  }

  @Test
  void announcesAWriteOnlyOnceItHasEndedEvenIfItThrew() {
    ChangeLog log = ChangeLog.origin();
    Position start = log.head();

    assertThatThrownBy(
            () ->
                log.write(
                    "a",
                    () -> {
                      assertThat(log.read(start).keys()).isEmpty();
                      throw new IOException("the commit's outcome is unknown");
                    }))
        .isInstanceOf(IOException.class);

    assertThat(log.read(start).keys()).containsExactly(Key.of("a"));
  }

  @Test
  void packedKeysEndAnAnswerAndTakeOnlyTheirBytes() {
    ChangeLog log = new ChangeLog(() -> 0, 4 * CHANGE_BYTES, new LogWindow(Long.MAX_VALUE));
    log.restartAt(new Position(7, 0));
    List<Key> bulk = Collections.nCopies(50, B);
    log.append(1, List.of(A));
    log.append(2, PackedKeys.of(bulk));
    log.append(3, List.of(A));

    Changes first = log.read(new Position(7, 0));
    assertThat(first.keys()).hasSize(51).startsWith(A).endsWith(B);
    assertThat(first.more()).isTrue();
    assertThat(log.read(first.to()).keys()).containsExactly(A);

    log.append(4, PackedKeys.of(bulk));
    assertThat(log.read(new Position(7, 1)).from()).isNull();
    assertThat(log.read(new Position(7, 3)).keys()).isEqualTo(bulk);
  }

  @Test
  void aSetNamesEachKeyOnceAndCarriesAValueOnlyIfEveryChangeDid() {
    ChangeLog log = ChangeLog.mirror(() -> 0, 1 << 20);
    log.restartAt(new Position(7, 0));
    Value second = Value.wrap(new byte[] {2}).withVersion(2);
    ChangeSet set = new ChangeSet();
    set.add(A, second);
    set.add(A, Value.wrap(new byte[] {1}).withVersion(1));
    set.add(B);
    set.add(B, second);
    log.append(4, set);

    assertThat(log.read(new Position(7, 0)).keys()).containsExactly(A, B);
    assertThat(log.read(new Position(7, 0)).values()).containsExactly(new CarriedValue(A, second));
    assertThat(log.read(new Position(7, 4)).values()).isEmpty();
  }

  @Test
  void smallSetsCountTheirOverheadAgainstTheCapacity() {
    ChangeLog log = ChangeLog.mirror(() -> 0, 1000);
    log.restartAt(new Position(7, 0));
    ChangeSet set = new ChangeSet();
    set.add(A);
    for (int offset = 1; offset <= 10; offset++) {
      log.append(offset, set);
    }

    assertThat(log.read(new Position(7, 0)).from()).isNull();
    assertThat(log.read(new Position(7, 9)).keys()).containsExactly(A);
  }

  @Test
  void aLogWithMoreKeysToRepeatThanItCanHoldRenewsNothing() {
    ChangeLog log = ChangeLog.origin(7, 10 * CHANGE_BYTES);
    for (byte key = 0; key < 11; key++) {
      log.append(Key.wrap(new byte[] {key}));
    }
    Position caughtUp = log.read(null).to();

    assertThat(log.read(caughtUp).from()).isNull();
    assertThat(log.read(caughtUp).reason()).contains("appendCommitted");
  }

  @Test
  void givesTheChangesAfterAPosition() {
    ChangeLog log = ChangeLog.origin(7, 1 << 20);
    Position first = log.appendCommitted(A);
    Position second = log.appendCommitted(B);

    assertThat(log.read(first)).isEqualTo(new Changes(first, second, List.of(B), 0, false));
  }

  @Test
  void namesEveryKeyThatChangedInAnAnswerButSeldomTwice() {
    Random random = new Random(1);
    ChangeLog log = ChangeLog.origin(7, 1 << 22);
    List<Key> written = new ArrayList<>();
    for (int i = 0; i < 100_000; i++) {
      written.add(Key.of("k" + (int) Math.pow(100_000, random.nextDouble())));
      log.appendCommitted(written.get(i));
    }

    for (int since = 55_000; since < written.size(); since += 4999) {
      Changes changes = log.read(new Position(7, since));
      Set<Key> changed = new HashSet<>(written.subList(since, (int) changes.to().offset()));
      assertThat(new HashSet<>(changes.keys()).equals(changed)).isTrue();
      assertThat(changes.keys().size()).isLessThanOrEqualTo(changed.size() * 11 / 10);
    }
  }

  @Test
  void aKeyFromBeforeARestartIsNoRepeat() {
    ChangeLog log = ChangeLog.origin(7, 1 << 20);
    log.append(50, List.of(A));
    log.restartAt(new Position(8, 0));
    log.appendCommitted(A);

    assertThat(log.read(new Position(8, 0)).keys()).containsExactly(A);
  }

  @Test
  void startsAfreshAReaderThatItCannotAccountFor() {
    ChangeLog log = ChangeLog.origin(7, 1000);
    for (int i = 0; i < 100; i++) {
      log.appendCommitted(A);
    }
    Changes afresh = Changes.startAt(new Position(7, 100));

    assertThat(log.read(null)).isEqualTo(afresh);
    assertThat(log.read(new Position(7, 1))).isEqualTo(afresh);
    assertThat(log.read(new Position(8, 100))).isEqualTo(afresh);
    assertThat(log.read(new Position(7, 101))).isEqualTo(afresh);
  }

  @Test
  void manyMirrorsKeepOnlyTheLatestChangesThatFitTheirWindow() {
    int changesThatFit = 1000;
    LogWindow window = new LogWindow(changesThatFit * CHANGE_BYTES);
    List<ChangeLog> logs = Stream.generate(() -> mirror(1 << 20, window)).limit(10).toList();
    for (int i = 0; i < 5000; i++) {
      logs.forEach(log -> log.appendCommitted(A));
    }

    for (ChangeLog log : logs) {
      assertThat(log.read(new Position(7, 5000 - 70)).keys()).containsExactly(A);
      assertThat(log.read(new Position(7, 5000 - 102)))
          .isEqualTo(Changes.startAt(new Position(7, 5000)));
    }
  }

  @Test
  void aQuietMirrorLetsGoOfOldChangesButKeepsAReaderThatHasThem() {
    LogWindow window = new LogWindow(100 * CHANGE_BYTES);
    ChangeLog quiet = mirror(1 << 20, window);
    ChangeLog busy = mirror(1 << 20, window);
    Position head = quiet.appendCommitted(A);
    for (int i = 0; i < 200; i++) {
      busy.appendCommitted(B);
    }
    quiet.confirm(0);

    assertThat(quiet.read(new Position(7, 0))).isEqualTo(Changes.startAt(head));
    assertThat(quiet.read(head)).isEqualTo(new Changes(head, head, List.of(), 0, false));
  }

  @Test
  void aTransactionTooLargeForOneMirrorCostsTheOthersNothing() {
    LogWindow window = new LogWindow(100 * CHANGE_BYTES);
    ChangeLog other = mirror(10 * CHANGE_BYTES, window);
    other.appendCommitted(A);
    mirror(10 * CHANGE_BYTES, window).append(1, Collections.nCopies(1000, B));
    other.confirm(0);

    assertThat(other.read(new Position(7, 0)).keys()).containsExactly(A);
  }

  private static ChangeLog mirror(long capacityBytes, LogWindow window) {
    ChangeLog log = new ChangeLog(() -> 0, capacityBytes, window);
    log.restartAt(new Position(7, 0));
    return log;
  }

  @Test
  void aLongBacklogComesInPartsAndOnlyTheLastIsEvidence() {
    ChangeLog log = ChangeLog.origin(7, 1 << 24);
    List<Key> written = new ArrayList<>();
    for (int offset = 1; offset <= 5000; offset++) {
      List<Key> keys = List.of(Key.of("a" + offset), Key.of("b" + offset), Key.of("c" + offset));
      log.append(offset, keys);
      written.addAll(keys);
    }

    Changes first = log.read(new Position(7, 0));
    Changes last = log.read(first.to());

    assertThat(first.ageNanos()).isEqualTo(Changes.NO_EVIDENCE);
    assertThat(first.more()).isTrue();
    assertThat(last.ageNanos()).isZero();
    List<Key> read = new ArrayList<>(first.keys());
    read.addAll(last.keys());
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aMirrorThatIsConfirmedByAnAnswerWithNoEvidenceGivesNone() {
    AtomicLong nowNanos = new AtomicLong(1000);
    ChangeLog log = ChangeLog.mirror(nowNanos::get, 1 << 20);
    log.restartAt(new Position(7, 0));
    log.confirm(nowNanos.getAndAdd(500) - Changes.NO_EVIDENCE);

    assertThat(log.read(new Position(7, 0)).ageNanos()).isEqualTo(Changes.NO_EVIDENCE);
  }

  @Test
  void aMirrorsEvidenceAgesFromItsLastConfirmation() {
    AtomicLong nowNanos = new AtomicLong(1000);
    ChangeLog log = ChangeLog.mirror(nowNanos::get, 1 << 20);
    Position start = new Position(7, 10);
    assertThat(log.changesSince(null)).isCompletedExceptionally();

    log.restartAt(start);
    assertThat(log.read(start).ageNanos()).isEqualTo(Changes.NO_EVIDENCE);
    log.confirm(900);
    nowNanos.set(5000);

    assertThat(log.read(start).ageNanos()).isEqualTo(4100);
    Position ahead = new Position(7, 20);
    assertThat(log.read(ahead))
        .isEqualTo(new Changes(ahead, ahead, List.of(), Changes.NO_EVIDENCE, false));
  }

  @Test
  void aReaderAheadOfAMirrorWaitsUntilItIsReachedOrShownToBeFromALostHistory() {
    AtomicLong nowNanos = new AtomicLong(1000);
    ChangeLog log = ChangeLog.mirror(nowNanos::get, 1 << 20);
    log.restartAt(new Position(7, 10));
    log.confirm(900);
    Position fromAnotherMirror = new Position(7, 12);
    CompletableFuture<Changes> reached = log.changesSince(fromAnotherMirror);
    CompletableFuture<Changes> lost = log.changesSince(new Position(7, 500));
    assertThat(reached).isNotDone();

    nowNanos.set(1100);
    Position head = log.append(13, List.of(A));
    log.confirm(950);
    assertThat(reached)
        .isCompletedWithValue(new Changes(fromAnotherMirror, head, List.of(A), 150, false));
    assertThat(lost).as("that round began before it asked").isNotDone();

    log.confirm(1050);
    assertThat(lost).isCompletedWithValue(Changes.startAt(head));
  }

  @Test
  void anOriginRepeatsABulkAppendAndTakesAnOffsetThatARepeatHasUsed() {
    ChangeLog log = ChangeLog.origin(7, 1 << 20);
    log.appendCommitted(A);
    Position announced = log.append(1, List.of(A, B));

    long giveUpNanos = System.nanoTime() + Duration.ofSeconds(9).toNanos();
    while (log.read(announced).keys().isEmpty() && System.nanoTime() < giveUpNanos) {
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
    assertThat(log.read(announced).keys()).containsExactly(A, B);
  }

  @Test
  void anAppThatLocksTheLogHoldsUpNoReader() {
    ChangeLog log = ChangeLog.origin(7, 1 << 20);
    synchronized (log) {
      assertThat(CompletableFuture.supplyAsync(() -> log.changesSince(null).join()))
          .succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void aMirrorWhoseBackendIsDownCanStillLetGo() {
    LogWindow window = new LogWindow(100 * CHANGE_BYTES);
    ChangeLog down = mirror(1 << 20, window);
    Position head = down.appendCommitted(A);
    window.add(200 * CHANGE_BYTES);
    down.trim();

    assertThat(down.read(new Position(7, 0))).isEqualTo(Changes.startAt(head));
  }
}
