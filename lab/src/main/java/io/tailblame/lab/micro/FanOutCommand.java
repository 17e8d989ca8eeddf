package io.tailblame.lab.micro;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.feed.Mirror;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Has many readers poll one relay over loopback, as servers do, but with no cache behind them. */
@Command(name = "fan-out", description = "Times a relay that sends every change to every server.")
final class FanOutCommand implements Callable<Integer> {
  private static final long TICK_MILLIS = 250;
  private static final int STEPS_A_SECOND = 100;
  private static final int PHASE_SECONDS = 10;
  private static final int KEYS = 10_000_000;
  private static final int READER_THREADS = 16;

  @Option(names = "--servers", description = "Default: ${DEFAULT-VALUE}.")
  private int servers = 1000;

  @Option(names = "--backends", description = "Default: ${DEFAULT-VALUE}.")
  private int backends = 100;

  @Option(names = "--writes", description = "A second, in all (default: ${DEFAULT-VALUE}).")
  private int writes = 20_000;

  private final List<ChangeLog> logs = new ArrayList<>();
  private final LongAdder keysRead = new LongAdder();
  private final LongAccumulator oldestNanos = new LongAccumulator(Math::max, 0);

  /** One server's place in one feed. Its network's upkeep loop alone uses it. */
  private final class Reader {
    final ChangeFeed feed;
    @Nullable Position position;
    long evidenceNanos = Clock.SYSTEM.nanos();
    boolean waiting;

    Reader(ChangeFeed feed) {
      this.feed = feed;
    }

    void poll() {
      long sentNanos = Clock.SYSTEM.nanos();
      oldestNanos.accumulate(sentNanos - evidenceNanos);
      if (!waiting) {
        waiting = true;
        var unused =
            feed.changesSince(position).whenComplete((got, failure) -> take(got, sentNanos));
      }
    }

    private void take(@Nullable Changes changes, long sentNanos) {
      waiting = false;
      if (changes != null) {
        position = changes.to();
        keysRead.add(changes.keys().size());
        if (changes.more()) {
          poll();
        } else if (changes.ageNanos() != Changes.NO_EVIDENCE) {
          evidenceNanos = sentNanos - changes.ageNanos();
        }
      }
    }
  }

  @Override
  public Integer call() {
    List<Network> fleet =
        Stream.generate(() -> new Network(Security.NONE, 1)).limit(READER_THREADS).toList();
    try (SystemScheduler scheduler = new SystemScheduler();
        Network relay = new Network(Security.NONE, 2)) {
      FeedServer offers = new FeedServer(relay, Address.loopback(0));
      for (int i = 0; i < backends; i++) {
        logs.add(ChangeLog.origin(1, 1 << 20));
        offers.offer("backend-" + i, Mirror.follow("backend-" + i, logs.get(i), scheduler));
      }
      for (int i = 0; i < servers; i++) {
        startServer(fleet.get(i % fleet.size()), offers.address(), i * TICK_MILLIS / servers);
      }
      List<EventExecutor> relayLoops = new ArrayList<>();
      relay.loops().forEach(relayLoops::add);
      List<EventExecutor> serverLoops =
          fleet.stream().<EventExecutor>map(Network::upkeepLoop).toList();
      for (String phase : List.of("warm-up", "timed")) {
        time(phase, relayLoops, serverLoops);
      }
      fleet.forEach(Network::close);
    }
    return 0;
  }

  private void startServer(Network network, Address relay, long phaseMillis) {
    FeedClient client = new FeedClient(network, List.of(relay));
    List<Reader> readers = new ArrayList<>();
    for (int i = 0; i < backends; i++) {
      readers.add(new Reader(client.feed("backend-" + i)));
    }
    Runnable tick = () -> readers.forEach(Reader::poll);
    var unused =
        network.upkeepLoop().scheduleAtFixedRate(tick, phaseMillis, TICK_MILLIS, MILLISECONDS);
  }

  private void time(String phase, List<EventExecutor> relayLoops, List<EventExecutor> serverLoops) {
    long relayNanos = cpuNanos(relayLoops);
    long serverNanos = cpuNanos(serverLoops);
    keysRead.reset();
    oldestNanos.reset();
    write();
    double phaseNanos = (double) SECONDS.toNanos(PHASE_SECONDS);
    System.out.printf(
        "%-8s each server read %d keys a second, with evidence up to %d ms old;"
            + " %% of a core: relay %.1f, each server %.3f%n",
        phase,
        keysRead.sum() / servers / PHASE_SECONDS,
        oldestNanos.get() / 1_000_000,
        100 * (cpuNanos(relayLoops) - relayNanos) / phaseNanos,
        100 * (cpuNanos(serverLoops) - serverNanos) / phaseNanos / servers);
  }

  private void write() {
    SplittableRandom random = new SplittableRandom(1);
    long dueNanos = Clock.SYSTEM.nanos();
    for (int step = 0; step < PHASE_SECONDS * STEPS_A_SECOND; step++) {
      for (int i = 0; i < writes / STEPS_A_SECOND; i++) {
        logs.get(random.nextInt(backends)).appendCommitted(Keyspace.key(1 + random.nextInt(KEYS)));
      }
      dueNanos += SECONDS.toNanos(1) / STEPS_A_SECOND;
      LockSupport.parkNanos(dueNanos - Clock.SYSTEM.nanos());
    }
  }

  private static long cpuNanos(List<EventExecutor> loops) {
    return loops.stream().mapToLong(StormCommand::cpuNanos).sum();
  }
}
