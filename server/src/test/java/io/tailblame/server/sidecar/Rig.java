package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.netty.util.ResourceLeakDetector;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.server.RawClient;
import io.tailblame.server.Shelf;
import io.tailblame.server.http.HttpOpening;
import io.tailblame.server.resp.MgetErrors;
import io.tailblame.server.resp.RespConversation;
import io.tailblame.time.Scheduler;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Phaser;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A sidecar on a real socket, with two backends. Its engine's clock moves only when a test moves
 * it, so no deadline or lease runs out because the machine is busy.
 */
public final class Rig implements AutoCloseable {
  public static final Limits LIMITS = new Limits(100, 64 << 20, 256 << 20, Duration.ofMinutes(10));

  static {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.PARANOID);
  }

  public final Shelf reviews = new Shelf();
  public final Shelf slow = new Shelf();
  public final Time time = new Time();
  public final Engine engine = new Engine(new ArenaStore(16 << 20), time, 1);
  public final Sidecar sidecar;
  public final SidecarPort server;

  /** How long the kernel says that each request lay unread. */
  public volatile Duration unread = Duration.ZERO;

  private final Network network;
  private final Function<Connection, Conversation> protocol;
  private final List<RawClient> clients = new ArrayList<>();

  public Rig() {
    this(Security.NONE, LIMITS);
  }

  public Rig(Security security, Limits limits) {
    this(security, limits, 1);
  }

  /** Errors come in place, so that a test can tell what became of each key. */
  public Rig(Security security, Limits limits, int loops) {
    this(security, limits, loops, MgetErrors.IN_PLACE);
  }

  public Rig(Security security, Limits limits, int loops, MgetErrors mgetErrors) {
    this(
        security,
        limits,
        loops,
        mgetErrors,
        new Balancing(Duration.ofHours(1), null),
        0,
        rig -> {});
  }

  /** Makes one server of a tier, which is given its backends before it listens. */
  public Rig(Balancing balancing, int port, Consumer<Rig> stock) {
    this(Security.NONE, balancing, port, stock);
  }

  public Rig(Security security, Balancing balancing, int port, Consumer<Rig> stock) {
    this(
        security,
        new Limits(1000, 1 << 20, 256 << 20, LIMITS.patience()),
        1,
        MgetErrors.WHOLE,
        balancing,
        port,
        stock);
  }

  private Rig(
      Security security,
      Limits limits,
      int loops,
      MgetErrors mgetErrors,
      Balancing balancing,
      int port,
      Consumer<Rig> stock) {
    reviews.put("1", "one");
    reviews.put("2", "two");
    slow.put("1", "late");
    engine.addBackend(BackendSettings.of("reviews", reviews).withFeed(reviews.log));
    engine.addBackend(BackendSettings.of("slow", slow).withMaxFetches(10_000));
    stock.accept(this);
    time.advance(Duration.ofSeconds(1));
    network = new Network(security, loops);
    sidecar = new Sidecar(engine, security, limits, balancing, unused -> unread.toNanos());
    sidecar.setGoalNanos(150_000_000);
    protocol =
        HttpOpening.orElse(
            RespConversation.protocol(mgetErrors, () -> "role:master\r\nloading:0\r\n"));
    server = new SidecarPort(network, Address.loopback(port), sidecar, protocol);
  }

  public void serve(Channel channel) {
    Connection.serve(sidecar, channel, protocol);
  }

  public int port() {
    return server.address().port();
  }

  /**
   * Waits until the slow backend has had this many fetches, and their deadlines' timers are set.
   */
  public void awaitSlowFetches(int count) {
    await().until(() -> slow.fetches.get() == count);
    network.loops().submit(() -> {}).syncUninterruptibly();
  }

  /** Reads something on an event loop, once that has run the timers that are due so soon. */
  public <T> T afterTimersOf(Duration delay, Callable<T> reading) {
    network.loops().schedule(() -> {}, delay.toNanos(), NANOSECONDS).syncUninterruptibly();
    return network.loops().submit(reading).syncUninterruptibly().getNow();
  }

  /** Adds a backend whose fetch holds its event loop, between two arrivals at the result. */
  public Phaser addGate(String name) {
    Phaser gate = new Phaser(2);
    engine.addBackend(
        BackendSettings.of(
            name,
            batch -> {
              gate.arriveAndAwaitAdvance();
              gate.arriveAndAwaitAdvance();
            }));
    return gate;
  }

  /** Keeps every event loop from its work, as a pause would, until the result is closed. */
  public Closeable holdLoops() {
    Phaser gate = new Phaser(1);
    for (var loop : network.loops()) {
      gate.register();
      loop.execute(
          () -> {
            gate.arriveAndAwaitAdvance();
            gate.arriveAndAwaitAdvance();
          });
    }
    gate.arriveAndAwaitAdvance();
    return gate::arrive;
  }

  public RawClient connect() throws IOException {
    return connect(port());
  }

  public RawClient connect(int port) throws IOException {
    clients.add(new RawClient(port));
    return clients.get(clients.size() - 1);
  }

  @Override
  public void close() throws IOException {
    for (RawClient client : clients) {
      client.close();
    }
    slow.release();
    server.close();
    network.close();
    engine.close();
  }

  public static final class Time implements Scheduler {
    private record Due(long nanos, Runnable task) {}

    private final PriorityQueue<Due> due = new PriorityQueue<>(Comparator.comparing(Due::nanos));
    private volatile long nanos = 10_000_000_000L;

    private volatile Runnable onReading = () -> {};

    @Override
    public long nanos() {
      onReading.run();
      return nanos;
    }

    public void onEachReading(Runnable step) {
      onReading = step;
    }

    /** Runs a step, once, inside the first reading of the clock at which a condition holds. */
    public void onNextReading(BooleanSupplier condition, Runnable step) {
      onReading =
          () -> {
            if (condition.getAsBoolean()) {
              onReading = () -> {};
              step.run();
            }
          };
    }

    @Override
    public synchronized Timer schedule(long delayNanos, Runnable task) {
      Due entry = new Due(nanos + delayNanos, task);
      due.add(entry);
      return () -> cancel(entry);
    }

    /** Lets time pass with no timer run, as when the process is paused. */
    public synchronized void pause(Duration duration) {
      nanos += duration.toNanos();
    }

    public void advance(Duration duration) {
      long endNanos = nanos + duration.toNanos();
      for (Runnable task = next(endNanos); task != null; task = next(endNanos)) {
        task.run();
      }
    }

    private synchronized void cancel(Due entry) {
      due.remove(entry);
    }

    private synchronized Runnable next(long endNanos) {
      Due first = due.isEmpty() || due.peek().nanos() > endNanos ? null : due.remove();
      nanos = Math.max(nanos, first == null ? endNanos : first.nanos());
      return first == null ? null : first.task();
    }
  }
}
