package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tailblame.AsideCache;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.Fleet;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

/** {@code drop}, {@code explain}, {@code slow} and {@code hot}, on real servers and sockets. */
@Timeout(300)
class QuestionsTest {
  private static final String SECRET = "0123456789abcdef";
  private static final String MARKUP = "<img src=x id=planted></td>";
  private static final String LONE_DISKS = "pool: false\ndisk: 1GB\ndisk_writes: 100MB\n";

  @TempDir Path directory;
  private final Resources running = new Resources();
  private Shelf a;
  private Shelf b;
  private Running controller;

  private record Run(int code, String text) {
    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(text);
    }
  }

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void aDropEndsAValueThatNoFeedNamedOnSidecarsAndEmbeddedServersPooledOrNot() throws Exception {
    startFleet("");
    RawClient one = sidecar("one", "");
    RawClient two = sidecar("two", "");
    BackendCache<String> app = embedded().cache().existingBackend("a", Codec.utf8());
    write("pool: false\n", "alone.yaml");
    RawClient alone = client(start(new ServerCommand(), "alone.yaml", "alone", ""));
    awaitServers(4);
    a.putUnannounced(Key.of("1"), "old".getBytes(UTF_8));
    a.putUnannounced(Key.of("2"), "old".getBytes(UTF_8));
    Supplier<List<Object>> ones =
        () -> List.of(get(one, "a:1"), get(two, "a:1"), get(alone, "a:1"), app.get("1").orElse(""));
    eventually(
        () ->
            !ones.get().contains("")
                && run("explain", "a:1").text().split("yes").length == 5
                && "old".equals(get(one, "a:2")));
    a.putUnannounced(Key.of("1"), "new".getBytes(UTF_8));

    assertThat(run("drop", "a:1")).isEqualTo(new Run(0, "4 of 4 servers heard the drop in a.\n"));

    Thread.sleep(2000);
    assertThat(ones.get()).containsOnly("new");

    a.putUnannounced(Key.of("1"), "newer".getBytes(UTF_8));
    a.putUnannounced(Key.of("2"), "newer".getBytes(UTF_8));
    assertThat(
            run("drop", "--backend", "a", "--json")
                .json()
                .at("/backends/a/servers/answered")
                .asInt())
        .isEqualTo(4);
    Thread.sleep(2000);
    assertThat(ones.get()).containsOnly("newer");
    assertThat(get(one, "a:2")).isEqualTo("newer");
  }

  @Test
  void serversThatCannotAnswerAreNamedAndFailADrop() throws Exception {
    startFleet("");
    sidecar("one", "");
    awaitServers(1);
    Network network =
        running.own(new Network(Fleet.read(directory.resolve("fleet.yaml")).security(), 1));
    List<Address> to = List.of(controller.address());
    network.identifyServer(to, List.of());
    LinkHandler knowsNoQuestion =
        (link, frame) -> link.send(11, out -> out.writeBytes(frame, 10).writeBoolean(false));
    running.own(network.dial(to, ControlCodec.PROTOCOL, "old", knowsNoQuestion));
    running.own(network.dial(to, ControlCodec.PROTOCOL, "hung", (link, frame) -> {}));
    eventually(() -> run("slow").text().contains("1 of 3 servers answered"));

    Run drop = run("drop", "a:1");

    assertThat(drop.code()).isOne();
    assertThat(drop.text())
        .contains(
            "1 of 3 servers heard",
            "No word from old: an older release",
            "No word from hung: no answer in 3 s");
  }

  @Test
  void aDropFailsWhileAServerWithNoPeersIsAway() throws Exception {
    startFleet("pool: false\n");
    sidecar("one", "");
    Running two = start(new ServerCommand(), "fleet.yaml", "two", "");
    awaitServers(2);
    two.close();
    awaitServers(1);

    Run drop = run("drop", "a:1");

    assertThat(drop.code()).isOne();
    assertThat(drop.text()).contains("1 of 2 servers heard", "No word from two: stopped");
    sidecar("two", "");
    awaitServers(2);
    assertThat(run("drop", "a:1").code()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A new controller does not know which servers stopped before it started",
      withExceptions = AssertionError.class)
  void aDropFailsWhileAServerWithNoPeersIsAwayThoughTheControllerHasRestarted() throws Exception {
    startFleet("pool: false\n");
    sidecar("one", "");
    Running two = start(new ServerCommand(), "fleet.yaml", "two", "");
    awaitServers(2);
    two.close();
    awaitServers(1);
    restartController();
    awaitServers(1);
    eventually(() -> run("drop", "a:1").text().contains("heard the drop"));

    assertThat(run("drop", "a:1").code()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "A new controller does not know of the servers that still report to an old one",
      withExceptions = AssertionError.class)
  void aDropFailsWhileAServerWithNoPeersHasYetToMoveToTheNewController() throws Exception {
    startFleet("fleet: shop\npool: false\n");
    sidecar("two", "");
    controller = null;
    startFleet("fleet: shop\npool: false\n");
    sidecar("one", "");
    eventually(() -> run("drop", "a:1").text().contains("heard the drop"));

    assertThat(run("drop", "a:1").code()).isOne();
  }

  @Test
  void aServerWithNoPeersHearsOfADropThatWasMadeBeforeItsControllerKnewOfIt() throws Exception {
    Engine away = dropWhileAnUnknownServerIsAway();

    comeBack(away);

    assertThat(holdsOldValue(away)).isFalse();
  }

  @Test
  void aServerWithNoPeersHearsOfADropThoughItsControllerHasRestartedSince() throws Exception {
    Engine away = dropWhileAnUnknownServerIsAway();
    restartController();

    comeBack(away);

    assertThat(holdsOldValue(away)).isFalse();
  }

  @Test
  void aServerWithNoPeersThatMovesBackToACacheHearsOnlyWhatThatCacheMissed() throws Exception {
    startFleet(LONE_DISKS);
    Running first = startOn("blue");
    awaitServers(1);
    eventually(() -> run("drop", "--backend", "a").code() == 0);
    fillAndStop(first);
    Running green = startOn("green");
    awaitServers(1);
    a.putUnannounced(Key.of("1"), "new".getBytes(UTF_8));
    eventually(() -> run("drop", "a:1").code() == 0);
    Thread.sleep(6000); // However long it reports from there, that says nothing of the other cache.
    green.close();

    RawClient blue = client(startOn("blue"));
    awaitServers(1);

    assertThat(get(blue, "a:1")).isEqualTo("new");
    eventually(() -> isOnDisk("a:2"));
  }

  @Test
  void aServerWithNoPeersGivesItsControllerTimeToAnswerBeforeItServesWhatItKept() throws Exception {
    startFleet(LONE_DISKS);
    fillAndStop(startOn("blue"));
    controller.close();
    long beganNanos = System.nanoTime();

    startOn("blue");

    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
        .isGreaterThan(Duration.ofSeconds(2));
  }

  /** Starts the server "one" with the disk and the state directory of a machine. */
  private Running startOn(String machine) {
    String flags = "--disk %1$s/disk --state %1$s/state".formatted(directory.resolve(machine));
    return start(new ServerCommand(), "fleet.yaml", "one", flags);
  }

  private void fillAndStop(Running server) throws IOException {
    try (server) {
      RawClient client = client(server);
      awaitServers(1);
      for (String key : List.of("1", "2")) {
        a.putUnannounced(Key.of(key), "old".getBytes(UTF_8));
        eventually(() -> "old".equals(get(client, "a:" + key)) && isOnDisk("a:" + key));
      }
    }
  }

  private boolean isOnDisk(String key) throws IOException {
    return run("explain", key, "--json").json().at("/views/one/on_disk").asBoolean();
  }

  private void restartController() {
    int port = controller.address().port();
    controller.close();
    controller = start(new ControllerCommand(), "controller.yaml", "controller", port, "--http 0");
  }

  /** Returns the engine of that server, which keeps the old value for an hour. */
  private Engine dropWhileAnUnknownServerIsAway() throws Exception {
    startFleet("pool: false\n");
    sidecar("one", "");
    AtomicReference<String> value = new AtomicReference<>("old");
    Engine away =
        running.own(new Engine(new ArenaStore(8 << 20), running.own(new SystemScheduler()), 1));
    away.addBackend(
        BackendSettings.of("a", batch -> batch.answer(0, Value.wrap(value.get().getBytes(UTF_8))))
            .withMaxStalenessNanos(HOURS.toNanos(1)));
    eventually(() -> holdsOldValue(away));
    value.set("new");
    eventually(() -> run("drop", "a:1").code() == 0);
    return away;
  }

  /** A server answers its controller's questions in order, so it has heard of any drop by then. */
  private void comeBack(Engine away) {
    Network network =
        running.own(new Network(Fleet.read(directory.resolve("fleet.yaml")).security(), 1));
    running.own(
        FleetMember.join(away, network, FleetSettings.of("two", List.of(controller.address()))));
    awaitServers(2);
  }

  private static boolean holdsOldValue(Engine engine) {
    HeapSink hit = new HeapSink();
    Round round = engine.openPage().round();
    boolean isHit = round.lookup(engine.backend("a"), Key.of("1"), hit) == null;
    round.send(() -> {});
    return isHit && new String(hit.value().bytes(), UTF_8).equals("old");
  }

  @Test
  void aControllerThatHasJustStartedConfirmsNoDropUntilItKnowsTheFleet() throws Exception {
    startFleet("pool: false\n");
    sidecar("one", "");

    eventually(() -> run("drop", "a:1").code() == 0);

    assertThat(run("status", "--json").json().at("/role").asText()).isNotEqualTo("LISTENING");
  }

  @Test
  void aDropFailsWhileAServerRunsUnderTheFleetsOldName() throws Exception {
    startFleet("fleet: new\n");
    sidecar("one", "");
    awaitServers(1);
    write("fleet: old\n", "old.yaml");
    start(new ServerCommand(), "old.yaml", "two", "");

    eventually(() -> run("drop", "a:1").text().contains("No word from two: running, but with"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"status", "slow", "drop a:1"})
  void aCommandIsRefusedByAControllerOfAnotherFleet(String command) throws Exception {
    startFleet("fleet: staging\n");
    sidecar("one", "");
    awaitServers(1);
    Path production = directory.resolve("production.yaml");
    write("fleet: production\n", "production.yaml");

    Run refused =
        runWith(List.of(production.toString(), "--http=" + controller.http()), command.split(" "));

    assertThat(refused.code()).isOne();
    assertThat(refused.text())
        .contains("name is not the one in this file")
        .doesNotContain("1 of 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"shop", "other"})
  void aDropGoesThroughEveryControllerThatLeadsOrFails(String secondName) throws Exception {
    startFleet("fleet: shop\n");
    sidecar("one", "");
    awaitServers(1);
    int firstPort = controller.http().port();
    controller = null;
    startFleet("fleet: " + secondName + "\n");
    sidecar("two", "");
    awaitServers(1);
    eventually(() -> run("status", "--json").json().at("/role").asText().equals("LEADING"));
    RawClient two = sidecar("three", "");
    awaitServers(2);
    String listed =
        "controllers: [%d, %d]\n".formatted(firstPort - 1, controller.http().port() - 1);
    controller = null;
    write("fleet: shop\n" + listed, "both.yaml");
    a.putUnannounced(Key.of("1"), "old".getBytes(UTF_8));
    eventually(() -> "old".equals(get(two, "a:1")));
    a.putUnannounced(Key.of("1"), "new".getBytes(UTF_8));

    Run drop = runWith(List.of(directory.resolve("both.yaml").toString()), "drop", "a:1");

    if (secondName.equals("shop")) {
      assertThat(drop).isEqualTo(new Run(0, "2 of 2 servers heard the drop in a.\n"));
      eventually(() -> "new".equals(get(two, "a:1")));
    } else {
      assertThat(drop.code()).isOne();
      assertThat(drop.text()).contains("1 of 1 servers heard", "The drop did not go through");
    }
  }

  @Test
  void explainFollowsAKeyFromUnseenToHeldToChangedAndCausesNoFetch() throws Exception {
    startFleet("");
    RawClient one = sidecar("one", "");
    sidecar("two", "");
    awaitServers(2);
    eventually(
        () -> run("explain", "a:7", "--json").json().findValuesAsText("place").contains("AWAY"));
    a.putUnannounced(Key.of("7"), "seven".getBytes(UTF_8));

    assertThat(run("explain", "a:7").text())
        .contains("would now need a fetch on 2 servers", "remembers fetching it");
    assertThat(a.fetches).hasValue(0);

    eventually(
        () ->
            "seven".equals(get(one, "a:7"))
                && run("explain", "a:7", "--json")
                    .json()
                    .at("/views/one/renewed_by_feed")
                    .asBoolean());
    JsonNode held = run("explain", "a:7", "--json").json();
    assertThat(held.at("/views/one/would_come_from").asText()).isEqualTo("MEMORY");
    assertThat(held.at("/views/two/would_come_from").asText()).isIn("MEMORY", "PEER");
    assertThat(held.at("/views/one/memory_bytes").asInt()).isEqualTo(5);
    assertThat(held.at("/views/one/evidence_age_seconds").asDouble(-1)).isBetween(0.0, 2.0);
    assertThat(held.at("/last_fetch/server").asText()).isIn("one", "two");

    a.put("7", "eight");
    eventually(() -> "eight".equals(get(one, "a:7")));
    assertThat(run("explain", "a:7").text()).containsPattern("The cause was (change|refresh)");
  }

  @Test
  void explainCountsAsNoReadAndShowsAKeyOnDisk() throws Exception {
    startFleet("disk: 1GB\ndisk_writes: 100MB\n");
    RawClient one =
        sidecar(
            "one",
            "--disk %s --state %s"
                .formatted(directory.resolve("disk"), directory.resolve("state")));
    awaitServers(1);
    a.putUnannounced(Key.of("7"), "seven".getBytes(UTF_8));
    eventually(
        () ->
            "seven".equals(get(one, "a:7"))
                && run("explain", "a:7", "--json").json().at("/views/one/on_disk").asBoolean());
    String before = lookups(one);

    assertThat(run("explain", "a:7").text()).containsPattern("one .* 5B .* yes +yes +hit");
    assertThat(lookups(one)).isEqualTo(before);

    assertThat(run("drop", "a:7", "--json").json().at("/backends/a/durable").asBoolean()).isTrue();
    assertThat(run("explain", "a:7").text())
        .contains("would now need a fetch", "None holds it")
        .doesNotContain("(eviction)");
  }

  private static String lookups(RawClient client) throws IOException {
    return String.valueOf(client.call("INFO"))
        .replaceFirst("(?s).*backend_a:[^\n]*?(lookups=\\d+).*", "$1");
  }

  @Test
  void slowNamesTheKindAndTheLookupThatHeldEachPageUpOrFailedIt() throws Exception {
    startFleet("pages: [{name: product, goal: 10s}, {name: checkout, goal: 50ms}]\n");
    RawClient one = sidecar("one", "");
    awaitServers(1);
    one.call("MGET", "@product", "a:1", "b:1");
    assertThat(run("slow").text()).startsWith("No such page");

    holdUp(() -> one.call("MGET", "@checkout", "a:1", "b:late"));
    a.failWith("it is \033[2Jbroken");
    one.call("MGET", "@product", "a:bad", "b:1");
    eventually(() -> run("slow", "--json").json().get("pages").size() == 2);

    JsonNode late = run("slow", "--backend", "b", "--json").json().get("pages");
    assertThat(late).hasSize(1);
    assertThat(late.at("/0/kind").asText()).isEqualTo("checkout");
    assertThat(late.at("/0/key").asText()).isEqualTo("b:late");
    assertThat(late.at("/0/seconds_by/b").asDouble()).isGreaterThanOrEqualTo(0.2);
    assertThat(run("slow", "--kind", "product").text())
        .containsPattern("FAILED +a:bad;.*it is \\\\x1b\\[2Jbroken")
        .doesNotContain("b:late", "\033");
  }

  @Test
  void slowExplainsPagesThatNoBackendIsBlamedFor() throws Exception {
    startFleet("pages: [{name: product, goal: 50ms, optional: {b: 100ms}}]\n");
    RawClient one = sidecar("one", "");
    awaitServers(1);

    holdUp(() -> one.call("MGET", "@product", "b:extra"));
    one.call("MGET", "nope:1");
    a.hold();
    int before = a.fetches.get();
    RawClient impatient = running.own(new RawClient(one.socket.getPort()));
    impatient.call("AUTH", SECRET);
    impatient.send(RawClient.frame("GET", "a:gone"));
    eventually(() -> a.fetches.get() > before);
    impatient.socket.setSoLinger(true, 0);
    impatient.close();
    Thread.sleep(200);
    a.release();

    eventually(() -> run("slow", "--backend", "a").text().contains("a:gone"));
    assertThat(run("slow", "--backend", "b").text()).contains("b:extra; (optional)");
    assertThat(run("slow").text()).contains("NOBACKEND no backend is named 'nope'");
    assertRefused(2, "no server lists a kind of page named prodcut", "slow", "--kind", "prodcut");
  }

  @Test
  void anEmbeddedServerKeepsThePagesThatMissTheControllersGoal() throws Exception {
    startFleet("goal: 1ms\n");
    Tailblame cache = embedded().cache();
    BackendCache<String> app = cache.existingBackend("a", Codec.utf8());
    awaitServers(1);

    eventually(
        () -> {
          try (Page page = cache.openPage()) {
            page.get(app, "1").join();
            Thread.sleep(20);
          }
          return run("slow").text().matches("(?s).*app +page .* 1ms +OVER +\\(app\\); .*");
        });
    eventually(() -> run("hot").text().contains("a:1"));
  }

  @Test
  void hotRanksKeysByEachMeasureAndKeysReachNoMetricOrStatus() throws Exception {
    startFleet("");
    RawClient one = sidecar("one", "--http 0");
    RawClient two = sidecar("two", "");
    awaitServers(2);
    a.put("popular", "x");
    a.put(Key.of("large"), new byte[100_000]);
    b.put("\033]0;owned\007", "x");
    for (int page = 0; page < 30; page++) {
      one.call("MGET", "a:popular", "a:tail" + page, page % 3 == 0 ? "a:large" : "a:other");
      two.call("GET", "a:popular");
      two.call("TB.FRESH", "b:\033]0;owned\007");
    }

    JsonNode hot = run("hot", "--json").json();

    assertThat(hot.at("/by_reads/0/key").asText()).isEqualTo("a:popular");
    assertThat(hot.at("/by_reads/0/samples").asInt()).isGreaterThanOrEqualTo(60);
    assertThat(hot.at("/by_bytes/0/key").asText()).isEqualTo("a:large");
    String hostile = hot.at("/by_fetches/0/key").asText();
    assertThat(hostile).isEqualTo("\"b:\\x1b]0;owned\\x07\"");
    assertThat(run("explain", hostile).text())
        .contains("The cause was fresh read")
        .doesNotContain("\033");
    assertThat(run("hot", "--backend", "b").text()).contains(hostile).doesNotContain("a:popular");
    for (String path : List.of("/metrics", "/status", "/", "/history")) {
      assertThat(send(request(path).header("Authorization", "Bearer " + SECRET)).body())
          .contains("a")
          .doesNotContain("popular");
    }
  }

  @Test
  void planForecastsMoreFetchesWithLessMemoryAndFewerWithMore() throws Exception {
    startFleet("");
    List<RawClient> clients = List.of(sidecar("one", "--zone east"), sidecar("two", "--zone west"));
    awaitServers(2);
    assertRefused(1, "no forecast yet", "plan");
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, 3000).forEach(key -> a.put(Key.of("" + key), new byte[20_000]));

    eventually(
        () -> {
          for (int page = 0; page < 500; page++) {
            clients.get(page % 2).call("GET", "a:" + random.nextInt(1 + random.nextInt(3000)));
          }
          return run("plan").code() == 0;
        });

    JsonNode less = run("plan", "--cache", "8MB", "--json").json();
    JsonNode more = run("plan", "--servers", "8", "--json").json();
    assertThat(less.at("/present/cache_bytes").asLong()).isEqualTo(16 << 20);
    assertThat(fetches(less, "planned")).isGreaterThan(fetches(less, "now"));
    assertThat(fetches(less, "zone_lost")).isGreaterThanOrEqualTo(fetches(less, "planned"));
    assertThat(fetches(more, "planned")).isLessThan(fetches(more, "now"));
    assertThat(run("plan").text())
        .contains("2 servers, each with a cache of 16MB", "without zone", "within 20%");
    assertRefused(2, "--cache: ", "plan", "--cache", "lots");
  }

  @Test
  void aKeyThatItsBackendSpellsOtherwiseIsDroppedAndExplainedAsSpelt() throws Exception {
    startFleet("");
    sidecar("one", "");
    new AsideCache(embedded().cache(), "products", null, Duration.ofSeconds(2))
        .spellKeysBy(typed -> typed.startsWith("{") ? typed : "{" + typed + "}");
    awaitServers(2);

    assertThat(run("drop", "products:17").text()).contains("so this dropped: products:{17}*");
    assertThat(run("drop", "products:{17}").text()).doesNotContain("so this dropped");
    assertThat(run("explain", "products:17").text()).contains("A lookup of products:{17} would");
  }

  @Test
  void planMakesNoForecastForAFleetWithDisks() throws Exception {
    startFleet("disk: 8MB");

    assertRefused(2, "no forecast for a fleet with disks", "plan");
  }

  @Test
  void aControllerShowsPagesThatNameAnUnknownKind() throws Exception {
    startFleet("");
    RawClient one = sidecar("one", "");
    awaitServers(1);
    one.call("MGET", "@misspelt", "a:1");

    eventually(() -> run("status").text().matches("(?s).*WARNING: server one .*naming a kind.*"));
  }

  @Test
  void aControllerNamesAServerThatHasNoDiskInAFleetWithDisks() throws Exception {
    startFleet("disk: 8MB\n");
    sidecar("one", "--state %1$s/one --disk %1$s/disk".formatted(directory));
    sidecar("two", "--state %s/two".formatted(directory));
    awaitServers(2);

    eventually(() -> run("status").text().contains("WARNING: server two has no disk"));
    assertThat(run("status").text()).contains("power cut").containsOnlyOnce("no disk");
  }

  @Test
  void theWarningOfNoDiskEndsWhenTheFleetFileGivesNone() throws Exception {
    startFleet("disk: 8MB\n");
    sidecar("one", "--state %s/one".formatted(directory));
    eventually(() -> run("status").text().contains("WARNING: server one has no disk"));

    write("", "fleet.yaml");

    eventually(() -> !run("status").text().contains("no disk"));
  }

  private static double fetches(JsonNode plan, String when) {
    return plan.at("/backends/a/" + when + "/fetches_per_second").asDouble(Double.NaN);
  }

  @Test
  void aMistakeIsNamedAndDropsNothing() throws Exception {
    startFleet("");
    sidecar("one", "");
    awaitServers(1);

    assertRefused(2, "give either keys", "drop");
    assertRefused(2, "give either keys", "drop", "a:1", "--backend", "b");
    assertRefused(2, "a star is no pattern", "drop", "a:1", "a:*");
    assertRefused(2, "names a group", "explain", "a:{g}*");
    assertRefused(2, "and a colon", "explain", "17");
    assertRefused(2, "over the limit of 1024", "explain", "a:" + "k".repeat(1025));
    assertRefused(2, "1 to 100", "slow", "--limit", "0");
    assertRefused(1, "has a backend named c", "drop", "c:1");
    assertRefused(1, "has the backend of c:1", "explain", "c:1");
    eventually(
        () -> run("hot", "--backend", "c").text().contains("no server reports a backend named c"));
  }

  private void assertRefused(int code, String reason, String... arguments) {
    Run run = run(arguments);
    assertThat(run.text()).contains(reason).doesNotContain("Exception");
    assertThat(run.code()).isEqualTo(code);
  }

  @Test
  void aQuestionNeedsTheSecretAndCannotComeFromAnotherSitesForm() throws Exception {
    startFleet("");
    String drop = "{\"keys\": [\"a:1\"]}";

    assertThat(post(drop, "application/json", "wrong").statusCode()).isEqualTo(401);
    assertThat(post(drop, "text/plain", SECRET).statusCode()).isEqualTo(415);
    assertThat(send(request("/drop")).statusCode()).isEqualTo(405);
    for (String bad : List.of("", "null", "[]", "{}", "{\"keys\": [null]}", "{\"keys\": 1}")) {
      assertThat(post(bad, "application/json", SECRET).statusCode()).as(bad).isEqualTo(400);
    }
    assertThat(post(drop, "application/json; charset=utf-8", SECRET).body())
        .contains("\"dropped\":false");
  }

  @Test
  void theDashboardShowsABackendsKeysAsTextBehindASecretAndTls() throws Exception {
    Programs.certify(directory);
    startFleet("tls: {certificate: cert.pem, key: key.pem, trust: cert.pem}\n");
    RawClient one =
        running.own(new RawClient(trusting(start(new ServerCommand(), "fleet.yaml", "one", ""))));
    one.call("AUTH", SECRET);
    awaitServers(1);
    var traffic = Executors.newSingleThreadScheduledExecutor();
    running.own((AutoCloseable) traffic::shutdownNow);
    holdUp(() -> one.call("GET", "b:" + MARKUP));
    var unused = traffic.scheduleWithFixedDelay(() -> readBoth(one), 0, 500, MILLISECONDS);
    eventually(() -> run("slow").text().contains(MARKUP));

    Programs.run(
        "node", "src/test/node/dashboard.mjs", "keys", "https://" + controller.http(), SECRET);
  }

  private static void readBoth(RawClient client) {
    try {
      client.call("TB.FRESH", "a:1", "b:" + MARKUP);
    } catch (IOException stopping) {
      // The test has ended.
    }
  }

  private Socket trusting(Running server) throws Exception {
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("cert.pem").toFile())
                .build();
    return context.context().getSocketFactory().createSocket("127.0.0.1", server.address().port());
  }

  /** Runs a page while backend b keeps its fetch waiting for 200 ms. */
  private void holdUp(Callable<?> page) throws Exception {
    int before = b.fetches.get();
    b.hold();
    FutureTask<?> task = new FutureTask<>(page);
    new Thread(task).start();
    eventually(() -> b.fetches.get() > before);
    Thread.sleep(200);
    b.release();
    task.get();
  }

  private void startFleet(String more) throws IOException {
    a = ShelfType.shelf(directory + "a");
    b = ShelfType.shelf(directory + "b");
    write(more, "controller.yaml");
    controller = start(new ControllerCommand(), "controller.yaml", "controller", "--http 0");
    write(more, "fleet.yaml");
  }

  private void write(String more, String file) throws IOException {
    String controllers =
        controller == null ? "" : "controllers: ['" + controller.address() + "']\n";
    Files.writeString(
        directory.resolve(file),
        """
        cache: 16MB
        deadline: 1s
        secret: '%s'
        backends:
        - {name: a, type: shelf, source: {label: '%2$sa'}}
        - {name: b, type: shelf, source: {label: '%2$sb'}}
        """
                .formatted(SECRET, directory)
            + controllers
            + more);
  }

  private Running start(Daemon command, String file, String id, String flags) {
    return start(command, file, id, 0, flags);
  }

  private Running start(Daemon command, String file, String id, int port, String flags) {
    String all =
        "%s --id %s --listen %d --threads 1 %s".formatted(directory.resolve(file), id, port, flags);
    Main.configure(new CommandLine(command)).parseArgs(all.strip().split(" "));
    return running.own(command.open());
  }

  private RawClient sidecar(String id, String flags) throws IOException {
    return client(start(new ServerCommand(), "fleet.yaml", id, flags));
  }

  private RawClient client(Running server) throws IOException {
    RawClient client = running.own(new RawClient(server.address().port()));
    client.call("AUTH", SECRET);
    return client;
  }

  private EmbeddedServer embedded() {
    return running.own(EmbeddedServer.builder(directory.resolve("fleet.yaml"), "app").open());
  }

  private static Object get(RawClient client, String key) {
    try {
      return requireNonNullElse(client.call("GET", key), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitServers(int count) {
    String all = count + " of " + count + " servers ";
    eventually(
        () ->
            run("status").text().contains(all + "heard")
                && run("slow").text().contains(all + "answered"));
  }

  private Run run(String... arguments) {
    return runWith(
        List.of(directory.resolve("fleet.yaml").toString(), "--http=" + controller.http()),
        arguments);
  }

  private static Run runWith(List<String> target, String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.addAll(1, target);
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    int code =
        Main.withCommands(new CommandLine(new Main()))
            .setOut(out)
            .setErr(out)
            .execute(all.toArray(String[]::new));
    return new Run(code, text.toString());
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + controller.http() + path));
  }

  private HttpResponse<String> post(String body, String type, String secret) throws Exception {
    return send(
        request("/drop")
            .header("Content-Type", type)
            .header("Authorization", "Bearer " + secret)
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(20)).until(condition);
  }
}
