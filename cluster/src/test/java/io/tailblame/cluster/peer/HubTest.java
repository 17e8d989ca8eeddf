package io.tailblame.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Batch;
import io.tailblame.source.Source;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cell on real sockets that is busy enough to use a hub. */
class HubTest {
  private static final byte[] HUGE = new byte[600_000];

  /** Keys that begin so are answered only when a test says. */
  private static final String SLOW = "slow";

  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<Server> servers = new ArrayList<>();
  private int nextKey;

  private final class Server {
    final String name;
    final Network network = new Network(Security.NONE.withFleetName("test"), 1);
    final Engine engine = new Engine(new ArenaStore(1 << 20), scheduler, servers.size());
    final Backend backend;
    final Cell cell;

    Server(String name) {
      this(name, HubTest::fetch, CellSettings.of("east", Address.loopback(0)));
    }

    Server(String name, Source source, CellSettings settings) {
      this.name = name;
      backend =
          engine.addBackend(
              BackendSettings.of("b", source).withDeadlineNanos(MILLISECONDS.toNanos(1500)));
      cell = Cell.join(engine, network, name, settings);
      servers.forEach(other -> cell.discover(other.name, other.cell.advertised()));
    }
  }

  /** One value in fifty is too large for a hub. */
  private static String valueOf(Key key) {
    return key.toString()
        .repeat(key.hash() % 50 == 0 && !key.toString().startsWith(SLOW) ? 10_000 : 10);
  }

  private static boolean isSlow(Batch batch) {
    return batch.keys().get(0).toString().startsWith(SLOW);
  }

  private static void fetch(Batch batch) {
    if (!isSlow(batch)) {
      answer(batch);
    }
  }

  private static void answer(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      batch.answer(i, Value.wrap(valueOf(batch.keys().get(i)).getBytes(UTF_8)));
    }
  }

  @BeforeEach
  void startABusyCell() {
    IntStream.range(0, 10)
        .mapToObj(i -> "s" + i)
        .sorted(Comparator.comparingLong(Neighbour::idOf))
        .forEach(name -> servers.add(new Server(name)));
    readUntil(servers.get(0));
  }

  @AfterEach
  void close() {
    for (Server server : servers) {
      server.cell.close();
      server.engine.close();
      server.network.close();
    }
    scheduler.close();
  }

  @Test
  void aHubThatLeavesIsReplacedAndNoLookupFails() {
    List<CompletableFuture<Void>> pages = sendPages();
    servers.get(0).cell.close();
    pages.forEach(CompletableFuture::join);
    readUntil(servers.get(1));
  }

  @Test
  void aHubThatFreezesIsReplacedUntilItWakes() {
    CompletableFuture<Void> woken = new CompletableFuture<>();
    servers.get(0).network.firstLoop().execute(woken::join);
    try {
      readUntil(servers.get(1));
    } finally {
      woken.complete(null);
    }
    readUntil(servers.get(0));
  }

  @Test
  void aCellThatFallsQuietGoesDirect() {
    Await.until("there is no hub", () -> reader().cell.hub() == null);
    assertThat(sendPages()).allSatisfy(CompletableFuture::join);
  }

  @Test
  void anAnswerTooLargeForTheHubHoldsUpNoLaterMissWhenOneOfTwoLinksIsCut() throws Exception {
    try (Tunnel tunnel = new Tunnel()) {
      AtomicInteger fetches = new AtomicInteger();
      addFarServer(withOneHugeValueOnceCut(tunnel, fetches), behind(tunnel), fetches);

      tunnel.cut = true;

      Map<Key, Miss> misses = new LinkedHashMap<>();
      List<CompletableFuture<Void>> pages = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        pages.add(send("k", misses));
        Thread.sleep(5); // Keeps the hub in use for a whole deadline.
      }
      pages.forEach(CompletableFuture::join);
      misses.forEach(
          (key, miss) ->
              assertThat(miss.valueOrThrow().bytes()).isIn(valueOf(key).getBytes(UTF_8), HUGE));
      assertThat(CompletableFuture.allOf(sendPages().toArray(CompletableFuture[]::new)))
          .as("no later miss waits on the cut link until it is overdue, at 975 ms")
          .succeedsWithin(900, MILLISECONDS);
    }
  }

  /** That value is too large to cache, so each repeat is acknowledged and fetched again. */
  private Source withOneHugeValueOnceCut(Tunnel tunnel, AtomicInteger fetches) {
    AtomicReference<Key> huge = new AtomicReference<>();
    return batch -> {
      fetches.incrementAndGet();
      for (int i = 0; i < batch.keys().size(); i++) {
        Key key = batch.keys().get(i);
        boolean lost = tunnel.cut && (huge.compareAndSet(null, key) || key.equals(huge.get()));
        batch.answer(i, Value.wrap(lost ? HUGE : valueOf(key).getBytes(UTF_8)));
      }
    };
  }

  @Test
  void anAnswerTooLargeForTheHubIsNotAwaitedForEverOnACutLink() throws Exception {
    try (Tunnel tunnel = new Tunnel();
        Tunnel spare = new Tunnel(reader().cell.advertised())) {
      AtomicInteger fetches = new AtomicInteger();
      Source source = withOneHugeValueOnceCut(tunnel, fetches);
      addFarServer(source, behind(tunnel).withSeeds(List.of(spare.address())), fetches);

      tunnel.cut = true;
      spare.cut = true; // Or the reader would turn to the link that the far server dialled.

      List<CompletableFuture<Void>> pages = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        pages.add(sendPage());
        Thread.sleep(5); // Keeps the hub in use for a whole deadline.
      }
      assertThat(pages).allSatisfy(CompletableFuture::join);
      int fetched = fetches.get();
      sendPages().forEach(CompletableFuture::join);
      assertThat(fetches).as("it is no longer asked, though the hub reaches it").hasValue(fetched);
    }
  }

  @Test
  void aSlowFetchesValueArrivesThoughTheDirectLinkIsCut() throws Exception {
    try (Tunnel tunnel = new Tunnel()) {
      AtomicInteger fetches = new AtomicInteger();
      BlockingQueue<Batch> held = new LinkedBlockingQueue<>();
      Source source =
          batch -> {
            fetches.incrementAndGet();
            if (isSlow(batch)) {
              held.add(batch);
            } else {
              fetch(batch);
            }
          };
      addFarServer(source, behind(tunnel), fetches);
      Map<Key, Miss> misses = new LinkedHashMap<>();
      Batch slow;
      do {
        readUntil(servers.get(0));
        var unused = send(SLOW, misses);
        slow = held.poll(100, MILLISECONDS);
      } while (slow == null);

      tunnel.cut = true;
      Thread.sleep(350); // Too much of the deadline has then gone for the key to be fetched again.
      answer(slow);

      Miss miss = misses.get(slow.keys().get(0));
      Await.until("the lookup has ended", () -> miss.value() != null || miss.failure() != null);
      assertThat(miss.failure()).isNull();
    }
  }

  @Test
  void aHomeThatTheHubCannotReachIsAskedDirectly() throws Exception {
    try (Tunnel toTheHub = new Tunnel(servers.get(0).cell.advertised())) {
      AtomicInteger keys = new AtomicInteger();
      Source source =
          batch -> {
            keys.addAndGet(batch.keys().size());
            fetch(batch);
          };
      CellSettings settings = CellSettings.of("east", Address.loopback(0));
      addFarServer(source, settings.withSeeds(List.of(toTheHub.address())), keys);

      toTheHub.cut = true;

      Await.until(
          "it fetches its share of the keys while the hub is in use",
          () -> {
            boolean throughTheHub = servers.get(0).name.equals(reader().cell.hub());
            int before = keys.get();
            List<CompletableFuture<Void>> pages = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
              pages.add(sendPage());
              LockSupport.parkNanos(MILLISECONDS.toNanos(1)); // An idle hub would get the blame.
            }
            pages.forEach(CompletableFuture::join);
            return throughTheHub
                && keys.get() - before > 120
                && servers.get(0).name.equals(reader().cell.hub());
          });
    }
  }

  private static CellSettings behind(Tunnel tunnel) {
    return CellSettings.of("east", tunnel.target).withAdvertise(tunnel.address());
  }

  /** Adds a server that will not become the hub, and reads until it is home to keys. */
  private void addFarServer(Source source, CellSettings settings, AtomicInteger fetches) {
    String lastAsHub =
        IntStream.range(0, 100)
            .mapToObj(i -> "far" + i)
            .max(Comparator.comparingLong(Neighbour::idOf))
            .orElseThrow();
    servers.add(new Server(lastAsHub, source, settings));
    while (fetches.get() < 100) {
      readUntil(servers.get(0));
    }
  }

  private Server reader() {
    return servers.get(9);
  }

  private void readUntil(Server hub) {
    Await.until(
        hub.name + " is the hub",
        () -> {
          boolean chosen = hub.name.equals(reader().cell.hub());
          sendPages().forEach(CompletableFuture::join);
          return chosen;
        });
  }

  private List<CompletableFuture<Void>> sendPages() {
    return IntStream.range(0, 10).mapToObj(unused -> sendPage()).toList();
  }

  private CompletableFuture<Void> send(String prefix, Map<Key, Miss> misses) {
    Round round = reader().engine.openPage().round();
    for (int i = 0; i < 20; i++) {
      Key key = Key.of(prefix + nextKey++);
      misses.put(key, round.lookup(reader().backend, key, new HeapSink()));
    }
    CompletableFuture<Void> answered = new CompletableFuture<>();
    round.send(() -> answered.complete(null));
    return answered;
  }

  private CompletableFuture<Void> sendPage() {
    Map<Key, Miss> misses = new LinkedHashMap<>();
    return send("k", misses)
        .thenRun(
            () ->
                misses.forEach(
                    (key, miss) ->
                        assertThat(miss.valueOrThrow().bytes())
                            .isEqualTo(valueOf(key).getBytes(UTF_8))));
  }
}
