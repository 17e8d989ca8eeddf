package io.tailblame.lab.micro;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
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
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.lab.check.Checker;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.Zipf;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.time.Clock;
import io.tailblame.time.SystemScheduler;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Sends a storm's changes from a log, through a relay, to a full cache, over loopback. */
@Command(name = "storm", description = "Times what a write costs a relay and a server.")
final class StormCommand implements Callable<Integer> {
  private static final String NAME = "storm";
  private static final int VALUE_BYTES = 200;
  private static final int WRITES_A_STEP = 1000;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);
  private static final int STEPS = 1000;

  @Option(names = "--keys", description = "All are cached (default: ${DEFAULT-VALUE}).")
  private int keys = 1_000_000;

  @Option(names = "--zipf", description = "The skew of writes (default: ${DEFAULT-VALUE}).")
  private double zipf = 1;

  private final ChangeLog log = ChangeLog.origin(1, 16 << 20);
  private final SplittableRandom random = new SplittableRandom(1);

  @Override
  public Integer call() throws InterruptedException {
    AtomicIntegerArray versions = new AtomicIntegerArray(keys + 1);
    try (SystemScheduler scheduler = new SystemScheduler();
        Network origin = new Network(Security.NONE, 1);
        Network relay = new Network(Security.NONE, 1);
        Network server = new Network(Security.NONE, 1);
        Mirror mirror = Mirror.follow(NAME, connect(origin, log, relay), scheduler);
        Engine engine =
            new Engine(new ArenaStore((8L << 20) + 2L * VALUE_BYTES * keys), scheduler, 1)) {
      Backend backend =
          engine.addBackend(
              BackendSettings.of(NAME, batch -> answer(batch, versions))
                  .withFeed(connect(relay, mirror, server))
                  .withRefresh(false));
      for (String phase : List.of("warm-up", "timed")) {
        if (!holdsEveryWrite(engine, backend, versions)) {
          return 1;
        }
        long relayNanos = cpuNanos(relay);
        long serverNanos = cpuNanos(server);
        write(versions);
        System.out.printf(
            "%-8s ns of processor time a write: relay %d, server %d%n",
            phase,
            (cpuNanos(relay) - relayNanos) / (STEPS * WRITES_A_STEP),
            (cpuNanos(server) - serverNanos) / (STEPS * WRITES_A_STEP));
      }
      return holdsEveryWrite(engine, backend, versions) ? 0 : 1;
    }
  }

  /** Both ends close with their networks. */
  private static ChangeFeed connect(Network upstream, ChangeFeed feed, Network reader) {
    FeedServer offers = new FeedServer(upstream, Address.loopback(0));
    offers.offer(NAME, feed);
    return new FeedClient(reader, List.of(offers.address())).feed(NAME);
  }

  private static void answer(Batch batch, AtomicIntegerArray versions) {
    for (int i = 0; i < batch.keys().size(); i++) {
      int version = versions.get((int) Keyspace.parse(batch.keys().get(i)));
      batch.answer(i, Value.wrap(ByteBuffer.allocate(VALUE_BYTES).putInt(version).array()));
    }
  }

  private void write(AtomicIntegerArray versions) {
    Zipf ranks = new Zipf(keys, zipf);
    long dueNanos = Clock.SYSTEM.nanos();
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < WRITES_A_STEP; i++) {
        int id = (int) ranks.draw(random);
        versions.incrementAndGet(id);
        log.appendCommitted(Keyspace.key(id));
      }
      dueNanos += STEP_NANOS;
      LockSupport.parkNanos(dueNanos - Clock.SYSTEM.nanos());
    }
  }

  /** Reads every key, once the promise allows no older value, which also fills the cache. */
  private boolean holdsEveryWrite(Engine engine, Backend backend, AtomicIntegerArray versions)
      throws InterruptedException {
    NANOSECONDS.sleep(Checker.FRESHNESS_NANOS);
    for (int id = 1; id <= keys; id++) {
      Value value = read(engine, backend, Keyspace.key(id));
      if (ByteBuffer.wrap(value.bytes()).getInt() != versions.get(id)) {
        System.err.println("tailblame: key " + id + " is stale");
        return false;
      }
    }
    return true;
  }

  private static Value read(Engine engine, Backend backend, Key key) {
    try (Page page = engine.openPage()) {
      HeapSink sink = new HeapSink();
      Round round = page.round();
      Miss miss = round.lookup(backend, key, sink);
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      round.send(() -> ended.complete(true));
      ended.join();
      return miss == null ? sink.value() : miss.valueOrThrow();
    }
  }

  private static long cpuNanos(Network network) {
    return cpuNanos(network.loops().next()) + cpuNanos(network.upkeepLoop());
  }

  static long cpuNanos(Executor loop) {
    return CompletableFuture.supplyAsync(
            ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop)
        .join();
  }
}
