package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Fault;
import io.tailblame.source.Source;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure inside the engine, or at a backend, leaves nothing behind that outlasts it. */
class EngineTroubleTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private boolean writesFail;

  @Test
  void aKeyThatCouldNotBeStoredIsFetchedAgain() {
    Engine engine = new Engine(failingStore(), new Host(time, 1), 1);
    Source source = batch -> batch.answer(0, Value.NOT_FOUND);
    Backend backend = engine.addBackend(BackendSettings.of("stock", source));

    writesFail = true;
    lookUp(engine, backend);
    writesFail = false;

    assertThat(lookUp(engine, backend).value()).isEqualTo(Value.NOT_FOUND);
  }

  @Test
  void aFeedsAgeAfterAResetCountsFromItsLastEvidence() {
    Engine engine = new Engine(new ArenaStore(1 << 20), new Host(time, 1), 1);
    Origin origin = cell.addOrigin("stock");
    ChangeFeed resetsAfter30Seconds =
        since -> origin.log().changesSince(time.now() < 30 * SECOND ? since : null);
    Backend backend =
        engine.addBackend(BackendSettings.of("stock", batch -> {}).withFeed(resetsAfter30Seconds));

    time.pass(33 * SECOND);

    assertThat(backend.feedAgeNanos()).isBetween(3 * SECOND, 4 * SECOND);
  }

  @Test
  void oneBackendsBrokenFeedDoesNotStopTheOthers() {
    Engine engine = new Engine(new ArenaStore(1 << 20), new Host(time, 1), 1);
    Origin origin = cell.addOrigin("stock");
    boolean[] broken = {false};
    engine.addBackend(
        BackendSettings.of("first", batch -> {})
            .withFeed(since -> broken[0] ? null : origin.log().changesSince(since)));
    Backend second =
        engine.addBackend(BackendSettings.of("second", batch -> {}).withFeed(origin.log()));

    time.pass(SECOND);
    broken[0] = true;
    time.pass(SECOND);

    assertThat(second.feedAgeNanos()).isLessThan(300 * MS);
  }

  @Test
  void anOutageAtTheStartDoesNotEndSpotChecks() {
    Origin origin = cell.addOrigin("stock");
    Server server = cell.start("a", settings -> settings);
    server.refused = 1;
    for (int key = 0; key < 3000; key++) {
      server.read(origin, "k" + key);
    }

    server.refused = 0;
    server.fetchReplies.delay(40 * MS, 0);
    for (int step = 0; step < 1200; step++) {
      server.send(origin, "hot", "new" + step);
      time.pass(50 * MS);
    }

    assertThat(server.engine.measure().backends().get("stock").count(Counter.SPOT_CHECKS))
        .isPositive();
  }

  @Test
  void aFetchWithALongLifetimeDoesNotKeepLaterOnesFromEnding() {
    Origin origin = cell.addOrigin("stock");
    Server server = cell.start("a", settings -> settings.withFetchLifetimeNanos(120 * SECOND));
    server.fetchRequests.lose(1);
    server.read(origin, "hung");
    server.engine.changeBackend(server.backend(origin).settings().withFetchLifetimeNanos(SECOND));
    server.read(origin, "later");

    server.fetchRequests.heal();
    time.pass(2 * SECOND);

    assertThat(server.read(origin, "later").content).isEqualTo("v0");
  }

  @ParameterizedTest
  @CsvSource({"KEY, 1", "UNREACHED, 1", "OVERLOAD, 0"})
  void onlyFailuresThatShowLoadAreReportedAsSuch(Fault fault, long errors) {
    Origin origin = cell.addOrigin("stock");
    Source failing = batch -> batch.failAll(fault, "no");
    Server asker = cell.start("a", settings -> settings.withSource(failing));
    cell.start("b", settings -> settings.withSource(failing));
    cell.join();
    String key = PeerCasesTest.keyWithHome("b", "a", "b");

    asker.read(origin, key);
    asker.read(origin, key);

    var counts = asker.engine.measure().backends().get("stock");
    assertThat(counts.count(Counter.FAILED_LOOKUPS)).isEqualTo(2);
    assertThat(counts.count(Counter.LOOKUP_ERRORS)).isEqualTo(2 * errors);
    assertThat(counts.count(Counter.FETCH_ERRORS))
        .isEqualTo(counts.count(Counter.FETCHES) * errors);
  }

  private Miss lookUp(Engine engine, Backend backend) {
    Round round = engine.openPage().round();
    Miss miss = round.lookup(backend, Key.of("k"), new HeapSink());
    round.send(() -> {});
    time.pass(SECOND);
    return miss;
  }

  private Store failingStore() {
    Store store = new ArenaStore(1 << 20);
    return proxy(
        Store.class,
        (proxy, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          return result instanceof Partition partition ? failing(partition) : result;
        });
  }

  private Partition failing(Partition partition) {
    return proxy(
        Partition.class,
        (proxy, method, arguments) -> {
          if (writesFail && method.getName().equals("write")) {
            throw new IllegalStateException("a write that is meant to fail");
          }
          return method.invoke(partition, arguments);
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
