package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.Source;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aLongStopCostsNoValueFromAfterAFlush() {
    flushAndFill();

    assertThat(fetchesAfterRestart(10 * SECOND)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aPeerThatNeverHeardGivesNoDroppedValueToARestartedServer(int thousandsOfOthers) {
    fillEveryServer();
    cell.servers.get("b").hearsNoDrops = true;
    writeAndDrop(thousandsOfOthers);
    cell.servers.remove("a").host.kill();

    Server back = cell.start("c", 1, cell.servers.get("c").stop(), KeptDropsTest::anHourWithNoFeed);
    cell.join();

    assertThat(contentsAt(back)).containsOnly("v1");
  }

  @ParameterizedTest
  @CsvSource({"0, true", "20, true", "0, false"})
  void aLaggingReplicaGivesNoDroppedValueToARestartedServer(int thousandsOfOthers, boolean heeds) {
    writeAndDrop(thousandsOfOthers);
    ArenaStore kept = cell.servers.get("c").stop();
    cell.servers.values().forEach(server -> server.host.kill());
    Source replica = origin.replica(() -> 60 * SECOND);
    Source deaf =
        batch ->
            replica.fetch(
                new ForwardingBatch(batch) {
                  @Override
                  public long maxAgeNanos() {
                    return Long.MAX_VALUE;
                  }
                });

    Server back =
        cell.start("c", 1, kept, it -> anHourWithNoFeed(it).withSource(heeds ? replica : deaf));

    assertThat(contentsAt(back)).containsOnly(heeds ? "v1" : Server.Read.FAILED);
  }

  private void writeAndDrop(int thousandsOfOthers) {
    for (String key : KEYS) {
      origin.writeUnannounced(key);
      dropper.drop(origin, key);
    }
    dropOthers(thousandsOfOthers);
    time.pass(5 * SECOND);
  }

  private List<String> contentsAt(Server server) {
    List<Server.Read> reads = server.send(origin, KEYS);
    time.pass(500 * MS);
    return reads.stream().map(read -> read.content).toList();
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
