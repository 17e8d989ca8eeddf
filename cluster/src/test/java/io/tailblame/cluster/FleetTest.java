package io.tailblame.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.ask.QuestionFrames;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.control.Report;
import io.tailblame.cluster.control.Role;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.control.Status;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.source.Batch;
import io.tailblame.time.Scheduler;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Engines, controllers and cells on real sockets. */
class FleetTest {
  private static final Address ANY_PORT = Address.loopback(0);
  private static final CellSettings EAST = CellSettings.of("east", ANY_PORT);

  @TempDir Path directory;

  private final Network network =
      new Network(Security.withSecret("a secret for one test").withFleetName("test"), 2);
  private final SystemScheduler scheduler = new SystemScheduler();
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final AtomicInteger nextKey = new AtomicInteger();
  private volatile int valueBytes = 100;

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
    scheduler.close();
    network.close();
  }

  private static ControllerSettings wanting(double share) {
    AllocatorSettings settings =
        AllocatorSettings.of(MILLISECONDS.toNanos(150))
            .withPooling(true)
            .withRule("a", BackendRule.FREE.pinnedAt(share))
            .withRule("b", BackendRule.FREE);
    return new ControllerSettings("static", settings, false);
  }

  private ControllerNode controller(String name, double share) {
    ControllerNode node = new ControllerNode(network, ANY_PORT, name, wanting(share));
    opened.add(node);
    return node;
  }

  /** Real time, until it is stopped. After that no timer runs. */
  private final class StoppableTime implements Scheduler {
    private volatile long stoppedNanos = Long.MAX_VALUE;

    void stop() {
      stoppedNanos = scheduler.nanos();
    }

    @Override
    public long nanos() {
      return Math.min(scheduler.nanos(), stoppedNanos);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return scheduler.schedule(
          delayNanos,
          () -> {
            if (stoppedNanos == Long.MAX_VALUE) {
              task.run();
            }
          });
    }
  }

  /** A server whose backend fills each value with the server's own initial. */
  private final class Server {
    final Engine engine;
    final Backend backend;
    final FleetMember member;
    final byte initial;
    volatile boolean hung;

    Server(FleetSettings settings, long capacityBytes) {
      this(settings, capacityBytes, scheduler);
    }

    Server(FleetSettings settings, long capacityBytes, Scheduler time) {
      initial = (byte) settings.name().charAt(0);
      engine = new Engine(new ArenaStore(capacityBytes), time, nextKey.incrementAndGet());
      backend =
          engine.addBackend(
              BackendSettings.of("a", this::fetch).withDeadlineNanos(MILLISECONDS.toNanos(1000)));
      member = FleetMember.join(engine, network, settings);
      opened.addAll(List.of(member, engine));
    }

    Server(String name, List<Address> controllers, CellSettings cell) {
      this(FleetSettings.of(name, controllers).withCell(cell), 8 << 20);
    }

    private void fetch(Batch batch) {
      if (hung) {
        return;
      }
      byte[] bytes = new byte[valueBytes];
      Arrays.fill(bytes, initial);
      for (int i = 0; i < batch.keys().size(); i++) {
        batch.answer(i, Value.wrap(bytes));
      }
    }

    boolean runs(int millionths) {
      Share share = engine.policy().allocation().shares().get("a");
      return share != null && share.millionths() == millionths;
    }

    Policy policyWhenReady() {
      return member.ready().thenApply(unused -> engine.policy()).toCompletableFuture().join();
    }

    boolean sees(String... names) {
      return member.cell().members().equals(List.of(names));
    }

    List<Miss> lookUpNew(int keys) {
      return startLookingUpNew(keys).join();
    }

    CompletableFuture<List<Miss>> startLookingUpNew(int keys) {
      List<Miss> misses = new ArrayList<>();
      Page page = engine.openPage();
      Round round = page.round();
      for (int i = 0; i < keys; i++) {
        misses.add(round.lookup(backend, Key.of("k" + nextKey.incrementAndGet()), new HeapSink()));
      }
      CompletableFuture<List<Miss>> answered = new CompletableFuture<>();
      round.send(() -> answered.complete(misses));
      return answered.whenComplete((all, failure) -> page.close());
    }

    /** Looks up some new keys, and returns whether one came whole from that server's backend. */
    boolean readsFrom(Server home) {
      List<Miss> misses = lookUpNew(4);
      byte[] expected = new byte[valueBytes];
      Arrays.fill(expected, home.initial);
      return misses.stream()
          .anyMatch(miss -> miss.value() != null && Arrays.equals(miss.value().bytes(), expected));
    }
  }

  @Test
  void policiesFollowSettingsTakeoversAndRestarts() {
    ControllerNode first = controller("first", 0.25);
    ControllerNode second = controller("second", 0.25);
    List<Address> both = List.of(first.address(), second.address());
    FleetSettings saving = FleetSettings.of("small", both).withStateDirectory(directory);
    Server small = new Server(saving, 8 << 20);
    Server large = new Server(FleetSettings.of("large", both), 16 << 20);
    Await.until("both run the policy", () -> small.runs(250_000) && large.runs(250_000));
    Await.until(
        "one stands by",
        () -> first.status().role() == Role.STANDBY || second.status().role() == Role.STANDBY);
    ControllerNode standby = first.status().role() == Role.STANDBY ? first : second;
    assertThat(standby.status().servers())
        .extracting(Status.Server::capacityBytes)
        .containsExactly(16L << 20, 8L << 20);
    assertThat(small.member.controllers()).containsExactly("first", "second");

    standby.configure(wanting(0.5));
    (standby.equals(first) ? second : first).close();
    Await.until("the standby takes over", () -> small.runs(500_000) && large.runs(500_000));

    Policy last = small.engine.policy();
    small.member.close();
    Await.until("it is forgotten", () -> standby.status().servers().size() == 1);
    standby.close();
    assertThat(new Server(saving, 8 << 20).engine.policy()).isEqualTo(last);
  }

  @Test
  void aReportSaysHowLongAgoItsPoliciesWereApplied() {
    ControllerNode controller = controller("c", 0.25);
    Queue<Report> reports = new ConcurrentLinkedQueue<>();
    LinkHandler recorder =
        (link, frame) -> {
          if (!QuestionFrames.isOne(frame)) {
            reports.add(ControlCodec.readReport(frame));
          }
        };
    Address listening = network.listen(ANY_PORT, ControlCodec.PROTOCOL, "tap", recorder).address();
    Server server =
        new Server(FleetSettings.of("s", List.of(controller.address(), listening)), 8 << 20);
    Await.until("it runs the first policy", () -> server.runs(250_000));
    PolicyVersion first = server.engine.policy().version();

    controller.configure(wanting(0.5));

    Await.until(
        "a report times both",
        () ->
            reports.stream()
                .filter(report -> report.appliedForNanos() > 0)
                .flatMap(report -> report.earlier().stream())
                .anyMatch(earlier -> earlier.version().equals(first) && earlier.agoNanos() > 0));
  }

  @Test
  void controllersFormCellsThatOutliveThem() {
    ControllerNode controller = controller("c", 0.5);
    List<Address> controllers = List.of(controller.address());
    Server p = new Server("p", controllers, EAST);
    Server q = new Server("q", controllers, EAST);
    Server w = new Server("w", controllers, CellSettings.of("west", ANY_PORT));
    Await.until("the cell forms", () -> p.sees("p", "q") && q.sees("p", "q"));
    Await.until("each reads from the other", () -> p.readsFrom(q) && q.readsFrom(p));
    assertThat(w.member.cell().members()).containsExactly("w");
    assertThat(p.member.cell().sentBytes()).isPositive();

    controller.close();
    q.member.close();
    Await.until("its peer notices", () -> p.sees("p"));
    assertThat(p.readsFrom(p)).isTrue();
    Server again =
        new Server("q", controllers, CellSettings.of("east", q.member.cell().advertised()));
    Await.until("it is taken back", () -> p.sees("p", "q") && again.sees("p", "q"));
  }

  @Test
  void zonesReadFromEachOtherAndGoOnWithNoController() {
    ControllerNode controller = controller("c", 0.5);
    List<Address> controllers = List.of(controller.address());
    Server p = new Server("p", controllers, EAST.inZone("1a"));
    Server q = new Server("q", controllers, EAST.inZone("1b"));
    Await.until("each fetches for the other", () -> p.readsFrom(q) && q.readsFrom(p));
    assertThat(p.member.cell().members()).containsExactly("p");
    assertThat(p.member.cell().zoneBytes()).isPositive();

    controller.close();
    List<Address> seeds = List.of(p.member.cell().advertised());
    Server late = new Server("r", controllers, EAST.inZone("1a").withSeeds(seeds));
    Await.until("its peer gives it the map", () -> late.member.cell().zoneBytes() > 0);
    p.member.close();
    Await.until("it reads from the other zone", () -> late.readsFrom(q));
  }

  @Test
  void aZoneThatReachesOnlyTheStandbyFindsTheOtherZones() {
    ControllerNode leader = controller("c", 0.5);
    ControllerNode standby = controller("d", 0.5);
    List<Address> both = List.of(leader.address(), standby.address());
    Server p = new Server("p", both, EAST.inZone("1a"));
    Server q = new Server("q", both, EAST.inZone("1a"));
    Await.until(
        "one leads",
        () -> leader.status().role() == Role.LEADING && standby.status().role() == Role.STANDBY);

    Server r = new Server("r", List.of(standby.address()), EAST.inZone("1b"));

    Await.until(
        "the zones meet", () -> p.member.cell().reaches("r") && q.member.cell().reaches("r"));
    assertThat(r.member.controllers()).containsExactly("d");
  }

  @Test
  void cellsFindEachOtherByTheirSeedsWithNoController() {
    Server p = new Server("p", List.of(), EAST.inZone("1a"));
    Map<String, List<Address>> seeds = Map.of("east@1a", List.of(p.member.cell().advertised()));
    Server q = new Server("q", List.of(), EAST.inZone("1b").withSeedsOfOtherCells(seeds));

    Await.until("each fetches for the other", () -> p.readsFrom(q) && q.readsFrom(p));
  }

  @Test
  void serversThatOnlyAnotherCellKnowsFindEachOtherThroughIt() {
    Server c = new Server("c", List.of(), EAST.inZone("1c"));
    Server a1 = new Server("a1", List.of(), EAST.inZone("1a"));
    Server a2 = new Server("a2", List.of(), EAST.inZone("1a"));
    Server b = new Server("b", List.of(), EAST.inZone("1b"));

    c.member.cell().discover(new ServerId("a1", 1, "east@1a", a1.member.cell().advertised()));
    c.member.cell().discover(new ServerId("a2", 1, "east@1a", a2.member.cell().advertised()));
    c.member.cell().discover(new ServerId("b", 1, "east@1b", b.member.cell().advertised()));

    Await.until("a cell forms", () -> a1.sees("a1", "a2"));
    Await.until(
        "the zones meet", () -> b.member.cell().reaches("a1") && b.member.cell().reaches("a2"));
  }

  @Test
  void aZoneThatIsCutInTwoPartsItsServersAndJoinsThemAgain() {
    String other =
        Stream.of("q", "r", "s", "t", "u", "v")
            .filter(name -> FleetMap.partOf(name, 2) != FleetMap.partOf("p", 2))
            .findFirst()
            .orElseThrow();
    Server p = new Server("p", List.of(), EAST);
    Server q = new Server(other, List.of(), EAST.withSeeds(List.of(p.member.cell().advertised())));
    Await.until("the cell forms", () -> p.readsFrom(q) && q.readsFrom(p));

    var ofP =
        new FleetMap.Listing(
            "0", 1, List.of(new ServerId("p", 1, "east", p.member.cell().advertised())));
    var ofQ =
        new FleetMap.Listing(
            "1", 1, List.of(new ServerId(other, 1, "east", q.member.cell().advertised())));
    p.member.cell().follow(new FleetMap(2, List.of(new FleetMap.Listing("0", 1, List.of()), ofQ)));
    q.member.cell().follow(new FleetMap(2, List.of(new FleetMap.Listing("1", 1, List.of()), ofP)));
    assertThat(p.sees("p") && q.sees(other)).isTrue();
    Await.until("the two cells fetch as one", () -> p.readsFrom(q) && q.readsFrom(p));
    assertThat(p.member.cell().zoneBytes()).isZero();

    var whole = new FleetMap(1, List.of(new FleetMap.Listing("0", 1, List.of())));
    p.member.cell().follow(whole);
    q.member.cell().follow(whole);
    p.member.cell().discover(other, q.member.cell().advertised());
    Await.until("they are one cell", () -> p.sees("p", other) && q.sees("p", other));
    Await.until("they read from each other", () -> p.readsFrom(q) && q.readsFrom(p));
  }

  @Test
  void aDropReachesANewServerAtAContactsOldAddress() {
    Server p = new Server("p", List.of(), EAST);
    Server w = new Server("w", List.of(), CellSettings.of("west", ANY_PORT));
    w.engine.changeBackend(w.backend.settings().withMaxStalenessNanos(SECONDS.toNanos(3600)));
    w.lookUpNew(1);
    Key key = Key.of("k" + nextKey.get());
    BooleanSupplier hits =
        () -> w.engine.openPage().round().lookup(w.backend, key, new HeapSink()) == null;
    assertThat(hits.getAsBoolean()).isTrue();
    w.hung = true; // Or a refresh would keep the key a hit.
    var gone = new ServerId("gone", 1, "west", w.member.cell().advertised());
    var own = new FleetMap.Listing("east/0", 1, List.of());
    p.member
        .cell()
        .follow(new FleetMap(1, List.of(own, new FleetMap.Listing("west/0", 1, List.of(gone)))));

    p.backend.drop(key);

    Await.until("the value ends", () -> !hits.getAsBoolean());
  }

  @Test
  void seedsFormACellThatCarriesTheLongestValue() {
    Server p = new Server("p", List.of(), EAST);
    List<Address> seeds = List.of(p.member.cell().advertised());
    Server w = new Server("w", List.of(), CellSettings.of("west", ANY_PORT).withSeeds(seeds));
    Server q = new Server("q", List.of(), EAST.withSeeds(seeds));
    Await.until("the seed learns of its peer", () -> p.readsFrom(q));
    valueBytes = Value.MAX_BYTES;

    Await.until("a whole value crosses", () -> q.readsFrom(p));
    assertThat(w.member.cell().members()).containsExactly("w");
    assertThat(p.member.cell().members()).doesNotContain("w");
  }

  @Test
  void peersAreToldToDialTheAdvertisedAddress() {
    ControllerNode controller = controller("c", 0.5);
    Address forwarded = Address.loopback(7300);
    new Server("p", List.of(controller.address()), EAST.withAdvertise(forwarded));

    Await.until("it reports", () -> !controller.status().servers().isEmpty());
    assertThat(controller.status().servers().get(0).id().peerAddress()).isEqualTo(forwarded);
  }

  /** Time stands still, or a slow machine would make the asker repeat itself, in a second burst. */
  @Test
  void aBurstOfLargeValuesIsMostlyLeftToTheAsker() {
    StoppableTime time = new StoppableTime();
    Server p = new Server(FleetSettings.of("p", List.of()).withCell(EAST), 8 << 20, time);
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server q = new Server(FleetSettings.of("q", List.of()).withCell(seeded), 8 << 20, time);
    Await.until("the cell forms", () -> q.readsFrom(p));
    time.stop();

    valueBytes = 1 << 20;
    CompletableFuture<List<Miss>> page = q.startLookingUpNew(200);
    Await.until("the home is asked for about 100 MB at once", page::isDone);
    assertThat(page.join()).allMatch(miss -> miss.value() != null);
    valueBytes = 100;
    Await.until("the home has ended that ask", () -> q.readsFrom(p));

    assertThat(p.member.cell().sentBytes()).isBetween(1L << 20, (32L << 20) - 1);
  }

  @Test
  void aServerThatLeftItsCellCanJoinAgain() {
    Server p = new Server("p", List.of(), EAST);
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server q = new Server("q", List.of(), seeded);
    q.member.close();

    opened.add(
        FleetMember.join(q.engine, network, FleetSettings.of("q", List.of()).withCell(seeded)));

    Await.until("it reads from its peer", () -> q.readsFrom(p));
  }

  @Test
  void aJoinThatFailsKeepsNeitherItsPortNorItsEngine() {
    Server p = new Server("p", List.of(), EAST);
    Server q = new Server("q", List.of(), EAST);
    Address taken = p.member.cell().advertised();
    Address free = q.member.cell().advertised();
    q.member.close();

    assertThatThrownBy(() -> Cell.join(p.engine, network, "p", CellSettings.of("east", free)))
        .hasMessageContaining("already in a cell");
    assertThatThrownBy(() -> Cell.join(q.engine, network, "q", CellSettings.of("east", taken)))
        .hasMessageContaining("cannot listen");

    opened.add(Cell.join(q.engine, network, "q", CellSettings.of("east", free)));
  }

  @Test
  void asksToAPeerWhoseLinkClosesNeedNoTimerToTurnToTheBackend() {
    StoppableTime stopped = new StoppableTime();
    Server p = new Server(FleetSettings.of("p", List.of()).withCell(EAST), 8 << 20, stopped);
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server q = new Server(FleetSettings.of("q", List.of()).withCell(seeded), 8 << 20, stopped);
    Await.until("the cell forms", () -> q.readsFrom(p));
    stopped.stop();
    p.hung = true;

    CompletableFuture<List<Miss>> page = q.startLookingUpNew(64);
    assertThat(page).isNotDone();
    p.member.cell().close();

    Await.until("the page is answered", page::isDone);
    assertThat(page.join()).allMatch(miss -> miss.value() != null);
  }

  @Test
  void aSavedPolicyIsIgnoredOnceNoControllerIsListed() throws IOException {
    save(3);
    FleetSettings alone = FleetSettings.of("s", List.of()).withStateDirectory(directory);

    assertThat(new Server(alone, 8 << 20).engine.policy()).isEqualTo(Policy.INITIAL);
  }

  @Test
  void aServerWithNoSavedPolicyIsReadyOnlyOnceItRunsTheControllers() {
    List<Address> controllers = List.of(controller("c", 0.25).address());
    Server first = new Server(FleetSettings.of("s", controllers), 8 << 20);
    Await.until("it has a policy", () -> first.runs(250_000));
    Server second = new Server(FleetSettings.of("t", controllers), 8 << 20);

    assertThat(second.policyWhenReady()).isEqualTo(first.engine.policy());
  }

  @Test
  void aServerWithNoSavedPolicyWaitsForAControllerThatHasOnlyJustStarted() {
    Server server =
        new Server(FleetSettings.of("s", List.of(controller("c", 0.25).address())), 8 << 20);

    assertThat(server.policyWhenReady()).isNotEqualTo(Policy.INITIAL);
  }

  @Test
  void anObserverGivesANewServerWhatTheOthersRun() throws IOException {
    var observing = new ControllerSettings("static", wanting(0.25).allocator(), true);
    ControllerNode observer = new ControllerNode(network, ANY_PORT, "c", observing);
    opened.add(observer);
    List<Address> controllers = List.of(observer.address());
    save(3);
    Server old =
        new Server(FleetSettings.of("s", controllers).withStateDirectory(directory), 8 << 20);
    Await.until("it observes", () -> observer.status().role() == Role.OBSERVING);

    assertThat(new Server(FleetSettings.of("t", controllers), 8 << 20).policyWhenReady())
        .isEqualTo(old.engine.policy());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void withNoControllerAnOldOrEmptyDiskCatchesUpFromAPeer(boolean old) throws IOException {
    List<Address> gone = goneController();
    save(3);
    Server p =
        new Server(
            FleetSettings.of("p", gone).withStateDirectory(directory).withCell(EAST), 8 << 20);
    Path own = directory.resolve("q");
    if (old) {
      save(own, 1);
    }
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server q =
        new Server(FleetSettings.of("q", gone).withStateDirectory(own).withCell(seeded), 8 << 20);

    assertThat(q.policyWhenReady()).isEqualTo(p.engine.policy());
    assertThat(new PolicyFile(own).load()).isEqualTo(p.engine.policy());
    assertThat(p.engine.policy().version().counter()).isEqualTo(3);
  }

  @Test
  void aServerCatchesUpFromAPeerThatItsNewControllerHasNotHeard() throws IOException {
    save(18);
    FleetSettings cutOff = FleetSettings.of("p", goneController()).withStateDirectory(directory);
    Server p = new Server(cutOff.withCell(EAST), 8 << 20);
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server q = new Server("q", List.of(controller("new", 0.25).address()), seeded);

    assertThat(q.policyWhenReady().version().counter()).isGreaterThanOrEqualTo(18);
  }

  @Test
  void aServerThatHasALeaderTakesNoPolicyFromAPeer() throws IOException {
    Server p = new Server("p", List.of(controller("c", 0.25).address()), EAST);
    Await.until("it has a policy", () -> p.runs(250_000));
    p.member.ready().toCompletableFuture().join();
    save(1000);
    CellSettings seeded = EAST.withSeeds(List.of(p.member.cell().advertised()));
    Server stray =
        new Server(
            FleetSettings.of("q", goneController()).withStateDirectory(directory).withCell(seeded),
            8 << 20);
    stray.policyWhenReady();
    Await.until("the cell forms", () -> p.sees("p", "q"));

    assertThat(p.engine.policy().version().counter()).isLessThan(1000);
  }

  @Test
  @ExpectedToFail("with nobody to ask, a server cannot tell that its disk is an old copy")
  void aPolicyDoesNotGoBackWithAnOldDiskWhileNoControllerOrPeerAnswers() throws IOException {
    FleetSettings settings = FleetSettings.of("s", goneController()).withStateDirectory(directory);
    save(3);
    Server before = new Server(settings, 8 << 20);
    before.member.close();
    save(1);
    Server after = new Server(settings, 8 << 20);
    after.member.ready().toCompletableFuture().join();

    assertThat(after.engine.policy().version()).isEqualTo(before.engine.policy().version());
  }

  @Test
  void aPolicyDoesNotGoBackWhenMostOfACellHasOldDisks() throws IOException {
    var newest = new PolicyVersion(9, "later", 1);
    var old = new PolicyVersion(3, "c", 1);

    assertThat(versionsAfterStartingOn(newest, old, old)).containsOnly(newest);
  }

  @Test
  @ExpectedToFail("a named process takes one with no name for another fleet's")
  void aFleetThatIsTakingANameGoesOnSpreadingPolicies() {
    try (Network unnamed = new Network(Security.withSecret("a secret for one test"), 1);
        var old = new ControllerNode(unnamed, ANY_PORT, "c", wanting(0.25))) {
      Server named = new Server(FleetSettings.of("s", List.of(old.address())), 8 << 20);

      assertThat(named.policyWhenReady()).isNotEqualTo(Policy.INITIAL);
    }
  }

  @Test
  void peersTellTheNextControllerOfAServerThatStoppedWhileNoneRan() {
    ControllerNode first = controller("c", 0.25);
    List<Address> controllers = List.of(first.address());
    Server p = new Server("p", controllers, EAST);
    Server q = new Server("q", controllers, EAST.withSeeds(List.of(p.member.cell().advertised())));
    Await.until("the cell forms", () -> p.readsFrom(q) && q.readsFrom(p) && p.runs(250_000));
    long listedNanos = first.status().nanos() + SECONDS.toNanos(3);
    Await.until("both have been given the list", () -> first.status().nanos() > listedNanos);
    first.close();
    q.member.close();

    ControllerNode next = new ControllerNode(network, controllers.get(0), "c", wanting(0.25));
    opened.add(next);
    Await.until("it leads", () -> next.status().role() == Role.LEADING);

    assertThat(next.status().servers()).map(server -> server.id().name()).containsExactly("p");
  }

  /** Starts a cell on disks with these policies, while no controller answers. */
  private List<PolicyVersion> versionsAfterStartingOn(PolicyVersion... saved) throws IOException {
    List<Address> gone = goneController();
    List<Server> servers = new ArrayList<>();
    for (PolicyVersion version : saved) {
      String name = "s" + servers.size();
      Path own = directory.resolve(name);
      new PolicyFile(own).save(new Policy(version, Allocation.SHARED));
      List<Address> seeds = servers.stream().map(it -> it.member.cell().advertised()).toList();
      FleetSettings settings = FleetSettings.of(name, gone).withStateDirectory(own);
      servers.add(new Server(settings.withCell(EAST.withSeeds(seeds)), 8 << 20));
    }
    return servers.stream().map(server -> server.policyWhenReady().version()).toList();
  }

  private List<Address> goneController() {
    ControllerNode gone = controller("gone", 0.25);
    gone.close();
    return List.of(gone.address());
  }

  private void save(long counter) throws IOException {
    save(directory, counter);
  }

  private static void save(Path directory, long counter) throws IOException {
    var nothing = new Allocation(Allocation.Mode.HARD, Map.of());
    new PolicyFile(directory).save(new Policy(new PolicyVersion(counter, "c", 1), nothing));
  }
}
