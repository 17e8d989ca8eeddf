package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Reach;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two cells of three servers, each of which reads the same hundred keys. */
class ReachTest {
  private static final List<String> NAMES = List.of("a1", "a2", "a3", "b1", "b2", "b3");
  private static final String[] KEYS =
      IntStream.range(0, 100).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("ads");

  ReachTest() {
    NAMES.forEach(name -> fleet.start(name, settings -> settings).placeAmong(NAMES));
    fleet.time.pass(3 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 100", "0, 1, 200", "1, 1, 600"})
  void aKeyIsFetchedOnceWithinItsReach(float onServer, float inCell, long fetches) {
    limit(new Reach(onServer, inCell));

    readEverywhere();
    readEverywhere();

    assertThat(fetches()).isEqualTo(fetches);
  }

  @Test
  void aLimitThatNoControllerRenewsLapses() {
    limit(new Reach(1, 1));
    fleet.time.pass(4 * SECOND);

    readEverywhere();

    assertThat(fetches()).isEqualTo(100);
  }

  @Test
  void everyAskInAHerdButTheOneThatFetchesCountsAsSaved() {
    fleet.servers.values().forEach(server -> server.fetchReplies.delay(50 * MS, 0));

    readEverywhere();

    assertThat(total(Counter.FLEET_HOME_LOOKUPS)).isGreaterThanOrEqualTo(100);
    assertThat(total(Counter.SAVED_BY_CELL) + total(Counter.SAVED_BY_FLEET)).isEqualTo(500);
  }

  @Test
  void aDropReachesEveryServerThatFetchedForItself() {
    limit(new Reach(1, 1));
    readEverywhere();

    for (String key : KEYS) {
      origin.writeUnannounced(key);
      fleet.servers.get("a1").drop(origin, key);
    }
    fleet.time.pass(2 * SECOND);

    assertThat(readEverywhere()).allMatch(read -> read.content.equals("v1"));
  }

  private void limit(Reach reach) {
    fleet.servers.values().forEach(server -> server.backend(origin).limitReach(reach));
  }

  private List<Read> readEverywhere() {
    List<Read> reads = new ArrayList<>();
    fleet.servers.values().forEach(server -> reads.addAll(server.send(origin, KEYS)));
    fleet.time.pass(100 * MS);
    return reads;
  }

  private long fetches() {
    return total(Counter.FETCHES) - total(Counter.REFETCHES);
  }

  private long total(Counter counter) {
    return fleet.servers.values().stream()
        .mapToLong(server -> server.engine.measure().backends().get("ads").count(counter))
        .sum();
  }
}
