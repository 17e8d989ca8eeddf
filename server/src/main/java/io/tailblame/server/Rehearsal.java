package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.BackendOpener;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.Cell;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.sources.RedisStandIn;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Source;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves some made-up pages on a throwaway fleet of three engines in two zones, before a server
 * takes real ones.
 *
 * <p>A fresh JVM interprets its code, at a small fraction of its later speed. Handed a full share
 * of traffic in that state, a server falls seconds behind and misses deadlines. So the paths of a
 * page are run here until they have been compiled: hit, miss, peer, eviction, change and timeout.
 * The links between the engines use the fleet's secret and TLS, whose first use is slowest of all.
 * Nothing here touches a real backend, peer, cache or disk, and its ports are on loopback.
 *
 * <p>{@link WarmUp} decides when it is played, and for how long.
 */
final class Rehearsal {
  static final String BACKEND = "rehearsal";
  static final String USUAL_BACKEND = "usual";
  static final Address ANY_PORT = Address.loopback(0);
  static final int SMALL_BYTES = 256 << 10;
  static final int PAGES_A_TURN = 2;
  static final int LARGE_PAGE = 50;

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** A method is first compiled after 256 calls. */
  private static final int OTHER_PAGES_ONE_IN = 10;

  private static final int KEYS = 4000;
  private static final int UNANSWERED_ONE_IN = 2000;

  /** An engine, and the interface through which real pages will reach one. */
  interface Front extends AutoCloseable {
    Engine engine();

    /** Sends {@link #PAGES_A_TURN} pages in the commonest ways, and waits for them. */
    void sendUsualPages() throws IOException;

    /** After those, uses each other way that there is. */
    void sendOtherPages() throws IOException;

    @Override
    void close();
  }

  private final Resources resources;
  private final boolean disks;
  private final Network links;
  private final Scheduler scheduler;

  /** The backend of most lookups. It runs the Redis client, if the fleet will. */
  private final BackendSettings usual;

  private final ChangeLog changes = ChangeLog.origin(0, SMALL_BYTES).asSoleWriter();
  private final SplittableRandom random = new SplittableRandom(1);

  private Rehearsal(Fleet fleet, boolean disks, Scheduler timers, Resources resources) {
    this.resources = resources;
    this.disks = disks;
    links = resources.own(new Network(fleet.security().withFleetName(BACKEND), 1));
    scheduler = new LoopScheduler(links.loops(), timers);
    if (fleet.backends().values().stream().anyMatch(backend -> backend.type().equals("redis"))) {
      Network standIn = resources.own(new Network(Security.NONE, 1));
      Source redis = resources.own(RedisStandIn.openSource(standIn));
      BackendOpener opener = resources.own(new BackendOpener(scheduler));
      usual = opener.open(BackendSettings.of(USUAL_BACKEND, redis).withFeed(changes)).settings();
    } else {
      usual = inMemory(USUAL_BACKEND, changes);
    }
  }

  /** Plays it. A failure of its sockets costs only speed. */
  static void play(
      Fleet fleet,
      boolean hasDisk,
      Scheduler scheduler,
      Function<Rehearsal, Front> front,
      Pace pace) {
    try (Resources resources = new Resources()) {
      new Rehearsal(fleet, hasDisk, scheduler, resources).run(front, pace);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Could not warm up, so the first pages will be slow: {}", e.toString());
    }
  }

  private void run(Function<Rehearsal, Front> opening, Pace pace) throws IOException {
    try (FeedServer relay = new FeedServer(links, ANY_PORT);
        FeedClient relayed = new FeedClient(links, List.of(relay.address()));
        Engine home = newEngine(scheduler);
        Engine far = new Engine(new ArenaStore(SMALL_BYTES), scheduler, random.nextLong());
        Front front = opening.apply(this)) {
      relay.offer(BACKEND, changes);
      addBackends(home, relayed.feed(BACKEND));
      addBackends(far, changes);
      Cell cell = join(front.engine(), "asker", "near");
      cell.discover("home", join(home, "home", "near").advertised());
      cell.discover(
          new ServerId("far", 0, inZone("far").name(), join(far, "far", "far").advertised()));
      playTurns(front, cell.serving().toCompletableFuture(), pace);
    }
  }

  private void playTurns(Front front, CompletableFuture<Void> formed, Pace pace)
      throws IOException {
    try (pace;
        RehearsedStore store = new RehearsedStore()) {
      for (int turns = 0, pooledTurns = 0; pace.goesOn(turns, pooledTurns); turns++) {
        pooledTurns += formed.isDone() ? 1 : 0;
        playTurn(turns, front);
        if (pace.hasTime()) {
          store.takeTurn();
        }
      }
      front.engine().measure().toBytes();
    }
  }

  private void playTurn(int turn, Front front) throws IOException {
    changes.appendCommitted(Key.of(key()));
    front.sendUsualPages();
    if (turn % OTHER_PAGES_ONE_IN == 0) {
      front.sendOtherPages();
    }
  }

  private Cell join(Engine engine, String name, String zone) {
    return Cell.join(engine, links, name, inZone(zone));
  }

  private static CellSettings inZone(String zone) {
    return CellSettings.of(BACKEND, ANY_PORT).inZone(zone);
  }

  Scheduler scheduler() {
    return scheduler;
  }

  Engine newEngine(Scheduler timers) {
    var disk = disks ? RehearsedDisk.open(scheduler, resources) : null;
    return new Engine(new ArenaStore(SMALL_BYTES), disk, timers, random.nextLong());
  }

  /** Gives a front's engine the backends {@link #BACKEND} and {@link #USUAL_BACKEND}. */
  void addBackends(Engine engine) {
    addBackends(engine, changes);
  }

  private void addBackends(Engine engine, ChangeFeed feed) {
    // A feed that waits seconds for the compiler must not be logged as silent.
    for (BackendSettings backend : List.of(inMemory(BACKEND, feed), usual)) {
      engine.addBackend(backend.withMaxStalenessNanos(MINUTES.toNanos(1)));
    }
  }

  private BackendSettings inMemory(String name, ChangeFeed feed) {
    return BackendSettings.of(name, batch -> scheduler.schedule(0, () -> answer(batch)))
        .withFeed(feed)
        .withDeadlineNanos(MILLISECONDS.toNanos(20));
  }

  private static void answer(Batch batch) {
    for (int i = 0; i < batch.keys().size(); i++) {
      int hash = batch.keys().get(i).hashCode() >>> 1;
      if (hash % UNANSWERED_ONE_IN != 0) {
        batch.answer(i, Value.wrap(madeUpValue(hash)));
      }
    }
  }

  /** A third of the values are JSON, which also compresses. */
  private static byte[] madeUpValue(int hash) {
    if (hash % 3 == 0) {
      String item = "{\"name\":\"a \\\"blue\\\" théière\",\"price\":19.5,\"new\":true},";
      return ("[" + item.repeat(hash % 17) + "null]").getBytes(UTF_8);
    }
    byte[] bytes = new byte[hash % 1000];
    new SplittableRandom(hash).nextBytes(bytes);
    return bytes;
  }

  /** Pages are small, so that what runs once for a page is called often enough, at little cost. */
  int pageSize() {
    return random.nextInt(1, 10);
  }

  /** Returns a rank that is more often low than high, so that some keys are hot. */
  String key() {
    return Integer.toString((int) Math.pow(KEYS, random.nextDouble()));
  }
}
