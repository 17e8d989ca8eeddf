package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.Series;
import io.tailblame.internal.store.ArenaStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What servers that come and go cost the backend. */
class RestartCasesTest {
  private static final int KEYS = 2000;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final List<Server> everStarted = new ArrayList<>();

  @Test
  void aNewServerTakesItsKeysFromThoseWhoHoldThem() {
    start("a", "b", "c");
    readAll("a");
    Server joiner = start("d");
    time.pass(SECOND);
    assertThat(joiner.pool.serving().toCompletableFuture()).isDone();
    assertThat(fetchesToReadAll("b")).isZero();
    assertThat(cell.servers.get("b").peersAsked).contains("d");
  }

  @Test
  void aServerIsNotAskedUntilItHasBeenFilled() {
    start("a", "b", "c");
    readAll("a");
    cell.peerWire("c", "d").delay(3 * MS, 0);
    Server joiner = cell.start("d", settings -> settings);
    everStarted.add(joiner);
    cell.servers.values().forEach(server -> server.pool.setMembers(cell.servers.keySet()));
    time.pass(10 * MS);
    assertThat(joiner.pool.serving().toCompletableFuture()).isNotDone();
    assertThat(fetchesToReadAll("d")).isZero();
  }

  @Test
  void aServerThatLeavesHandsItsKeysOver() {
    start("a", "b", "c");
    readAll("a");
    stop("b");
    assertThat(fetchesToReadAll("c")).isZero();
  }

  @Test
  void aWholeCellIsReplacedWithoutAFetch() {
    start("a", "b", "c");
    readAll("a");
    for (String name : List.of("a", "b", "c")) {
      stop(name);
      start("new-" + name);
      time.pass(SECOND);
    }
    assertThat(fetchesToReadAll("new-b")).isZero();
  }

  @Test
  void aKeyThatItsNextHomeHadACopyOfIsHandedOnAgain() {
    start("a", "b", "c");
    List.of("a", "b", "c").forEach(this::readAll);
    stop("a");
    stop("b");
    start("d");
    time.pass(SECOND);
    stop("c");
    assertThat(fetchesToReadAll("d")).isZero();
  }

  @Test
  void aCellThatGrowsTenfoldAtOnceKeepsItsKeys() {
    start("a", "b", "c");
    readAll("a");
    start(IntStream.range(0, 27).mapToObj(i -> "new-" + i).toArray(String[]::new));
    time.pass(3 * SECOND);
    assertThat(fetchesToReadAll("new-0")).isZero();
  }

  @Test
  void writesDuringAHandoverAreNotLost() {
    start("a", "b", "c");
    readAll("a");
    cell.peerWire("b", "c").delay(5 * MS, 0);
    CompletableFuture<Void> done = cell.servers.get("b").pool.handOver().toCompletableFuture();
    for (int key = 0; key < KEYS; key++) {
      origin.write("k" + key);
      time.pass(MS / 50);
    }
    time.pass(2 * SECOND);
    assertThat(done).isDone();
    assertThat(readAll("c")).allMatch(read -> read.content.equals("v1"));
  }

  @Test
  void theKeysOfABackendThatHitsSurviveTheLossOfTwoHomes() {
    start("a", "b", "c", "d", "e", "f", "g", "h", "i");
    List.of("a", "b", "c", "d", "e", "f").forEach(this::readAll);
    time.pass(25 * SECOND);
    cell.servers.get("a").host.kill();
    cell.servers.get("b").host.pause();
    long before = fetches();
    assertThat(readAll("g")).allMatch(read -> read.tookNanos < 30 * MS);
    assertThat(fetches()).isEqualTo(before);
  }

  @Test
  void theKeysOfABackendThatSeldomHitsAreKeptOnce() {
    start("a", "b", "c", "d", "e", "f");
    readAll("a");
    time.pass(25 * SECOND);
    assertThat(homeEntriesOf("b", "c", "d", "e", "f")).isBetween(KEYS * 8L / 10, KEYS * 9L / 10);
  }

  @Test
  void aNewServersMissCurveHasTheKeysThatItTookOver() {
    start("a", "b", "c");
    readAll("a");
    Server joiner = start("d");
    time.pass(SECOND);
    Counts curve = joiner.engine.measure().backends().get("stock").get(Series.HOME_BYTES);
    assertThat(curve.sum()).isGreaterThan(KEYS / 5 * 48);
  }

  @Test
  void aDeployInPlaceMakesNoMoreSpares() {
    start("a", "b", "c", "d", "e", "f", "g", "h", "i");
    List.of("a", "b", "c", "d", "e", "f").forEach(this::readAll);
    time.pass(25 * SECOND);
    List<String> away = List.of("a", "b");
    long before = homeEntriesOf("g", "h", "i");

    Map<String, ArenaStore> kept = new HashMap<>();
    for (String name : away) {
      cell.servers.get(name).pool.handOver();
      time.pass(SECOND);
      kept.put(name, cell.servers.remove(name).stop());
      cell.join();
    }
    for (String name : away) {
      cell.start(name, 1, kept.get(name), settings -> settings);
      cell.join();
      time.pass(2 * SECOND);
    }
    time.pass(25 * SECOND);

    assertThat(homeEntriesOf("g", "h", "i")).isBetween(before, before * 102 / 100);
  }

  /** Takes servers that have had no pages, and so hold no copies. */
  private long homeEntriesOf(String... names) {
    return Stream.of(names)
        .mapToLong(name -> cell.servers.get(name).engine.store().usage().get("stock").entries())
        .sum();
  }

  @Test
  void aFloodOfHintsDoesNotSpoilTheReplyThatCausedIt() {
    Server home = start("a", "b", "c");
    String[] keys =
        IntStream.range(0, 75_000)
            .mapToObj(rank -> "k" + rank)
            .filter(key -> home.pool.isHome(Key.of(key)))
            .toArray(String[]::new);
    Stream.of(keys).forEach(key -> home.read(origin, key));
    cell.servers.get("b").send(origin, keys);
    time.pass(SECOND);
    long before = fetches();

    List<Read> reads = cell.servers.get("a").send(origin, keys);
    time.pass(5 * MS);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(fetches()).isEqualTo(before);
  }

  @Test
  void aHealedSplitMovesNothing() {
    start("a", "b", "c");
    readAll("a");
    cell.servers.values().forEach(server -> server.pool.setMembers(List.of()));
    time.pass(10 * SECOND);
    cell.join();
    time.pass(30 * SECOND);
    assertThat(everStarted)
        .allMatch(
            it -> it.engine.measure().backends().get("stock").count(Counter.HANDED_OVER) == 0);
    assertThat(fetchesToReadAll("b")).isZero();
  }

  @Test
  void aServerThatKeepsStallingSoonLeavesADeadHome() {
    start("a", "b", "c");
    Server asker = cell.servers.get("a");
    cell.servers.get("b").host.pause();
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < 100; page++) {
      asker.host.pause();
      time.pass(9 * MS);
      asker.host.resume(cell.random);
      reads.addAll(asker.send(origin, page + "w", page + "x", page + "y", page + "z"));
    }
    time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0") && read.tookNanos < 100 * MS);
  }

  @Test
  void aBackendThatRefusesEveryoneIsNotAskedTwice() {
    start("a", "b", "c");
    cell.servers.values().forEach(server -> server.refused = 1);
    assertThat(fetchesToReadAll("a")).isLessThan(KEYS * 101 / 100);
  }

  @Test
  void freshReadsOfASlowKeyShareOutTheirFetches() {
    start("a", "b", "c", "d");
    cell.servers.values().forEach(server -> server.fetchReplies.delay(300 * MS, 0));
    List<Read> reads = new ArrayList<>();
    for (int caller = 0; caller < 3000; caller++) {
      Read read = new Read(origin, "hot");
      read.skipsCache = true;
      reads.addAll(cell.servers.get("a").send(List.of(read)));
      time.pass(cell.random.nextLong(80 * MS));
    }
    time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  private Server start(String... names) {
    for (String name : names) {
      everStarted.add(cell.start(name, settings -> settings));
    }
    cell.join();
    return everStarted.get(everStarted.size() - 1);
  }

  private void stop(String name) {
    Server leaver = cell.servers.get(name);
    CompletableFuture<Void> done = leaver.pool.handOver().toCompletableFuture();
    time.pass(SECOND);
    assertThat(done).isDone();
    leaver.host.kill();
    cell.servers.remove(name);
    cell.join();
  }

  private List<Read> readAll(String name) {
    Server reader = cell.servers.get(name);
    return IntStream.range(0, KEYS).mapToObj(key -> reader.read(origin, "k" + key)).toList();
  }

  private long fetchesToReadAll(String name) {
    long before = fetches();
    readAll(name);
    return fetches() - before;
  }

  /** Leaves out the spot checks. */
  private long fetches() {
    long fetches = 0;
    for (Server server : everStarted) {
      BackendMeasurements counts = server.engine.measure().backends().get("stock");
      fetches += server.fetches - counts.count(Counter.SPOT_CHECKS);
    }
    return fetches;
  }
}
