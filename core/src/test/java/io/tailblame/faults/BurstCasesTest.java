package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that did not change are kept, and those that are lost come back gently. */
class BurstCasesTest {
  private static final String[] KEYS =
      IntStream.range(0, 200).mapToObj(i -> "key" + i).toArray(String[]::new);
  private static final int MANY_KEYS = 5000;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings);

  @ParameterizedTest
  @ValueSource(ints = {10_000, 50_000, 200_000})
  void changesToOtherKeysDuringASlowFetchCostNoEntry(int changesASecond) {
    ChangeLog log = ChangeLog.origin(1, 64 << 20);
    server.feeds = unused -> log;
    server.fetchReplies.delay(300 * MS, 0);
    time.pass(SECOND);

    server.send(origin, KEYS);
    for (int ms = 0; ms < 1000; ms++) {
      for (int i = 0; i < changesASecond / 1000; i++) {
        log.appendCommitted(Key.of("other " + ms + " " + i));
      }
      time.pass(MS);
    }
    time.pass(3 * SECOND);

    assertThat(server.send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void dropsOfOtherKeysDuringAFetchCostNoEntry() {
    server.fetchReplies.delay(300 * MS, 0);
    time.pass(SECOND);

    server.send(origin, KEYS);
    time.pass(100 * MS);
    IntStream.range(0, 10_000).forEach(i -> server.drop(origin, "other" + i));
    time.pass(3 * SECOND);

    assertThat(server.send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void noPageWaitsForAHotKeyAfterAReset() {
    server.fetchReplies.delay(100 * MS, 0);
    time.pass(SECOND);
    server.read(origin, "hot");
    time.pass(5 * SECOND);

    origin.restart();
    origin.write("hot");
    for (int read = 0; read < 60; read++) {
      assertThat(server.read(origin, "hot").hit).isTrue();
      time.pass(50 * MS);
    }

    assertThat(server.fetches).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackendGetsLittleMoreThanItCanServeWhenItsFeedIsResetOrSilent(boolean reset) {
    Workers backend = new Workers(4, 10 * MS);
    Server server = warmServerOf(backend);
    if (reset) {
      origin.restart();
    } else {
      server.feedReplies.hold();
    }

    readAtRandom(server, 2 * SECOND);
    backend.longestWaitNanos = 0;
    long fetches = backend.fetches;
    readAtRandom(server, 3 * SECOND);

    assertThat(backend.longestWaitNanos).isLessThan(200 * MS);
    assertThat(backend.fetches - fetches).as("it can serve 1,280").isBetween(1100L, 1400L);
  }

  @Test
  void aBackendThatIsSlowWithNoQueueIsNotHeldBackForLong() {
    Workers backend = new Workers(1000, 10 * MS);
    Server server = warmServerOf(backend);
    backend.serviceNanos = 150 * MS;
    origin.restart();
    readAtRandom(server, 2 * SECOND);

    assertThat(readAtRandom(server, SECOND)).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aBackendWhoseQueueGivesWayToAShortDelayIsNotHeldBackForLong() {
    Workers backend = new Workers(2, 10 * MS);
    Server server = warmServerOf(backend);
    server.feedReplies.hold();
    readAtRandom(server, 5 * SECOND);
    backend.freeNanos.addAll(Collections.nCopies(1000, 0L));
    backend.serviceNanos = 70 * MS;
    readAtRandom(server, 6 * SECOND);

    assertThat(readAtRandom(server, SECOND)).allMatch(read -> read.content.equals("v0"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartedServerDoesNotHoldBackABackendThatItHasNeverTimed(boolean reset) {
    time.pass(SECOND);
    server.read(origin, "kept");
    ArenaStore kept = server.stop();
    if (reset) {
      origin.restart();
    }
    time.pass(10 * SECOND);
    Server restarted = cell.start("a", 1, kept, settings -> settings);
    restarted.fetchReplies.delay(150 * MS, 0);
    if (!reset) {
      restarted.feedReplies.hold();
    }
    time.pass(3 * SECOND);

    List<Read> reads = readAtRandom(restarted, 4 * SECOND);

    assertThat(reads.stream().filter(read -> !read.content.equals("v0")).count()).isZero();
  }

  @Test
  void theOperatorIsToldOfARefillAndItsCauseWhileItLasts() {
    time.pass(SECOND);
    server.send(origin, KEYS);
    time.pass(SECOND);
    assertThat(conditions()).isEmpty();

    origin.log().restartAt(new Position(99, 0), "the table was truncated");
    for (int second = 0; second < 30; second++) {
      time.pass(SECOND);
      server.read(origin, KEYS[second]);
      assertThat(conditions().get(Condition.REFILLING)).contains("the table was truncated");
    }
    time.pass(25 * SECOND);

    assertThat(conditions()).isEmpty();
  }

  @Test
  void aResetWithNoReasonIsExplainedByItsPositions() {
    time.pass(SECOND);
    origin.restart();
    time.pass(SECOND);
    assertThat(conditions().get(Condition.REFILLING)).contains("new epoch");

    IntStream.range(0, 50_000).forEach(i -> origin.log().appendCommitted(Key.of("other" + i)));
    time.pass(SECOND);
    assertThat(conditions().get(Condition.REFILLING)).contains("Keep a longer log");
  }

  private Server warmServerOf(Workers backend) {
    Server warm = cell.start("a", settings -> settings.withSource(backend));
    time.pass(SECOND);
    for (int key = 0; key < MANY_KEYS; key++) {
      warm.read(origin, "key" + key);
    }
    return warm;
  }

  /** Makes a thousand lookups a second, and returns them. */
  private List<Read> readAtRandom(Server from, long forNanos) {
    List<Read> reads = new ArrayList<>();
    for (long nanos = 0; nanos < forNanos; nanos += MS) {
      reads.addAll(from.send(origin, "key" + cell.random.nextInt(MANY_KEYS)));
      time.pass(MS);
    }
    time.pass(200 * MS);
    return reads;
  }

  /** A backend that serves its fetches in order. */
  private final class Workers implements Source {
    private final PriorityQueue<Long> freeNanos = new PriorityQueue<>();
    long serviceNanos;
    long longestWaitNanos;
    long fetches;

    Workers(int count, long serviceNanos) {
      this.serviceNanos = serviceNanos;
      freeNanos.addAll(Collections.nCopies(count, 0L));
    }

    @Override
    public void fetch(Batch batch) {
      for (int i = 0; i < batch.keys().size(); i++) {
        int index = i;
        Value value = origin.value(batch.keys().get(i).toString());
        long waitNanos = Math.max(0, freeNanos.remove() - time.now());
        freeNanos.add(time.now() + waitNanos + serviceNanos);
        longestWaitNanos = Math.max(longestWaitNanos, waitNanos);
        fetches++;
        time.after(waitNanos + serviceNanos, () -> batch.answer(index, value));
      }
    }
  }

  private Map<Condition, String> conditions() {
    return server.engine.measure().backends().get(origin.name).conditions();
  }
}
