package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Changed entries are fetched again before anyone asks, but only with what the backend can spare.
 */
class RefetchTest {
  private static final String[] KEYS =
      IntStream.range(0, 100).mapToObj(i -> "key" + i).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @Test
  void aChangedEntryIsAHitLongAfterItsLeaseEnded() {
    Server server = warm(true);
    writeAll();
    origin.write("never cached");
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(200);
    assertThat(readAll(server)).allMatch(read -> read.hit && read.content.equals("v1"));
  }

  @Test
  void whenThePolicyAsksAFewKeysThatAreNotHeldAreFetchedToo() {
    Server server = warm(true);
    server.prefetch(origin);
    origin.write(KEYS[0]);
    IntStream.range(0, 50).forEach(i -> origin.write("new" + i));
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(105);
    assertThat(server.read(origin, "new0")).matches(read -> read.hit && read.content.equals("v1"));
  }

  @Test
  void aNamedKeyThatNoLookupMayUseIsNotFetched() {
    Server server = warm(true);
    server.prefetch(origin);
    origin.write(KEYS[0]);
    origin.write("k".repeat(Key.MAX_BYTES + 1));
    origin.write("k".repeat(Key.MAX_BYTES));
    time.pass(5 * SECOND);
    assertThat(server.fetches).isEqualTo(102);
    assertThat(server.read(origin, "k".repeat(Key.MAX_BYTES)).hit).isTrue();
  }

  @Test
  void nothingIsFetchedWithRefreshOff() {
    Server server = warm(false);
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(100);
  }

  @Test
  void onlyOneIsInFlightAndAChangeThatOvertakesItIsNotLost() {
    Server server = warm(true);
    server.fetchReplies.hold();
    writeAll();
    time.pass(SECOND);
    assertThat(server.fetches).isEqualTo(101);

    writeAll();
    time.pass(300 * MS);
    server.fetchReplies.heal();
    time.pass(2 * SECOND);
    assertThat(readAll(server)).allMatch(read -> read.content.equals("v2"));
  }

  @Test
  void aSlowBackendGetsNoneWhileItsAnswersCostAPageLittle() {
    assertThat(refetchesOnceSlowedTo(5 * MS)).isZero();
  }

  @Test
  void aBackendSlowEnoughToHoldUpPagesGetsThemOneAtATime() {
    assertThat(refetchesOnceSlowedTo(100 * MS)).isBetween(40L, 50L);
  }

  @Test
  void oneLuckyBatchDoesNotMakeTheUsualSpeedLookSlow() {
    Server server = cell.start("a", settings -> settings);
    server.fetchReplies.delay(10 * MS, 0);
    time.pass(SECOND);
    IntStream.range(0, 20).forEach(unused -> readAll(server));
    server.engine.measure();
    for (long delayNanos : new long[] {MS, 10 * MS}) {
      server.fetchReplies.delay(delayNanos, 0);
      server.send(origin, Stream.of(KEYS).map(key -> delayNanos + key).toArray(String[]::new));
      time.pass(300 * MS);
    }
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(400);
  }

  @Test
  void aFewQuickProbesDoNotMakeRealTrafficLookSlow() {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    server.send(origin, Stream.of(KEYS).limit(20).map(key -> "probe" + key).toArray(String[]::new));
    time.pass(SECOND);
    server.fetchReplies.delay(10 * MS, 0);
    IntStream.range(0, 20).forEach(unused -> readAll(server));
    server.engine.measure();
    server.send(origin, Stream.of(KEYS).map(key -> "other" + key).toArray(String[]::new));
    time.pass(300 * MS);
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(320);
  }

  @Test
  void aFailingBackendGetsNone() {
    Server server = warm(true);
    server.refused = 1;
    server.send(origin, "a", "b", "c");
    time.pass(300 * MS);
    writeAll();
    time.pass(2 * SECOND);

    assertThat(server.fetches).isEqualTo(103);
  }

  @Test
  void aBackendWithAFetchBudgetGetsNoneUntilItLapses() {
    Server server = warm(true);
    Allocation limited = Allocation.SHARED.withFetchBudgets(Map.of(origin.name, 8f));
    server.engine.apply(new Policy(new PolicyVersion(1, "c", 0), limited));
    time.pass(300 * MS);
    writeAll();
    time.pass(4 * SECOND);
    assertThat(server.fetches).isEqualTo(100);

    time.pass(4 * SECOND);
    assertThat(server.fetches).isGreaterThan(100);
  }

  @Test
  void writesAloneCauseNoFetches() {
    Server server = warm(true);
    time.pass(60 * SECOND);
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isLessThanOrEqualTo(105);
  }

  @Test
  void aCacheThatHasSavedNoFetchAddsNone() {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    readAll(server);
    server.engine.measure();
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(100);
  }

  /** Returns a server that holds every key, and has just measured a thousand lookups. */
  private Server warm(boolean refresh) {
    Server server = cell.start("a", settings -> settings.withRefresh(refresh));
    time.pass(SECOND);
    for (int i = 0; i < 10; i++) {
      readAll(server);
    }
    server.engine.measure();
    return server;
  }

  /** Returns how many of a hundred changed entries are fetched again, once it is known slow. */
  private long refetchesOnceSlowedTo(long delayNanos) {
    Server server = warm(true);
    server.fetchReplies.delay(delayNanos, 0);
    server.send(origin, Stream.of(KEYS).map(key -> "other" + key).toArray(String[]::new));
    time.pass(300 * MS);
    writeAll();
    time.pass(5 * SECOND);
    return server.fetches - 2L * KEYS.length;
  }

  private List<Read> readAll(Server server) {
    List<Read> reads = server.send(origin, KEYS);
    time.pass(50 * MS);
    return reads;
  }

  private void writeAll() {
    Stream.of(KEYS).forEach(origin::write);
  }
}
