package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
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
    origin.announce("{group}*");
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
  void aKeyThatChangesWhileItsRefetchIsInFlightIsRefetchedAgain() {
    Server server = warm(true);
    server.fetchReplies.hold();
    origin.write(KEYS[0]);
    time.pass(SECOND);
    origin.write(KEYS[0]);
    time.pass(300 * MS);
    server.fetchReplies.heal();
    time.pass(5 * SECOND);

    assertThat(server.read(origin, KEYS[0])).matches(read -> read.hit && read.content.equals("v2"));
  }

  @Test
  void aBackendSlowEnoughToHoldUpPagesGetsThemOneAtATime() {
    assertThat(refetchesOnceSlowedTo(warm(true), 100 * MS)).isBetween(40L, 50L);
  }

  @Test
  void aSlowBackendGetsNoneWhileItsAnswersCostAPageLittle() {
    assertThat(refetchesOnceSlowedTo(warmWithNoController(), 5 * MS)).isZero();
  }

  @Test
  void writesAloneCauseNoFetches() {
    Server server = warmWithNoController();
    time.pass(60 * SECOND);
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isLessThanOrEqualTo(105);
  }

  @Test
  void refetchesKeepUpWithTheWritesOfASlowBackendThatIsNeverIdle() {
    Server server = warm(true);
    server.fetchReplies.delay(100 * MS, 0);
    List<Read> reads = new ArrayList<>();

    // Twenty-five keys change each second, and each is next read three seconds later.
    for (int step = 0; step < 1000; step++) {
      origin.write(KEYS[step % KEYS.length]);
      reads.addAll(server.send(origin, KEYS[(step + 25) % KEYS.length]));
      time.pass(40 * MS);
    }

    assertThat(reads.subList(750, 1000)).filteredOn(read -> !read.hit).hasSizeLessThan(25);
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
  void aServerWithNoGrantMakesNone() {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    readAll(server);
    writeAll();
    time.pass(5 * SECOND);

    assertThat(server.fetches).isEqualTo(100);
  }

  @Test
  void aGrantSetsTheirRateAndLapsesWithNoController() {
    Server server = cell.start("a", settings -> settings);
    time.pass(SECOND);
    readAll(server);
    writeAll();
    time.pass(2 * SECOND);

    server.backend(origin).grant(8f);
    time.pass(6 * SECOND);

    assertThat(server.fetches).isEqualTo(100 + 3 * 8);
  }

  @Test
  void serversWithASmallGrantDoNotAllSpendItAtOnce() {
    List<Server> servers =
        IntStream.range(0, 40).mapToObj(i -> cell.start("s" + i, settings -> settings)).toList();
    time.pass(SECOND);
    servers.forEach(this::readAll);
    writeAll();
    time.pass(SECOND);
    servers.forEach(server -> server.grant(origin, 0.2f));
    IntSupplier fetches = () -> servers.stream().mapToInt(server -> server.fetches).sum();

    for (int second = 0; second < 10; second++) {
      int before = fetches.getAsInt();
      time.pass(SECOND);
      assertThat(fetches.getAsInt() - before).isBetween(1, 20);
    }
  }

  @Test
  void aGrantThatIsTakenBackEndsThemAtOnce() {
    Server server = cell.start("a", settings -> settings);
    server.fetchReplies.delay(20 * MS, 0);
    time.pass(SECOND);
    readAll(server);
    writeAll();
    server.backend(origin).grant(1000f);
    time.pass(1500 * MS);
    int before = server.fetches;

    server.backend(origin).grant(null);
    time.pass(2 * SECOND);

    assertThat(server.fetches).isEqualTo(before).isBetween(101, 199);
  }

  @Test
  void aKeyThatKeepsChangingIsRefetchedOnlyOnceItStops() {
    Server server = warm(true);
    for (int step = 0; step < 25; step++) {
      origin.write(KEYS[0]);
      time.pass(200 * MS);
    }
    assertThat(server.fetches).isEqualTo(100);

    time.pass(2 * SECOND);
    assertThat(server.fetches).isEqualTo(101);
  }

  /** Returns a server that holds every key, and has a large grant. */
  private Server warm(boolean refresh) {
    Server server = cell.start("a", settings -> settings.withRefresh(refresh));
    time.pass(SECOND);
    readAll(server);
    server.grant(origin, 1000);
    return server;
  }

  /** Returns a server that holds every key, and has just measured a thousand lookups. */
  private Server warmWithNoController() {
    Server server = cell.start("a", settings -> settings.withRefresh(true));
    time.pass(SECOND);
    for (int i = 0; i < 10; i++) {
      readAll(server);
    }
    server.engine.measure();
    return server;
  }

  /** Returns how many of a hundred changed entries are fetched again, once it is known slow. */
  private long refetchesOnceSlowedTo(Server server, long delayNanos) {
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
