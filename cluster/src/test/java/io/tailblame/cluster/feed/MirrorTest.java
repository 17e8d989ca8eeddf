package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.VirtualTime;
import io.tailblame.data.Key;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class MirrorTest {
  private static final Position START = new Position(1, 0);

  private final VirtualTime time = new VirtualTime();
  private ChangeLog backend = ChangeLog.origin(START.epoch(), 1 << 20);
  private boolean cut;
  private int polls;

  /** Returns a way to a feed that takes this long each way, and loses everything while cut. */
  private ChangeFeed link(ChangeFeed feed, LongSupplier delayMillis) {
    return since -> {
      polls++;
      CompletableFuture<Changes> result = new CompletableFuture<>();
      if (!cut) {
        time.schedule(
            MILLISECONDS.toNanos(delayMillis.getAsLong()),
            () -> {
              var unused =
                  feed.changesSince(since)
                      .thenAccept(
                          changes ->
                              time.schedule(
                                  MILLISECONDS.toNanos(delayMillis.getAsLong()),
                                  () -> result.complete(changes)));
            });
      }
      return result;
    };
  }

  private Mirror relay() {
    return Mirror.follow("b", link(since -> backend.changesSince(since), () -> 1), time);
  }

  @Test
  void aRelayThatWasSuspendedVouchesForNothingUntilItHasAskedAgain() {
    Mirror relay = relay();
    time.runMillis(1050);

    time.wake();
    assertThat(relay.changesSince(START).join().ageNanos()).isEqualTo(Changes.NO_EVIDENCE);

    time.runMillis(200);
    assertThat(relay.changesSince(START).join().ageNanos()).isLessThan(MILLISECONDS.toNanos(200));
  }

  @Test
  void aCutOffRelayNeverSaysNoChangesFreshly() {
    Mirror relay = relay();
    time.runMillis(1000);
    cut = true;
    time.runMillis(5);
    backend.appendCommitted(Key.of("a"));
    time.runMillis(2000);

    Changes stale = relay.changesSince(START).join();
    assertThat(stale.keys()).isEmpty();
    assertThat(stale.ageNanos()).isGreaterThan(MILLISECONDS.toNanos(2000));

    cut = false;
    time.runMillis(2500);
    Changes healed = relay.changesSince(START).join();
    assertThat(healed.keys()).containsExactly(Key.of("a"));
    assertThat(healed.ageNanos()).isLessThan(MILLISECONDS.toNanos(200));
  }

  @Test
  void readersDoNotAddToTheBackendsLoad() {
    Mirror relay = relay();
    time.runMillis(1000);
    int before = polls;
    for (int i = 0; i < 1000; i++) {
      assertThat(relay.changesSince(START)).isCompleted();
    }

    assertThat(polls).isEqualTo(before);
  }

  @Test
  void aReaderThatTheUpstreamDisownsIsResetThoughTheRelayHasPassedIt() {
    backend.screenReaders(offset -> false);
    Mirror relay = Mirror.follow("b", backend, time);
    time.runMillis(500);
    backend.append(10, List.of(Key.of("a")));
    time.runMillis(500);

    assertThat(relay.changesSince(new Position(START.epoch(), 5)).join().from()).isNull();
    assertThat(relay.changesSince(START).join().from()).isEqualTo(START);
  }

  @Test
  void aRestartedRelayDoesNotMakeItsReadersStartAfresh() {
    backend.appendCommitted(Key.of("while it was down"));
    Mirror relay = relay();
    time.runMillis(500);
    CompletableFuture<Changes> answer = relay.changesSince(START);
    time.runMillis(10);

    assertThat(answer).isCompletedWithValue(backend.read(START));
  }

  @Test
  void aReaderThatWasAwayForTenMinutesIsAnsweredByTheRelayAlone() {
    Mirror relay = relay();
    time.runMillis(500);
    int writes = 0;
    for (int tenth = 0; tenth < 6000; tenth++) {
      for (int i = 0; i < 100; i++) {
        backend.appendCommitted(Key.of("k" + writes++));
      }
      time.runMillis(100);
    }
    time.runMillis(500);
    assertThat(backend.read(START).from()).as("the backend's log is too short").isNull();

    int named = 0;
    Changes changes = Changes.startAt(START);
    while (changes.more()) {
      changes = relay.changesSince(changes.to()).getNow(null);
      for (Key key : changes.keys()) {
        assertThat(key).isEqualTo(Key.of("k" + named++));
      }
    }
    assertThat(named).isEqualTo(writes);
  }

  @Test
  void logsThatShareABudgetKeepTheLatestChangesOfAll() {
    LogWindow budget = new LogWindow(10_000);
    RelayLog quiet = new RelayLog(budget);
    RelayLog busy = new RelayLog(budget);
    PackedKeys keys = PackedKeys.of(List.of(Key.of("k".repeat(800))));
    quiet.restartAt(START);
    busy.restartAt(START);
    quiet.append(new Position(1, 5), keys, List.of());
    assertThat(quiet.read(new Position(1, 3), time).keys()).hasSize(1);
    for (int offset = 1; offset <= 20; offset++) {
      busy.append(new Position(1, offset), keys, List.of());
    }
    quiet.trim();
    busy.trim();

    assertThat(quiet.read(new Position(1, 3), time)).isNull();
    assertThat(quiet.read(new Position(1, 5), time).keys()).isEmpty();
    assertThat(busy.read(new Position(1, 9), time)).isNull();
    assertThat(busy.read(new Position(1, 10), time).keys()).hasSize(10);
  }

  @Test
  void aNewEpochReachesItsReaders() {
    Mirror relay = relay();
    time.runMillis(500);
    backend = ChangeLog.origin(2, 1 << 20);
    time.runMillis(500);
    CompletableFuture<Changes> answer = relay.changesSince(START);
    time.runMillis(10);

    assertThat(answer).isCompletedWithValue(Changes.startAt(new Position(2, 0)));
  }

  /** Gives the backend a log with this many changes, in the same epoch as before. */
  private Position restoreTo(int changes) {
    backend = ChangeLog.origin(START.epoch(), 1 << 20);
    write(changes);
    return backend.head();
  }

  private void write(int changes) {
    for (int i = 0; i < changes; i++) {
      backend.appendCommitted(Key.of("k" + i));
    }
  }

  @Test
  void aRelayThatStartsAfterARestoreResetsTheReadersOfTheLostHistory() {
    Position lost = restoreTo(550);
    Position restored = restoreTo(50);
    Mirror relay = relay();
    time.runMillis(5000);
    CompletableFuture<Changes> answer = relay.changesSince(lost);
    time.runMillis(10);

    assertThat(answer).isCompletedWithValue(Changes.startAt(restored));
  }

  @Test
  void aResetThatGoesBackReachesAReaderThoughTheBackendSoonOvertakesIt() {
    Position lost = restoreTo(55);
    Mirror relay = relay();
    time.runMillis(550);
    Position restored = restoreTo(50);
    time.runMillis(100);
    write(20);
    time.runMillis(600);
    assertThat(relay.changesSince(lost)).isCompletedWithValue(Changes.startAt(restored));

    time.runMillis(1000);
    assertThat(relay.changesSince(restored).getNow(null).keys()).hasSize(20);
    assertThat(relay.changesSince(lost).getNow(null).from())
        .as("a reader of the new history may be at that offset too")
        .isEqualTo(lost);
  }

  @Test
  void aReaderFromARelayThatIsFurtherOnKeepsItsPlaceAndGetsEvidence() {
    Mirror relay = relay();
    time.runMillis(550);
    Position ahead = backend.appendCommitted(Key.of("a"));
    backend.appendCommitted(Key.of("b"));
    CompletableFuture<Changes> answer = relay.changesSince(ahead);
    time.runMillis(10);

    assertThat(answer)
        .isCompletedWithValue(
            new Changes(ahead, ahead, List.of(), MILLISECONDS.toNanos(50), false));
  }

  @Test
  void longKeysAreJoinedOnlyWhileTheyFitAnAnswer() {
    RelayLog log = new RelayLog(new LogWindow(1 << 30));
    log.restartAt(START);
    PackedKeys keys = PackedKeys.of(Collections.nCopies(1024, Key.of("k".repeat(Key.MAX_BYTES))));
    for (int offset = 1; offset <= 8; offset++) {
      log.append(new Position(1, offset), keys, List.of());
    }

    assertThat(log.read(START, time).to()).isEqualTo(new Position(1, 7));
  }

  @Test
  void stackedRelaysVouchOnlyForWhatTheyPassOn() {
    SplittableRandom random = new SplittableRandom(1);
    LongSupplier delay = () -> random.nextInt(10) == 0 ? random.nextInt(1500) : random.nextInt(20);
    Mirror first = Mirror.follow("b", link(backend, delay), time);
    List<Mirror> relays = List.of(first, Mirror.follow("b", link(first, delay), time));
    List<Long> writtenNanos = new ArrayList<>();
    Set<Key> seen = new HashSet<>();
    Position at = START;
    record Asked(long nanos, CompletableFuture<Changes> answer) {}
    List<Asked> asked = new ArrayList<>();
    int vouched = 0;
    time.runMillis(10_000);
    for (int step = 0; step < 20_000; step++) {
      time.runMillis(1 + random.nextInt(20));
      cut = random.nextInt(200) == 0 ? !cut : cut;
      backend.appendCommitted(Key.of("k" + writtenNanos.size()));
      writtenNanos.add(time.nanos());

      // A reader that is ahead of its relay waits for the upstream, so it may ask again meanwhile.
      asked.add(new Asked(time.nanos(), relays.get(random.nextInt(2)).changesSince(at)));
      Asked poll = asked.stream().filter(each -> each.answer().isDone()).findFirst().orElse(null);
      if (poll == null) {
        continue;
      }
      for (Asked each : asked) {
        Changes answer = each.answer().getNow(null);
        if (answer != null
            && answer.ageNanos() != Changes.NO_EVIDENCE
            && answer.to().offset() < writtenNanos.size()) {
          assertThat(answer.from()).isEqualTo(at);
          assertThat(writtenNanos.get((int) answer.to().offset()))
              .isGreaterThanOrEqualTo(each.nanos() - answer.ageNanos());
        }
      }
      asked.clear();
      Changes changes = poll.answer().join();
      assertThat(changes.from()).isEqualTo(at);
      seen.addAll(changes.keys());
      at = changes.to();
      assertThat((long) seen.size()).isEqualTo(at.offset());
      if (changes.ageNanos() != Changes.NO_EVIDENCE && seen.size() < writtenNanos.size()) {
        assertThat(writtenNanos.get(seen.size()))
            .as("the first write not passed on")
            .isGreaterThanOrEqualTo(poll.nanos() - changes.ageNanos());
        vouched++;
      }
    }
    assertThat(vouched).isGreaterThan(10_000);
  }

  @Test
  void aReaderThatHasCaughtUpIsToldWhyTheUpstreamKeepsFailing() {
    Mirror relay =
        Mirror.follow(
            "b",
            since ->
                cut
                    ? CompletableFuture.failedFuture(new IllegalStateException("run the SQL"))
                    : backend.changesSince(since),
            time);
    time.runMillis(1000);
    cut = true;
    time.runMillis(3000);
    assertThat(relay.changesSince(START).handle((changes, failure) -> "" + failure).join())
        .contains("run the SQL");
    cut = false;
    time.runMillis(200);
    assertThat(relay.changesSince(START).join().from()).isEqualTo(START);
  }
}
