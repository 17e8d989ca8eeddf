package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.internal.peer.Warming.Need;
import io.tailblame.internal.store.ArenaStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a server with a new JVM and its fleet ask of each other. */
class WarmingTest {
  private static final List<String> NAMES = List.of("a1", "a2", "b1", "b2", "c1", "c2");

  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("stock");
  private final Map<String, ArenaStore> memories = new HashMap<>();
  private int nextKey;

  @Test
  void aColdServerTakesOverItsKeysGradually() {
    List<Server> warm = start(NAMES.subList(1, 6), false);
    Server cold = start(List.of("a1"), true).get(0);

    readNewKeys(warm, SECOND / 2);
    int atFirst = cold.fetches;
    assertThat(cold.pool.warming().takesAllAsks()).isFalse();
    readNewKeys(warm, 3 * SECOND);
    assertThat(cold.pool.warming().takesAllAsks()).isTrue();
    cold.pool.warming().end();
    cold.fetches = 0;
    int keys = readNewKeys(warm, 2 * SECOND);

    assertThat(cold.fetches).isGreaterThan(keys / 8).isGreaterThan(20 * atFirst);
  }

  @ParameterizedTest
  @CsvSource({"a2, false", "b1, true"})
  void aCrashedServerTakesItsKeysSoonerIfTheirSparesCrashedToo(String other, boolean sooner) {
    readNewKeys(start(NAMES, false), SECOND);
    List<String> crashed = List.of("a1", other);
    crashed.forEach(name -> memories.put(name, fleet.servers.remove(name).crash()));
    fleet.time.pass(SECOND);

    Server back = start(crashed, true).get(0);
    assertThat(back.pool.warming().takesAllAsks()).isFalse();
    fleet.time.pass(1500 * MS);

    assertThat(back.pool.warming().takesAllAsks()).isEqualTo(sooner);
  }

  @Test
  void aColdServerIsNotHurriedWhileHalfTheFleetIsWarm() {
    start(NAMES.subList(0, 3), false);

    assertThat(start(NAMES.subList(3, 6), true))
        .allMatch(server -> server.pool.warming().need() == Need.WHEN_WARM);
  }

  @Test
  void whenEveryServerIsColdAllAreNeededAndTakeAllTheirKeysAtOnce() {
    for (Server server : start(NAMES, true)) {
      assertThat(server.pool.warming().need()).isEqualTo(Need.NOW);
      assertThat(server.pool.warming().takesAllAsks()).isTrue();
    }
  }

  @Test
  void theNeedEndsOnceEnoughOthersHaveWarmedUp() {
    List<Server> all = start(NAMES, true);

    all.subList(0, 3).forEach(server -> server.pool.warming().end());
    fleet.time.pass(100 * MS);

    assertThat(all.get(5).pool.warming().need()).isEqualTo(Need.WHEN_WARM);
  }

  @Test
  void aServerIsNeededOnlyOnceItHasLookedForPeersInVain() {
    Server alone = fleet.start("a1", same -> same);
    alone.pool.warming().begin();

    fleet.time.pass(SECOND);
    assertThat(alone.pool.warming().need()).isEqualTo(Need.WHEN_WARM);
    fleet.time.pass(5 * SECOND);
    assertThat(alone.pool.warming().need()).isEqualTo(Need.NOW);
  }

  @Test
  void aColdServerIsNeededSoonIfMostWarmServersCannotKeepUp() {
    List<Server> warm = start(NAMES.subList(1, 6), false);
    warm.subList(0, 4).forEach(this::limp);
    Server cold = start(List.of("a1"), true).get(0);

    readNewKeys(List.of(warm.get(4), cold), 3 * SECOND);

    assertThat(cold.pool.warming().need()).isEqualTo(Need.SOON);
  }

  /** Starts servers, and returns when they are all home to keys. */
  private List<Server> start(List<String> names, boolean cold) {
    List<Server> all =
        names.stream().map(name -> fleet.start(name, 1, memoryOf(name), same -> same)).toList();
    for (Server server : all) {
      if (cold) {
        server.pool.warming().begin();
      }
      server.placeAmong(NAMES);
    }
    while (!all.stream().allMatch(server -> server.pool.serving().toCompletableFuture().isDone())) {
      fleet.time.pass(10 * MS);
    }
    fleet.time.pass(20 * MS);
    return all;
  }

  private ArenaStore memoryOf(String name) {
    return memories.containsKey(name) ? memories.remove(name) : Server.emptyStore();
  }

  /** Stalls a server for 30 ms in every 70. */
  private void limp(Server server) {
    server.host.pause();
    fleet.time.after(30 * MS, () -> server.host.resume(fleet.random));
    fleet.time.after(70 * MS, () -> limp(server));
  }

  /** Returns how many keys it read. */
  private int readNewKeys(List<Server> readers, long nanos) {
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < nanos / MS; page++) {
      reads.addAll(readers.get(page % readers.size()).send(origin, "k" + nextKey++));
      fleet.time.pass(MS);
    }
    fleet.time.pass(200 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    return reads.size();
  }
}
