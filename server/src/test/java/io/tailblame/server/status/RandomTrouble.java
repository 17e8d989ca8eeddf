package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/**
 * One spell of trouble at a backend, in a fleet whose size, traffic, speed and deadline are drawn
 * from a seed. The spell and the recovery from it take 40 s.
 */
final class RandomTrouble {
  enum Kind {
    // The backend is asked for 1.15 to 4 times what it can serve.
    SLOWDOWN,
    GRADUAL_SLOWDOWN,
    LOST_WORKERS,
    SURGE,
    QUEUE_THAT_SOME_KEYS_SKIP,
    FEED_RESET,
    // The backend has workers to spare, so no limit can help.
    DELAY,
    GRADUAL_DELAY,
    STALL,
    HANG,
    HUNG_SHARD,
    SLOW_SHARD
  }

  /** Parts of the misses. A miss is slow if its page failed, or took over 150 ms. */
  record Outcome(double failed, double slow) {}

  private static final int SPELL_SECONDS = 30;

  final VirtualFleet fleet = new VirtualFleet("a");
  private final VirtualFleet.Origin backend = fleet.backend("a");
  private final SplittableRandom random;
  private final int servers;
  private final int deadlineMillis;
  private final double overload;
  private double pagesPerSecond;

  RandomTrouble(Kind kind, long seed) {
    this(kind, seed, /* pacing= */ true);
  }

  RandomTrouble(Kind kind, long seed, boolean pacing) {
    random = new SplittableRandom(seed * 1000 + kind.name().hashCode());
    servers = oneOf(1, 3, 10, 40);
    deadlineMillis = oneOf(500, 500, 500, 1000, 1500);
    overload = between(1.15, 4);
    fleet.keysAPage = oneOf(1, 1, 3);
    pagesPerSecond = between(60, Math.min(900, 300 * servers)) / fleet.keysAPage;
    backend.keys = kind == Kind.FEED_RESET ? 2000 / servers : Integer.MAX_VALUE;
    backend.millis = (long) (kind == Kind.STALL ? between(30, 200) : between(5, 100));
    backend.spread = random.nextDouble(0.1, 0.9);
    backend.exponential = random.nextInt(4) == 0 && backend.millis < 50;
    backend.cutsOff = random.nextBoolean();

    IntStream.rangeClosed(servers + 1, 3).forEach(i -> fleet.silence("s" + i));
    IntStream.rangeClosed(4, servers).forEach(i -> fleet.start("s" + i));
    BackendRule rule = BackendRule.FREE.withDeadlineNanos(MILLISECONDS.toNanos(deadlineMillis));
    var settings = AllocatorSettings.of(MILLISECONDS.toNanos(150)).withRule("a", rule);
    fleet.configure(new ControllerSettings("shared-lru", settings.withPacing(pacing), false));
    fleet.setDeadline("a", deadlineMillis);
    fleet.sendAtRandom(() -> pagesPerSecond);
    fleet.run(kind == Kind.FEED_RESET ? 40 : 10);
    fleet.schedule(MILLISECONDS.toNanos(random.nextInt(1000)), () -> begin(kind));
    fleet.missedLookups = 0;
    fleet.failedLookups = 0;
    fleet.slowLookups = 0;
  }

  Outcome run() {
    fleet.run(SPELL_SECONDS + 10);
    double missed = (double) fleet.missedLookups;
    return new Outcome(fleet.failedLookups / missed, fleet.slowLookups / missed);
  }

  private void begin(Kind kind) {
    long usualMillis = backend.millis;
    double usualPages = pagesPerSecond;
    int seconds = kind == Kind.HANG ? random.nextInt(2, 20) : SPELL_SECONDS;
    double delayMillis = between(0.2, 1) * (0.8 * deadlineMillis - 2 * usualMillis);
    switch (kind) {
      case SLOWDOWN -> backend.millis = overloadAt(between(25, 130));
      case GRADUAL_SLOWDOWN -> {
        long slowed = overloadAt(between(25, 130));
        double first = 0.7 / overload;
        gradually(part -> backend.millis = (long) (slowed * (first + (1 - first) * part)));
      }
      case LOST_WORKERS -> backend.millis = overloadAt((double) usualMillis);
      case SURGE -> {
        pagesPerSecond *= 2;
        backend.millis = overloadAt((double) usualMillis);
      }
      case QUEUE_THAT_SOME_KEYS_SKIP -> {
        backend.cutsOff = false;
        backend.quickPart = random.nextDouble(0.05, 0.3);
        backend.millis = overloadAt(between(25, 100));
      }
      case FEED_RESET -> {
        backend.millis = overloadAt((double) usualMillis);
        backend.resetFeed();
      }
      case DELAY -> backend.delayMillis = (long) delayMillis;
      case GRADUAL_DELAY -> gradually(part -> backend.delayMillis = (long) (delayMillis * part));
      case STALL -> {
        backend.workers = oneOf(0, 2, 4) * (1 + (int) (missesPerSecond() * usualMillis / 1000));
        backend.stall(random.nextInt(1000, 5000));
      }
      case HANG, HUNG_SHARD -> {
        backend.cutsOff = false;
        backend.hungPart = kind == Kind.HANG ? 1 : random.nextDouble(0.05, 0.4);
      }
      case SLOW_SHARD -> {
        backend.cutsOff = false;
        backend.slowPart = random.nextDouble(0.1, 0.8);
      }
    }
    fleet.schedule(
        MILLISECONDS.toNanos(1000L * seconds),
        () -> {
          pagesPerSecond = usualPages;
          backend.millis = usualMillis;
          backend.workers = 0;
          backend.cutsOff = false;
          backend.delayMillis = 0;
          backend.hungPart = 0;
          backend.slowPart = 0;
        });
  }

  /** Leaves too few workers for about this service time, and returns the exact one to use. */
  private long overloadAt(double millis) {
    double servedPerSecond = missesPerSecond() * (1 - backend.quickPart) / overload;
    backend.workers = (int) Math.max(1, Math.round(servedPerSecond * millis / 1000));
    return Math.round(1000 * backend.workers / servedPerSecond);
  }

  private double missesPerSecond() {
    return (backend.keys == Integer.MAX_VALUE ? 0.75 : 0.5) * pagesPerSecond * fleet.keysAPage;
  }

  private void gradually(DoubleConsumer step) {
    int tenths = random.nextInt(40, 200);
    for (int tenth = 0; tenth <= tenths; tenth++) {
      double part = (double) tenth / tenths;
      fleet.schedule(MILLISECONDS.toNanos(100L * tenth), () -> step.accept(part));
    }
  }

  private int oneOf(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Draws evenly on a logarithmic scale. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  @Override
  public String toString() {
    return "%d servers, %.0f misses a second, a deadline of %d ms, %.2f times overloaded"
        .formatted(servers, missesPerSecond(), deadlineMillis, overload);
  }
}
