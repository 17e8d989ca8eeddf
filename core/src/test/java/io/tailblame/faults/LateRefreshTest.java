package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry that is being read is replaced just before it ends, once for the cell. */
class LateRefreshTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b", "c");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @Test
  void aHotKeyThatIsRewrittenAllTheTimeIsFetchedOnceALease() {
    start(true, 8 * MS);

    readAndWrite(15 * SECOND, "a", "b", "c");

    assertThat(total(Counter.FETCHES) - total(Counter.FIRST_SIGHTING_FETCHES)).isEqualTo(10);
  }

  @ParameterizedTest(name = "feed: {0}")
  @ValueSource(booleans = {false, true})
  void noPageWaitsForASlowBackendsHotKeyThoughOnlyCopiesAreRead(boolean feed) {
    start(feed, 150 * MS);
    readAndWrite(SECOND, "a", "c");

    assertThat(readAndWrite(10 * SECOND, "a", "c")).allMatch(read -> read.hit);
    assertThat(total(Counter.FETCHES) - total(Counter.FIRST_SIGHTING_FETCHES)).isBetween(9L, 11L);
  }

  @Test
  void aKeyThatIsNoLongerReadIsNotRefreshed() {
    start(false, 100 * MS);

    readAndWrite(400 * MS, "a", "b", "c");
    time.pass(5 * SECOND);

    assertThat(total(Counter.FETCHES)).isEqualTo(total(Counter.FIRST_SIGHTING_FETCHES));
  }

  @Test
  void aBackendThatHasSlowedGetsRefreshesOfWarmKeysOnlyOnceTheControllerFindsRoom() {
    startAndSlowDown();
    readEvery(250 * MS, 5 * SECOND, "b");
    assertThat(total(Counter.REFRESHES)).isZero();

    cell.servers.values().forEach(server -> server.grant(origin, 0));
    readEvery(250 * MS, 2 * SECOND, "b");

    assertThat(readEvery(250 * MS, 5 * SECOND, "b")).allMatch(read -> read.hit);
  }

  @Test
  void aBackendThatHasSlowedGetsRefreshesOfHotKeysWithNoController() {
    startAndSlowDown();
    readAndWrite(SECOND, "a", "b");

    assertThat(readAndWrite(8 * SECOND, "a", "b")).allMatch(read -> read.hit);
  }

  private void startAndSlowDown() {
    start(false, 10 * MS);
    IntStream.range(0, 20).forEach(unused -> timeTheBackendAt(10 * MS));
    timeTheBackendAt(150 * MS);
  }

  @Test
  void aHomeWithAFetchBudgetRefusesACopysRefreshAndNobodyElseMakesIt() {
    start(false, 100 * MS);
    Allocation limited = Allocation.SHARED.withFetchBudgets(Map.of(origin.name, 8f));
    cell.servers.get("b").engine.apply(new Policy(new PolicyVersion(1, "c", 0), limited));

    readAndWrite(1400 * MS, "a", "b", "c");
    time.pass(SECOND);

    assertThat(total(Counter.FETCHES)).isEqualTo(total(Counter.FIRST_SIGHTING_FETCHES));
  }

  private void start(boolean feed, long latencyNanos) {
    for (String name : List.of("a", "b", "c")) {
      cell.start(name, settings -> feed ? settings : settings.withFeed(null));
    }
    cell.join();
    timeTheBackendAt(latencyNanos);
  }

  private void timeTheBackendAt(long latencyNanos) {
    cell.servers.values().forEach(server -> server.fetchReplies.delay(latencyNanos, 0));
    String[] keys =
        IntStream.range(0, 60).mapToObj(i -> time.now() + ":" + i).toArray(String[]::new);
    cell.servers.get("a").send(origin, keys);
    time.pass(500 * MS);
  }

  private List<Read> readAndWrite(long forNanos, String... readers) {
    return readEvery(10 * MS, forNanos, readers);
  }

  private List<Read> readEvery(long stepNanos, long forNanos, String... readers) {
    List<Read> reads = new ArrayList<>();
    for (long nanos = 0; nanos < forNanos; nanos += stepNanos) {
      origin.write(KEY);
      for (String reader : readers) {
        reads.addAll(cell.servers.get(reader).send(origin, KEY));
      }
      time.pass(stepNanos);
    }
    return reads;
  }

  private long total(Counter counter) {
    return cell.servers.values().stream()
        .mapToLong(server -> server.engine.measure().backends().get(origin.name).count(counter))
        .sum();
  }
}
