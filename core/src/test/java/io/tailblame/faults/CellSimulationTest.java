package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Machine;
import io.tailblame.internal.store.Usage;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Reach;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Wildcards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A whole cell under seeded faults, with the invariants of {@link Server} checked after every
 * event. Once the faults end it must be as good as new. To replay a seed, or to try more of them,
 * pass {@code -Dseed.first=N -Dseed.count=M}.
 */
class CellSimulationTest {

  private static final long FAULTS_NANOS = 25 * SECOND;
  private static final int KEYS = 300;
  private static final int GROUPS = 20;

  /**
   * Refetches end just before the last checks, so a fetch that is still in flight has been lost.
   */
  private static final long GRANTS_NANOS = FAULTS_NANOS + 8 * SECOND;

  private final Map<Origin, ChangeLog> relay = new HashMap<>();
  private final Map<Server, PolicyVersion> applied = new HashMap<>();
  private final Map<List<Object>, ChangeFeed> sharded = new HashMap<>();
  private final Map<String, Machine> machines = new HashMap<>();
  private final Map<String, Box> boxes = new HashMap<>();
  private Cell cell;
  private Time time;
  private Random random;
  private List<Origin> origins;
  private Wire relayWire;
  private int maxFetches;
  private long longestDeadlineNanos;
  private long policies;
  private boolean ownEpochs;
  private boolean cleanStops;
  private boolean kills;
  private boolean disks;
  private int killsInACall;
  private boolean inCells;
  private boolean shiftingReaches;
  private boolean sliced;
  private boolean packedValues;
  private PageKinds kinds = PageKinds.NONE;
  private List<String> names = List.of("a", "b", "c", "d");

  /** Whether feeds have several logs, name groups and carry values, and bounds differ. */
  private boolean richFeeds;

  static LongStream seeds() {
    long first = Long.getLong("seed.first", 1);
    return LongStream.range(first, first + Long.getLong("seed.count", 15));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void keepsThePromisesAndRecovers(long seed) {
    cell = new Cell(seed);
    time = cell.time;
    random = cell.random;
    origins = List.of(cell.addOrigin("direct"), cell.addOrigin("relayed"), cell.addOrigin("bare"));
    origins.forEach(origin -> origin.carriesValues = richFeeds);
    if (packedValues) {
      origins.forEach(origin -> origin.paddingBytes = CellSimulationTest::paddingBytes);
    }
    relayWire = cell.wire();
    maxFetches = any(List.of(4, 32, 256));
    longestDeadlineNanos = any(List.of(100, 500, 1200)) * MS;
    origins.forEach(origin -> relay.put(origin, ChangeLog.mirror(time::now, 1 << 19)));
    names.forEach(this::start);
    if (disks) {
      time.pass(100 * MS);
      repeat(700 * MS, FAULTS_NANOS - SECOND, () -> any(diskFaults()).run());
    }

    List<Read> reads = new ArrayList<>();
    repeat(3 * MS, FAULTS_NANOS, () -> reads.addAll(sendPage()));
    repeat(8 * MS, FAULTS_NANOS, this::write);
    repeat(300 * MS, FAULTS_NANOS, () -> any(faults()).run());
    repeat(200 * MS, FAULTS_NANOS, this::offerPolicy);
    if (kills) {
      repeat(500 * MS, FAULTS_NANOS - SECOND, () -> killInACall(anyServer()));
    }
    if (sliced) {
      repeat(20 * MS, FAULTS_NANOS, this::writeAndNameOnlyASlice);
    }
    if (shiftingReaches) {
      repeat(70 * MS, FAULTS_NANOS, this::limitReach);
    }
    repeat(50 * MS, 2 * FAULTS_NANOS, () -> origins.forEach(this::followForRelay));
    time.pass(FAULTS_NANOS + 10 * SECOND);

    assertThat(reads.stream().filter(read -> read.hit).count()).isGreaterThan(reads.size() / 50);
    assertAsGoodAsNew();
    for (Server server : cell.servers.values()) {
      assertThat(server.engine.measure().backends().values())
          .allMatch(backend -> backend.count(Counter.OMITTED_CHANGES) == 0);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void doesSoWhenEachDirectFeedHasItsOwnEpoch(long seed) {
    ownEpochs = true;
    keepsThePromisesAndRecovers(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void doesSoWhenServersKeepTheirMemory(long seed) {
    cleanStops = true;
    ownEpochs = seed % 2 == 0;
    keepsThePromisesAndRecovers(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void doesSoWithGroupsCarriedValuesSeveralLogsAndLongerBounds(long seed) {
    richFeeds = true;
    cleanStops = seed % 2 == 0;
    keepsThePromisesAndRecovers(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void threeCellsThatFetchAsOneKeepThePromisesAndRecover(long seed) {
    inCells = true;
    names = List.of("a1", "a2", "b1", "b2", "c1", "c2");
    cleanStops = seed % 3 == 0;
    ownEpochs = seed % 4 == 0;
    richFeeds = seed % 2 == 1;
    keepsThePromisesAndRecovers(seed);

    long before = fetchesForLookups();
    herd("herd");
    assertThat(fetchesForLookups() - before).isEqualTo(100);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void threeCellsKeepThePromisesWhileServersDisagreeOnHowFarMissesTravel(long seed) {
    shiftingReaches = true;
    threeCellsThatFetchAsOneKeepThePromisesAndRecover(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void threeCellsKeepThePromisesWhenChangesNameSlices(long seed) {
    sliced = true;
    threeCellsThatFetchAsOneKeepThePromisesAndRecover(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void aCellThatIsLargeEnoughToRestAHomeKeepsThePromisesAndRecovers(long seed) {
    names = List.of("a", "b", "c", "d", "e", "f");
    cleanStops = seed % 2 == 0;
    keepsThePromisesAndRecovers(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void threeCellsKeepThePromisesForPagesOfEveryKind(long seed) {
    PageKind plain = PageKind.of("product", 150 * MS).withPriority(1);
    kinds =
        new PageKinds(
            List.of(
                plain,
                PageKind.of("thin", 150 * MS).withPriority(1).withOptional("bare", 20 * MS),
                PageKind.of("checkout", SECOND).withPriority(2).withDeadlineNanos(1400 * MS),
                PageKind.of("crawler", SECOND)
                    .withOptional("direct", 0)
                    .withDeadlineNanos(60 * MS)));
    threeCellsThatFetchAsOneKeepThePromisesAndRecover(seed);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void serversThatAreKilledInTheMiddleOfAStoresCallKeepThePromisesAndRecover(long seed) {
    kills = true;
    sliced = seed % 4 == 1;
    packedValues = seed % 4 == 0;
    threeCellsThatFetchAsOneKeepThePromisesAndRecover(seed);

    assertThat(killsInACall).isGreaterThan(10);
    assertThat(cell.servers.values())
        .flatMap(server -> server.engine.measure().backends().values())
        .anyMatch(backend -> backend.count(Counter.REATTACHED) > 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void serversWithDisksThatFailKeepThePromisesAndRecover(long seed) {
    disks = true;
    sliced = seed % 4 == 1;
    packedValues = seed % 5 == 0;
    threeCellsThatFetchAsOneKeepThePromisesAndRecover(seed);
    assertThat(boxes.values().stream().mapToLong(box -> box.diskHits()).sum()).isPositive();
  }

  private List<Runnable> diskFaults() {
    Box box = boxes.get(any(names));
    return List.of(
        () -> forAWhile(box::spoilDrive),
        () -> box.drive.damage(1 + random.nextInt(20)),
        box::takeSnapshot,
        () -> {
          box.cutPower();
          box.restoreSnapshot();
          startWithDisk(box);
        },
        () -> {
          box.cutPower();
          startWithDisk(box);
        },
        () -> {
          names.forEach(name -> boxes.get(name).cutPower());
          names.forEach(name -> startWithDisk(boxes.get(name)));
        });
  }

  private void startWithDisk(Box box) {
    box.start(random.nextDouble(0.996, 1.004), this::settings, this::prepare);
  }

  private void killInACall(Server server) {
    machines
        .get(server.name)
        .killAfter(
            random.nextLong(20_000),
            () -> {
              killsInACall++;
              server.host.kill();
              time.after(random.nextLong(200 * MS), () -> startUnlessReplaced(server));
            });
  }

  private void startUnlessReplaced(Server dead) {
    if (cell.servers.get(dead.name).equals(dead)) {
      start(dead.name);
    }
  }

  /**
   * The processes of this test are all young, and most of them are not to count as a crash loop.
   */
  private ArenaStore storeAfterKill(String name) {
    Machine machine =
        machines.computeIfAbsent(name, unused -> new Machine((int) Server.CAPACITY_BYTES));
    machine.wasKilled();
    ArenaStore store = machine.start();
    if (random.nextInt(4) > 0) {
      time.after(0, store::passTrial);
    }
    return store;
  }

  private void writeAndNameOnlyASlice() {
    Origin origin = any(origins);
    String key = key(random.nextInt(KEYS));
    origin.writeUnannounced(key);
    origin.announce(Wildcards.slice(Wildcards.sliceOf(Key.of(key))).toString());
  }

  private void limitReach() {
    Server server = anyServer();
    float inCell = random.nextFloat();
    var reach = new Reach(inCell * random.nextFloat(), inCell);
    Origin origin = any(origins);
    server.host.run(() -> server.backend(origin).limitReach(reach));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void aCellThatMustPackItsValuesKeepsThePromisesAndRecovers(long seed) {
    packedValues = true;
    richFeeds = seed % 2 == 0;
    cleanStops = seed % 3 > 0;
    keepsThePromisesAndRecovers(seed);

    assertThat(cell.servers.values())
        .flatMap(server -> server.engine.measure().backends().values())
        .anyMatch(backend -> backend.count(Counter.BYTES_AFTER_PACKING) > 0)
        .allMatch(backend -> backend.count(Counter.UNREADABLE_VALUES) == 0);
  }

  /** Leaves a storm's keys short, since they are only written. */
  private static int paddingBytes(String key) {
    int number = Integer.parseInt(key.contains("k") ? key.substring(key.indexOf('k') + 1) : "0");
    return number < KEYS ? 500 << (number % 9) : 0;
  }

  static LongStream fewSeeds() {
    return seeds().limit(Long.getLong("seed.count", 4));
  }

  private void herd(String prefix) {
    String[] keys = IntStream.range(0, 100).mapToObj(rank -> prefix + rank).toArray(String[]::new);
    cell.servers.values().forEach(server -> server.send(origins.get(0), keys));
    time.pass(90 * MS);
  }

  private long fetchesForLookups() {
    return cell.servers.values().stream()
        .map(server -> server.engine.measure().backends().get("direct"))
        .mapToLong(backend -> backend.count(Counter.FETCHES) - backend.count(Counter.REFETCHES))
        .sum();
  }

  private void place(Server server, List<String> known) {
    if (inCells) {
      server.placeAmong(known);
    } else {
      server.pool.setMembers(known);
    }
  }

  private List<Runnable> faults() {
    Server server = anyServer();
    Origin origin = any(origins);
    return List.of(
        () -> spoil(server.feedRequests),
        () -> spoil(server.feedReplies),
        () -> spoil(server.fetchRequests),
        () -> spoil(server.fetchReplies),
        () -> spoil(relayWire),
        () -> spoil(cell.peerWire(server.name, any(names))),
        () -> names.forEach(to -> spoil(cell.peerWire(server.name, to))),
        () -> forAWhile(on -> server.refused = on ? random.nextDouble() : 0),
        () -> forAWhile(on -> server.broken = on ? random.nextDouble() : 0),
        () -> forAWhile(on -> pause(server, on)),
        () -> forAWhile(on -> place(server, on ? someNames() : names)),
        () -> forAWhile(on -> routeFeeds(server, on ? origin : cell.origins.get("relayed"))),
        () -> server.host.run(() -> server.pool.unreachable(any(names))),
        () -> start(server.name),
        () -> relay.put(origin, ChangeLog.mirror(time::now, 1 << 19)),
        origin::restart,
        () -> storm(origin));
  }

  private void start(String name) {
    if (disks) {
      Box box = boxes.computeIfAbsent(name, unused -> new Box(cell, name));
      box.end(cleanStops);
      startWithDisk(box);
      return;
    }
    double clockSpeed = random.nextDouble(0.996, 1.004);
    Server old = cleanStops ? cell.servers.get(name) : null;
    ArenaStore store =
        kills ? storeAfterKill(name) : old == null ? Server.emptyStore() : old.stop();
    prepare(cell.start(name, clockSpeed, store, this::settings));
  }

  private void prepare(Server server) {
    server.engine.setPageKinds(kinds);
    routeFeeds(server, cell.origins.get("relayed"));
    cell.origins.values().forEach(origin -> server.grantUntil(origin, 100, GRANTS_NANOS));
    place(server, names);
  }

  private BackendSettings settings(BackendSettings defaults) {
    return defaults
        .withFeed(defaults.name().equals("bare") ? null : defaults.feed())
        .withDeadlineNanos(defaults.name().equals("direct") ? longestDeadlineNanos : 100 * MS)
        .withMaxStalenessNanos(richFeeds && random.nextInt(3) == 0 ? 7 * SECOND : 2 * SECOND)
        .withMaxFetches(maxFetches)
        .withRefresh(random.nextBoolean());
  }

  private void routeFeeds(Server server, Origin relayed) {
    server.feeds = origin -> origin.equals(relayed) ? relay.get(origin) : direct(server, origin);
  }

  private ChangeFeed direct(Server server, Origin origin) {
    if (richFeeds) {
      return sharded.computeIfAbsent(List.of(server, origin), unused -> origin.shardedLog());
    }
    return ownEpochs ? origin.ownLog(server.name) : origin.log();
  }

  private void followForRelay(Origin origin) {
    ChangeLog mirror = relay.get(origin);
    var asked = mirror.head();
    long askedNanos = time.now();
    Changes changes = origin.log().read(asked);
    relayWire.carry(
        () -> {
          if (asked != null && !asked.equals(mirror.head())) {
            return;
          }
          if (changes.from() == null) {
            mirror.restartAt(changes.to());
          } else {
            mirror.append(changes.to().offset(), changes.keys());
            mirror.confirm(askedNanos - changes.ageNanos());
          }
        });
  }

  private List<Read> sendPage() {
    PageKind kind = kinds.all().isEmpty() ? kinds.main() : any(kinds.all());
    return anyServer()
        .send(
            kind, IntStream.range(0, random.nextInt(1, 6)).mapToObj(unused -> anyRead()).toList());
  }

  private void write() {
    Origin origin = any(origins);
    String key = key(random.nextInt(KEYS));
    if (richFeeds && random.nextInt(3) == 0) {
      writeOddly(origin, key);
      return;
    }
    if (random.nextInt(10) == 0) {
      origin.delete(key);
    } else {
      origin.write(key);
    }
    if (random.nextInt(4) == 0) {
      anyServer().drop(origin, key);
    }
  }

  private void writeOddly(Origin origin, String key) {
    int kind = random.nextInt(200);
    if (kind == 0) {
      writeAll(origin, "{}*", number -> true);
    } else if (kind < 20) {
      int group = random.nextInt(GROUPS);
      writeAll(origin, "{g" + group + "}*", number -> number % (GROUPS + 1) == group);
    } else if (kind < 100) {
      origin.writeUnannounced(key);
      origin.announce(key);
    } else {
      Value delivered = origin.value(key);
      time.after(random.nextLong(3 * SECOND), () -> origin.announce(key, delivered));
    }
  }

  private void writeAll(Origin origin, String wildcard, IntPredicate numbers) {
    IntStream.range(0, KEYS)
        .filter(numbers)
        .forEach(number -> origin.writeUnannounced(key(number)));
    origin.announce(wildcard);
    if (random.nextBoolean()) {
      anyServer().drop(origin, wildcard);
    }
  }

  private String key(int number) {
    int group = number % (GROUPS + 1);
    return (richFeeds && group < GROUPS ? "{g" + group + "}" : "") + "k" + number;
  }

  private Read anyRead() {
    Read read = new Read(any(origins), anyKey());
    read.skipsCache = random.nextInt(20) == 0;
    return read;
  }

  /** Writes 100,000 keys a second, for long enough that a feed may be paged or overrun. */
  private void storm(Origin origin) {
    repeat(
        10 * MS,
        time.now() + random.nextLong(250 * MS),
        () ->
            IntStream.range(0, 1000).forEach(unused -> origin.write("k" + random.nextInt(20_000))));
  }

  /** Offers a server some split, with a version that may be old. */
  private void offerPolicy() {
    Map<String, Share> shares = new HashMap<>();
    int left = Share.WHOLE;
    for (Origin origin : origins) {
      int share = random.nextInt(left + 1);
      left -= share;
      shares.put(
          origin.name,
          new Share(
              share,
              random.nextInt(share + 1),
              random.nextInt(8) > 0,
              policies % 2 == 0,
              Terms.guaranteeing(share, Share.WHOLE)));
    }
    PolicyVersion version =
        new PolicyVersion(++policies - random.nextInt(20), any(names), policies);
    Map<String, Float> budgets =
        policies % 3 == 0 ? Map.of(any(origins).name, policies % 7 + 0.1f) : Map.of();
    offer(
        anyServer(),
        new Policy(
            version, new Allocation(any(List.of(Allocation.Mode.values())), shares, budgets)));
  }

  private void offer(Server server, Policy policy) {
    server.host.run(
        () -> {
          server.engine.apply(policy);
          PolicyVersion now = server.engine.policy().version();
          PolicyVersion before = applied.put(server, now);
          cell.require(before == null || !before.isAfter(now), "policies go forward", now);
          Collection<Usage> usage = server.engine.store().usage().values();
          long targetBytes = usage.stream().mapToLong(Usage::targetBytes).sum();
          long heldBytes = usage.stream().mapToLong(Usage::heldBytes).sum();
          cell.require(
              Math.max(targetBytes, heldBytes) <= Server.CAPACITY_BYTES, "capacity holds", usage);
        });
  }

  private void assertAsGoodAsNew() {
    for (Server server : cell.servers.values()) {
      offer(server, new Policy(new PolicyVersion(Long.MAX_VALUE, "", 0), Allocation.SHARED));
      // A peer that is still bypassed is pinged on every tick.
      assertThat(server.lastPingNanos).isLessThan(time.now() - SECOND);
      assertThat(origins).allMatch(origin -> server.backend(origin).fetchesInFlight() == 0);
    }
    for (Server server : cell.servers.values()) {
      for (Origin origin : origins) {
        for (int key = 0; key < KEYS; key += 7) {
          assertThat(server.read(origin, "k" + key).tookNanos).isLessThan(5 * MS);
        }
        assertThat(server.read(origin, "new").content).isEqualTo("v0");
        time.pass(3 * SECOND / 2);
      }
      assertAsksEveryPeer(server);
    }
  }

  /** It reads keys that no server has, since a hit shows nothing of whom it would ask. */
  private void assertAsksEveryPeer(Server server) {
    server.peersAsked.clear();
    for (int key = 0; key < 120; key++) {
      Read read = server.read(cell.origins.get("bare"), "unread" + server.name + key);
      assertThat(read.content).isEqualTo("v0");
      assertThat(read.tookNanos).isLessThan(5 * MS);
    }
    assertThat(server.peersAsked).hasSize(names.size() - 1);
  }

  private void pause(Server server, boolean on) {
    if (on) {
      server.host.pause();
    } else {
      server.host.resume(random);
    }
  }

  private void spoil(Wire wire) {
    long delayNanos = (long) (MS * Math.pow(10, random.nextDouble(3.5)));
    switch (random.nextInt(4)) {
      case 0 -> wire.hold();
      case 1 -> wire.lose(Math.min(1, random.nextDouble(2)));
      case 2 -> wire.delay(delayNanos, 0);
      default -> wire.delay(0, delayNanos);
    }
    time.after(faultNanos(), wire::heal);
  }

  private void forAWhile(Consumer<Boolean> fault) {
    fault.accept(true);
    time.after(faultNanos(), () -> fault.accept(false));
  }

  private long faultNanos() {
    return random.nextLong(random.nextBoolean() ? 300 * MS : 4 * SECOND);
  }

  private void repeat(long meanGapNanos, long untilNanos, Runnable task) {
    if (time.now() < untilNanos) {
      task.run();
      time.after(
          (long) (meanGapNanos * random.nextExponential()),
          () -> repeat(meanGapNanos, untilNanos, task));
    }
  }

  private List<String> someNames() {
    return names.stream().filter(unused -> random.nextBoolean()).toList();
  }

  private Server anyServer() {
    return cell.servers.get(any(names));
  }

  /** Returns low numbers far more often than high ones. */
  private String anyKey() {
    return key(random.nextInt(1 + random.nextInt(KEYS)));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
