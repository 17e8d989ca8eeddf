package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which other caches have mishandled slow and hung backends, with and without a pool. */
class FetchCasesTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private Server reader;

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void oneCallersTimeoutDoesNotFailTheRest(boolean pooled) {
    start(pooled, settings -> settings);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(50 * MS, 0));
    // A backend has one deadline, so the hurried caller is one whose round has only 5 ms left.
    Round hurried = reader.engine.openPage().round();
    time.pass(445 * MS);
    Miss first = hurried.lookup(reader.backend(origin), Key.of(KEY), new HeapSink());
    hurried.send(() -> {});
    Read second = reader.send(origin, KEY).get(0);
    time.pass(4 * MS);
    assertThat(first.failure()).isNull();
    time.pass(2 * MS);
    assertThat(first.failure()).isNotNull();
    time.pass(49 * MS);
    assertThat(second.content).isEqualTo("v0");
    assertThat(fetches()).isEqualTo(1);
  }

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void waitersOnAHungBackendEachFailByTheirOwnDeadline(boolean pooled) {
    start(pooled, settings -> settings);
    hangTheBackend();
    List<Read> reads = new ArrayList<>();
    for (int caller = 0; caller < 10; caller++) {
      reads.addAll(reader.send(origin, KEY));
      time.pass(70 * MS);
    }
    time.pass(SECOND);
    for (Read read : reads) {
      assertThat(read.content).isEqualTo(Read.FAILED);
      assertThat(read.tookNanos).isBetween(450 * MS, 500 * MS);
    }
    assertThat(cell.servers.values()).allMatch(server -> server.fetches <= 1);
  }

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void abandonedFetchesStayCappedAndThenDrain(boolean pooled) {
    start(pooled, settings -> settings.withMaxFetches(32));
    hangTheBackend();
    for (int key = 0; key < 10_000; key++) {
      reader.send(origin, "k" + key);
      time.pass(MS / 2);
    }
    assertThat(reader.backend(origin).fetchesInFlight()).isEqualTo(32);
    time.pass(4 * SECOND);
    assertThat(cell.servers.values()).allMatch(each -> each.backend(origin).fetchesInFlight() == 0);
    cell.servers.values().forEach(server -> server.fetchRequests.heal());
    assertThat(reader.read(origin, "k9999").content).isEqualTo("v0");
  }

  @Test
  void aHungBackendCostsTheOthersNothing() {
    Origin healthy = cell.addOrigin("tax");
    start(false, settings -> settings);
    hangTheBackend();
    IntStream.range(0, 20_000).forEach(key -> reader.send(origin, "k" + key));
    reader.fetchRequests.heal();
    assertThat(reader.read(healthy, KEY).tookNanos).isLessThan(MS);
  }

  @Test
  void aBrokenConnectionDoesNotEndAFetch() {
    start(false, settings -> settings);
    reader.broken = 1;
    assertThat(reader.read(origin, KEY).content).isEqualTo(Read.FAILED);
    reader.broken = 0;
    assertThat(reader.read(origin, KEY).content).isEqualTo(Read.FAILED);
    time.pass(3 * SECOND);
    assertThat(reader.read(origin, KEY).content).isEqualTo("v0");
  }

  @Test
  void anAnswerThatEveryoneGaveUpOnIsStillStored() {
    start(false, settings -> settings);
    reader.fetchReplies.delay(1800 * MS, 0);
    assertThat(reader.read(origin, KEY).content).isEqualTo(Read.FAILED);
    time.pass(2 * SECOND);
    assertThat(reader.read(origin, KEY).hit).isTrue();
  }

  @ParameterizedTest(name = "pooled: {0}")
  @ValueSource(booleans = {false, true})
  void aHotKeyOnAHungBackendDoesNotKeepItsFailedLookups(boolean pooled) {
    start(pooled, settings -> settings);
    hangTheBackend();
    WeakReference<Miss> early = new WeakReference<>(miss(reader.backend(origin), KEY));
    for (int lookup = 0; lookup < 200; lookup++) {
      time.pass(50 * MS);
      reader.send(origin, KEY);
    }
    System.gc();
    assertThat(early.get()).isNull();
  }

  @Test
  void anAskThatWasGivenUpDoesNotKeepItsFailedLookups() {
    start(true, settings -> settings);
    cell.servers.values().forEach(server -> server.fetchReplies.delay(1500 * MS, 0));
    reader.read(origin, KEY);
    time.pass(3 * SECOND);
    List<WeakReference<Miss>> failed = new ArrayList<>();
    for (int key = 0; key < 50; key++) {
      failed.add(new WeakReference<>(miss(reader.backend(origin), "k" + key)));
      time.pass(5 * MS);
    }
    time.pass(SECOND);
    System.gc();
    assertThat(failed).allMatch(miss -> miss.get() == null);
  }

  @Test
  void aHotKeyIsNotStarvedByLastingOverload() {
    start(false, settings -> settings.withMaxFetches(4));
    reader.fetchReplies.delay(20 * MS, 10 * MS);
    List<Read> hot = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      if (step > 100) {
        hot.addAll(reader.send(origin, "hot" + step / 1000));
      }
      if (step % 2 == 0) {
        reader.send(origin, "cold" + step, "colder" + step);
      }
      time.pass(MS);
    }
    time.pass(SECOND);
    assertThat(hot.stream().filter(read -> read.content.equals(Read.FAILED)).count()).isZero();
  }

  @Test
  void aLongQueueDrainsThroughASourceThatFailsOnTheSpot() {
    start(false, settings -> settings);
    List<Batch> hung = new ArrayList<>();
    Backend backend =
        reader.engine.addBackend(
            BackendSettings.of(
                    "refusing",
                    batch -> {
                      if (hung.isEmpty()) {
                        hung.add(batch);
                      } else {
                        batch.failAll("connection refused");
                      }
                    })
                .withMaxFetches(1));
    List<Miss> misses = IntStream.range(0, 10_000).mapToObj(i -> miss(backend, "k" + i)).toList();
    hung.get(0).failAll("connection refused");
    time.pass(100 * MS);
    assertThat(misses).allMatch(miss -> miss.failure() != null);
    assertThat(backend.fetchesInFlight()).isZero();
  }

  @Test
  void aFetchThatIsSentLateStillHasItsWholeLifetime() {
    start(false, settings -> settings);
    List<Batch> sent = new ArrayList<>();
    Source heldUp =
        batch -> {
          time.pass(sent.isEmpty() ? 3 * SECOND : 0);
          sent.add(batch);
        };
    Backend backend = reader.engine.addBackend(BackendSettings.of("held-up", heldUp));
    miss(backend, KEY);
    time.pass(sent.get(0).lifetimeNanos());
    miss(backend, KEY);
    assertThat(sent).hasSize(1);
  }

  private void start(boolean pooled, UnaryOperator<BackendSettings> settings) {
    reader = cell.start("a", settings);
    if (pooled) {
      cell.start("b", settings);
    }
    cell.join();
  }

  private Miss miss(Backend backend, String key) {
    try (Page page = reader.engine.openPage()) {
      Round round = page.round();
      Miss miss = round.lookup(backend, Key.of(key), new HeapSink());
      round.send(() -> {});
      return miss;
    }
  }

  private void hangTheBackend() {
    cell.servers.values().forEach(server -> server.fetchRequests.lose(1));
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }
}
