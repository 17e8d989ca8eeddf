package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no feed, the drops that a server kept should not bar values that they never ended. */
class KeptDropsTest {
  private static final String[] KEYS =
      IntStream.range(0, 50).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private final Server dropper = cell.start("a", KeptDropsTest::anHourWithNoFeed);

  @BeforeEach
  void startPeers() {
    List.of("b", "c").forEach(name -> cell.start(name, KeptDropsTest::anHourWithNoFeed));
    cell.join();
  }

  @Test
  void aRestartAfterAFewDropsOfOtherKeysCostsNoFetch() {
    fillEveryServer();
    dropOthers(1);

    assertThat(fetchesAfterRestart(0)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Drops that were not kept bar every older value, though peers know their keys",
      withExceptions = AssertionError.class)
  void aRestartAfterMoreDropsThanAreKeptCostsNoFetch() {
    fillEveryServer();
    dropOthers(20);

    assertThat(fetchesAfterRestart(0)).isZero();
  }

  @Test
  void aShortStopCostsNoValueFromAfterAFlush() {
    flushAndFill();

    assertThat(fetchesAfterRestart(SECOND)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A kept drop is dated later by the length of the stop",
      withExceptions = AssertionError.class)
  void aLongStopCostsNoValueFromAfterAFlush() {
    flushAndFill();

    assertThat(fetchesAfterRestart(10 * SECOND)).isZero();
  }

  private static BackendSettings anHourWithNoFeed(BackendSettings settings) {
    return settings.withFeed(null).withMaxStalenessNanos(3600 * SECOND);
  }

  private void dropOthers(int thousands) {
    for (int key = 1; key <= 1000 * thousands; key++) {
      dropper.drop(origin, "other" + key);
      if (key % 1000 == 0) {
        time.pass(10 * MS);
      }
    }
    time.pass(4 * SECOND);
  }

  private void flushAndFill() {
    dropper.drop(origin, "{}*");
    time.pass(5 * SECOND);
    fillEveryServer();
  }

  private void fillEveryServer() {
    cell.servers.values().forEach(this::read);
  }

  /** Returns what the cell fetches when the restarted server reads every key. */
  private int fetchesAfterRestart(long downNanos) {
    ArenaStore kept = cell.servers.remove("c").stop();
    time.pass(downNanos);
    Server back = cell.start("c", 1, kept, KeptDropsTest::anHourWithNoFeed);
    cell.join();
    time.pass(3 * SECOND);
    cell.servers.values().forEach(server -> server.fetches = 0);
    read(back);
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }

  private void read(Server server) {
    List<Server.Read> reads = server.send(origin, KEYS);
    time.pass(500 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }
}
