package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which entries outlast a server's clean stop and start. */
class DeployTest {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @Test
  void aServerWhoseFeedWasResetIsFilledBeforeItServes() {
    start(Server.CAPACITY_BYTES);
    cell.servers.forEach((name, server) -> server.feeds = each -> each.ownLog(name));
    time.pass(3 * SECOND);
    List<String> keys = keys("k", 2000);
    read("a", keys);
    time.pass(SECOND);

    ArenaStore kept = stop("b");
    Server back = cell.start("b", 1, kept, settings -> settings);
    back.feeds = each -> each.ownLog("b again");
    cell.servers.values().forEach(server -> server.pool.setMembers(cell.servers.keySet()));
    while (!back.pool.serving().toCompletableFuture().isDone()) {
      time.pass(Time.MS);
    }
    back.send(origin, keys.toArray(String[]::new));
    time.pass(SECOND);

    assertThat(back.fetches).isLessThan(10);
  }

  @Test
  void aPeerThatTakesNoEntriesHoldsUpNoOthers() {
    start(Server.CAPACITY_BYTES);
    Server a = cell.servers.get("a");
    Server b = cell.servers.get("b");
    List<String> handed =
        keys("k", 200_000).stream().filter(key -> b.pool.isHome(Key.of(key))).toList();
    read("b", handed);
    cell.servers.get("c").pool.setMembers(List.of("a")); // It cannot dial b, but answers its pings.

    stop("b");

    List<String> taken = handed.stream().filter(key -> a.pool.isHome(Key.of(key))).toList();
    time.pass(3 * SECOND);
    int before = a.fetches;
    read("a", taken);
    assertThat(taken).hasSizeGreaterThan(15_000);
    assertThat(a.fetches - before).isLessThan(100);
  }

  @Test
  void aLateNewcomerThatTakesNoEntriesHoldsUpNoEarlierOne() {
    origin.paddingBytes = key -> 20_000;
    start(64 << 20);
    read("a", keys("k", 6000));
    Server first = joinHalfKnowing("d");
    time.pass(3 * SECOND);
    long held = entriesOf(first);

    joinHalfKnowing("e");
    time.pass(SECOND);
    first.pool.setMembers(cell.servers.keySet());
    time.pass(2 * SECOND);

    assertThat(held).isLessThan(700);
    assertThat(entriesOf(first)).isGreaterThan(1100);
  }

  /** Starts an empty server that answers its peers' pings, but pulls from only one of them. */
  private Server joinHalfKnowing(String name) {
    Server newcomer = cell.start(name, 1, new ArenaStore(64 << 20).successor(), it -> it);
    newcomer.pool.setMembers(List.of("c"));
    NAMES.forEach(peer -> cell.servers.get(peer).pool.setMembers(cell.servers.keySet()));
    return newcomer;
  }

  private long entriesOf(Server server) {
    return server.engine.store().usage().get(origin.name).entries();
  }

  @Test
  void largeHotKeysOutlastARollingDeploy() {
    start(1 << 19);
    List<String> small = keys("k", 30_000);
    List<String> hot = keys("h".repeat(1000), 30);
    for (int round = 0; round < 8; round++) {
      NAMES.forEach(name -> read(name, small));
    }
    for (int round = 0; round < 600; round++) {
      NAMES.forEach(name -> read(name, hot));
    }
    long[] before = NAMES.stream().mapToLong(name -> read(name, hot)).toArray();

    for (String name : NAMES) {
      cell.start(name, 1, stop(name), settings -> settings);
      cell.join();
      time.pass(3 * SECOND);
    }

    for (int i = 0; i < before.length; i++) {
      long now = read(NAMES.get(i), hot);
      assertThat(10 * now).isGreaterThanOrEqualTo(9 * before[i]);
    }
  }

  @Test
  void aBackendWithALongerBoundAndNoFeedIsHandedOver() {
    NAMES.forEach(
        name ->
            cell.start(
                name, settings -> settings.withFeed(null).withMaxStalenessNanos(3600 * SECOND)));
    cell.join();
    List<String> keys = keys("k", 1000);
    read("b", keys);
    time.pass(3 * SECOND);

    stop("b");
    int before = cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
    read("a", keys);
    time.pass(SECOND);

    assertThat(cell.servers.values().stream().mapToInt(server -> server.fetches).sum() - before)
        .isLessThan(keys.size() / 10);
  }

  @Test
  void aServerThatKeptOnlyAnotherBackendsEntriesWaitsToBeFilled() {
    Origin fed = cell.addOrigin("prices");
    UnaryOperator<BackendSettings> stockHasNoFeed =
        it ->
            it.name().equals(fed.name)
                ? it
                : it.withFeed(null).withMaxStalenessNanos(3600 * SECOND);
    NAMES.forEach(name -> cell.start(name, stockHasNoFeed));
    cell.join();
    List<String> keys = keys("k", 12_000);
    read("b", keys);
    cell.servers.get("b").read(fed, "kept");
    time.pass(3 * SECOND);

    assertThat(waitsToBeFilled(cell.start("b", 1, stop("b"), stockHasNoFeed))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, 0, false",
    "false, true, 0, false",
    "false, true, 30, true",
    "false, false, 3000, false"
  })
  void aServerWaitsToBeFilledOnlyForEntriesThatPeersCanGiveBack(
      boolean otherHasFeed, boolean otherIsPooled, int otherKeys, boolean waits) {
    Origin other = cell.addOrigin("prices");
    UnaryOperator<BackendSettings> settings =
        it ->
            otherHasFeed || it.name().equals(origin.name)
                ? it
                : it.withPooled(otherIsPooled).withFeed(null).withMaxStalenessNanos(3600 * SECOND);
    NAMES.forEach(name -> cell.start(name, settings));
    cell.join();
    read("b", keys("k", 12_000));
    keys("p", otherKeys).forEach(key -> cell.servers.get("b").read(other, key));
    time.pass(3 * SECOND);

    assertThat(waitsToBeFilled(cell.start("b", 1, stop("b"), settings))).isEqualTo(waits);
  }

  /** Runs until a server that has just started is ready. */
  private boolean waitsToBeFilled(Server back) {
    cell.servers.values().forEach(server -> server.pool.setMembers(NAMES));
    CompletableFuture<Void> serving = back.pool.serving().toCompletableFuture();
    boolean waited = false;
    for (int ms = 0; ms < 3000 && !serving.isDone(); ms++) {
      time.pass(Time.MS);
      waited |=
          back.engine
              .measure()
              .backends()
              .get(origin.name)
              .conditions()
              .containsKey(Condition.TAKING_OVER);
    }
    assertThat(serving).isDone();
    return waited;
  }

  @Test
  void aStandInsCopiesGoBackToAHomeThatCrashed() {
    start(Server.CAPACITY_BYTES);
    Server crashed = cell.servers.get("b");
    List<String> keys =
        keys("k", 900).stream().filter(key -> crashed.pool.isHome(Key.of(key))).toList();
    NAMES.forEach(name -> read(name, keys));

    Server back = cell.start("b", settings -> settings);
    cell.join();
    time.pass(3 * SECOND);
    read("b", keys);

    assertThat(back.fetches).isZero();
  }

  private void start(long capacityBytes) {
    NAMES.forEach(
        name ->
            cell.start(name, 1, new ArenaStore(capacityBytes).successor(), settings -> settings));
    cell.join();
  }

  private ArenaStore stop(String name) {
    CompletableFuture<Void> done = cell.servers.get(name).pool.handOver().toCompletableFuture();
    while (!done.isDone()) {
      time.pass(SECOND / 10);
    }
    ArenaStore kept = cell.servers.remove(name).stop();
    cell.join();
    return kept;
  }

  private static List<String> keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(rank -> prefix + rank).toList();
  }

  /** Reads the keys in pages, and returns how many were hits. */
  private long read(String server, List<String> keys) {
    long hits = 0;
    for (int from = 0; from < keys.size(); from += 100) {
      List<String> page = keys.subList(from, Math.min(keys.size(), from + 100));
      List<Server.Read> reads = cell.servers.get(server).send(origin, page.toArray(String[]::new));
      time.pass(5 * Time.MS);
      hits += reads.stream().filter(read -> read.hit).count();
    }
    return hits;
  }
}
