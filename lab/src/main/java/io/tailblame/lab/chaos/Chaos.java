package io.tailblame.lab.chaos;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.tailblame.lab.check.Checker;
import io.tailblame.lab.check.FaultLog;
import io.tailblame.lab.check.PolicyWatch;
import io.tailblame.lab.fleet.Fleet;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Router;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Plays a seed's faults against a running fleet, on a thread of its own.
 *
 * <p>The seed fixes the faults and their times, but not how real processes meet them, so it makes a
 * failure likely to come again rather than certain. The end of the run is left calm, so that its
 * last window shows whether the fleet has recovered.
 */
public final class Chaos implements Disturbance {
  private static final long CALM_NANOS = SECONDS.toNanos(12);
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private final Scenario scenario;
  private final Network network;
  private final @Nullable WallClocks clocks;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final AtomicInteger played = new AtomicInteger();
  private volatile @Nullable RuntimeException failure;

  /**
   * Prepares the faults of the scenario's seed.
   *
   * @param faketime the libfaketime library, without which no wall clock jumps
   */
  public Chaos(Scenario scenario, @Nullable Path faketime) throws IOException {
    this.scenario = scenario;
    this.clocks = faketime == null ? null : WallClocks.create(faketime);
    this.network = new Network(scenario.seed());
  }

  @Override
  public Router router() {
    return network;
  }

  @Override
  public void connected(Channel channel, int server) {
    network.tap(channel, server);
  }

  @Override
  public Map<String, String> environment(Node node) {
    return clocks == null ? Map.of() : clocks.environment(node);
  }

  @Override
  public void begin(Fleet fleet, Checker checker, PolicyWatch watch, IntConsumer extraWrites) {
    Faults faults = new Faults(fleet, network, checker, extraWrites, scenario.seed());
    long endNanos = Math.max(scenario.endNanos() - CALM_NANOS, scenario.endNanos() / 2);
    for (Fault.Timed timed : new Deck(faults, clocks, scenario.seed()).deal(endNanos)) {
      after(timed.atNanos(), () -> play(timed, checker.faults(), watch));
    }
  }

  private void play(Fault.Timed timed, FaultLog log, PolicyWatch watch) {
    Fault fault = timed.fault();
    Node server =
        fault.hit().stream().filter(node -> node.role() == Role.SERVER).findAny().orElse(null);
    long nowNanos = Clock.SYSTEM.nanos();
    FaultLog.Entry entry =
        server == null
            ? log.note(fault.what(), nowNanos)
            : log.hit(server.index(), fault.what(), nowNanos);
    System.out.printf("  fault: %s, for %.1f s%n", fault.what(), timed.lengthNanos() / 1e9);
    fault.begin().run();
    played.incrementAndGet();
    after(
        timed.lengthNanos(),
        () -> {
          fault.end().run();
          endOnceBack(entry, server, watch, Clock.SYSTEM.nanos());
        });
  }

  /** A fault that hit a server lasts until that server has answered again. */
  private void endOnceBack(
      FaultLog.Entry entry, @Nullable Node server, PolicyWatch watch, long healedNanos) {
    if (server == null || watch.answeredSince(server.index(), healedNanos)) {
      entry.end(Clock.SYSTEM.nanos());
    } else {
      after(POLL_NANOS, () -> endOnceBack(entry, server, watch, healedNanos));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure is kept for end().
  private void after(long nanos, Runnable step) {
    Runnable guarded =
        () -> {
          try {
            step.run();
          } catch (RuntimeException e) {
            failure = e;
          }
        };
    thread.schedule(guarded, nanos, NANOSECONDS);
  }

  @Override
  public Map<String, Object> end() {
    if (failure != null) {
      throw new IllegalStateException("a fault could not be played", failure);
    }
    thread.shutdownNow();
    return Map.of("faults", played.get());
  }

  @Override
  public void close() {
    thread.shutdownNow();
    network.close();
  }
}
