package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import io.tailblame.source.Fault;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fetch that goes wrong is made by the very server whose page is waiting. */
class OwnFetchLostTest {
  private static final String KEY = PeerCasesTest.keyWithHome("a", "a", "b", "c");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private Server server;
  private boolean readsReplica;
  private BiConsumer<Batch, Source> ownRoute = (batch, source) -> source.fetch(batch);
  private BiConsumer<Batch, Source> peersRoute = ownRoute;
  private int keysRead;

  @BeforeEach
  void startCell() {
    server = start("a");
    List.of("b", "c").forEach(this::start);
    cell.join();
    readFor(SECOND);
  }

  @Test
  void aKeyWhoseConnectionBreaksIsFetchedOnceByAPeerWhileItIsBarred() {
    server.broken = 1;
    int before = fetches();

    assertThat(server.read(origin, KEY).content).isEqualTo("v0");
    assertThat(server.read(origin, KEY).content).isEqualTo("v0");
    assertThat(fetches() - before).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"GATEWAY", "UNREACHED"})
  void aServerWhoseWayToTheBackendFailsIsServedByItsPeers(Fault fault) {
    ownRoute = (batch, source) -> batch.failAll(fault, "no way through");

    assertThat(readFor(5 * SECOND)).containsOnly("v0");
  }

  @Test
  void aServerWhoseRouteIsCutIsServedByItsPeers() {
    server.fetchReplies.hold();

    assertThat(readFor(20 * SECOND)).containsOnly("v0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerThatLosesASlowBackendIsServedByItsPeersWithinASecond(boolean refused) {
    cell.servers.values().forEach(each -> each.fetchReplies.delay(280 * MS, 0));
    readFor(SECOND);
    server.refused = refused ? 1 : 0;
    server.fetchReplies.delay(refused ? MS : 60 * SECOND, 0);
    readFor(SECOND);

    assertThat(readFor(20 * SECOND)).containsOnly("v0");
  }

  @Test
  void aReplicaThatFreezesForEveryServerFailsNoLookup() {
    readsReplica = true;
    startCell();
    long shunnedNanos = time.now() + 1500 * MS;
    ownRoute =
        (batch, primary) -> {
          if (batch.isRetry() || time.now() > shunnedNanos) {
            primary.fetch(batch);
          }
        };
    peersRoute = ownRoute;

    assertThat(readFor(5 * SECOND)).containsOnly("v0");
  }

  @Test
  void aFreshReadWhoseFetchIsLostTakesNothingFromAPeersCache() {
    cell.servers.values().forEach(each -> each.read(origin, KEY));
    origin.writeUnannounced(KEY);
    time.pass(MS);
    server.broken = 1;
    server.fetchReplies.delay(300 * MS, 0); // The feeds vouch for the old value meanwhile.

    Read fresh = server.sendFresh(origin, KEY);
    time.pass(SECOND);

    assertThat(fresh.content).isEqualTo("v1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aRetryThatFailsLeavesTheLookupToItsSlowFirstFetch(String asker) {
    cell.servers.values().forEach(each -> each.refused = each == server ? 0 : 1);
    server.fetchReplies.delay(400 * MS, 0);

    assertThat(cell.servers.get(asker).read(origin, KEY).content).isEqualTo("v0");
  }

  @Test
  void anOutageThatIsOverLeavesRetriesForTheNextFault() {
    cell.servers.values().forEach(each -> each.refused = 1);
    server.fetchReplies.delay(20 * MS, 0);
    server.send(origin, IntStream.range(0, 200).mapToObj(i -> "down" + i).toArray(String[]::new));
    time.pass(SECOND);
    cell.servers.values().forEach(each -> each.refused = 0);
    readFor(3 * SECOND);

    server.broken = 1;
    List<Read> page =
        server.send(origin, IntStream.range(0, 60).mapToObj(i -> "k" + i).toArray(String[]::new));
    time.pass(SECOND);

    assertThat(page).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aBackendThatNobodyReachesStillFailsLookupsAtOnce() {
    ownRoute = (batch, source) -> batch.failAll(Fault.UNREACHED, "refused");
    peersRoute = ownRoute;

    for (int i = 0; i < 100; i++) {
      assertThat(server.read(origin, KEY))
          .matches(read -> read.content.equals(Read.FAILED) && read.tookNanos < 10 * MS);
      time.pass(20 * MS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackendThatFailsForEveryServerGetsFewRetries(boolean hangs) {
    for (Server each : cell.servers.values()) {
      each.broken = 1;
      each.fetchReplies.lose(hangs ? 1 : 0);
    }
    int before = fetches();

    int lookups = readFor(10 * SECOND).size();

    assertThat(fetches() - before).isLessThanOrEqualTo(lookups + 64 + 11);
  }

  private Server start(String name) {
    return cell.start(
        name,
        settings ->
            settings.withSource(
                new ForwardingSource(settings.source()) {
                  @Override
                  public void fetch(Batch batch) {
                    (name.equals("a") ? ownRoute : peersRoute).accept(batch, settings.source());
                  }

                  @Override
                  public boolean hasFallback() {
                    return readsReplica;
                  }
                }));
  }

  /** Reads 200 new keys a second. */
  private List<String> readFor(long nanos) {
    List<Read> reads = new ArrayList<>();
    for (long spent = 0; spent < nanos; spent += 5 * MS) {
      reads.addAll(server.send(origin, "new" + keysRead++));
      time.pass(5 * MS);
    }
    time.pass(500 * MS);
    return reads.stream().map(read -> read.content).toList();
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(each -> each.fetches).sum();
  }
}
