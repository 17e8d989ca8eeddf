package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Engine;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.policy.PageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Up to three kinds of page, each of 1 to 300 new keys, at a backend whose latencies are narrow,
 * wide or have two peaks. All of that, and the size of the fleet, is drawn from a seed. Each kind's
 * goal is one that its pages can meet.
 */
final class RandomLoad {
  enum Cause {
    SURGE,
    SLOWDOWN
  }

  /** The mean of a shape, and the time that hardly any fetch exceeds, are in medians. */
  private enum Shape {
    NARROW(0.2, 0, 1.02, 2),
    WIDE(0.7, 0, 1.28, 12),
    TWO_PEAKS(0.2, 0.2, 1.63, 8);

    final double sigma;
    final double secondPeakPart;
    final double mean;
    final double slowest;

    Shape(double sigma, double secondPeakPart, double mean, double slowest) {
      this.sigma = sigma;
      this.secondPeakPart = secondPeakPart;
      this.mean = mean;
      this.slowest = slowest;
    }
  }

  /** The lookups of the pages that were sent in some spell, by how their page ended. */
  static final class Tally {
    long all;
    long good;
    long failed;
    long refused;
    long refusedAtOnce;
  }

  /** The pages of one kind, which arrive at random. */
  final class Traffic {
    private final PageKind kind;
    private final int keys;
    private final double share;
    Tally tally = new Tally();

    private Traffic(String name, int priority, double share) {
      this.keys = (int) between(1, 301);
      this.share = share;
      double aloneMillis = slowedMillis * shape.slowest + 1000 * keys / ceiling;
      long goalMillis = (long) Math.min(1000, Math.max(150, 2.5 * aloneMillis));
      kind =
          PageKind.of(name, MILLISECONDS.toNanos(goalMillis))
              .withPriority(priority)
              .withDeadlineNanos(MILLISECONDS.toNanos(Math.min(1500, 10 * goalMillis / 3)));
    }

    private void arrive() {
      double gapSeconds = random.nextExponential() * keys / (share * load * ceiling);
      fleet.schedule(
          (long) (1e9 * gapSeconds),
          () -> {
            arrive();
            send(nextKey, retries);
            nextKey += keys;
          });
    }

    private void send(long firstKey, int retriesLeft) {
      Engine engine = fleet.engine("s" + (1 + random.nextInt(servers)));
      long sentNanos = fleet.nanos();
      Tally counted = tally;
      Page page = engine.openPage(kind, sentNanos);
      Round round = page.round();
      List<Miss> misses =
          IntStream.range(0, keys)
              .mapToObj(i -> Key.of("k" + (firstKey + i)))
              .map(key -> round.lookup(engine.backend("a"), key, new HeapSink()))
              .filter(Objects::nonNull)
              .toList();
      round.send(
          () -> {
            page.close();
            long tookNanos = fleet.nanos() - sentNanos;
            var failures = misses.stream().map(Miss::failure).filter(Objects::nonNull).toList();
            boolean refused =
                failures.stream().anyMatch(it -> it.kind() == LookupException.Kind.OVERLOADED);
            counted.all += keys;
            counted.good += failures.isEmpty() && tookNanos <= kind.goalNanos() ? keys : 0;
            counted.failed += failures.isEmpty() ? 0 : keys;
            counted.refused += refused ? keys : 0;
            counted.refusedAtOnce += refused && tookNanos < AT_ONCE_NANOS ? keys : 0;
            if (!failures.isEmpty() && retriesLeft > 0) {
              fleet.schedule(RETRY_AFTER_NANOS, () -> send(firstKey, retriesLeft - 1));
            }
          });
    }

    @Override
    public String toString() {
      return "%s of %d in %d ms".formatted(kind.name(), keys, kind.goalNanos() / 1_000_000);
    }
  }

  private static final long AT_ONCE_NANOS = MILLISECONDS.toNanos(30);
  private static final long RETRY_AFTER_NANOS = MILLISECONDS.toNanos(100);
  private static final int SLOWDOWN = 3;

  private final VirtualFleet fleet = new VirtualFleet(1 << 20, "a");
  private final VirtualFleet.Origin backend = fleet.backend("a");
  private final SplittableRandom random;
  private final int servers;
  private final Shape shape;
  private final long slowedMillis;
  private final int workers;

  /** The fetches a second that the backend serves in an overload. */
  final double ceiling;

  final Traffic products;
  final Traffic checkouts;
  final Traffic crawls;
  private final List<Traffic> kinds = new ArrayList<>();
  private long nextKey;

  /** The lookups that are wanted, as a part of the ceiling, were every share 1. */
  private double load;

  /** How often a client sends a failed page again. */
  int retries;

  RandomLoad(long seed) {
    random = new SplittableRandom(seed);
    servers = List.of(1, 3, 8).get(random.nextInt(3));
    shape = Shape.values()[random.nextInt(Shape.values().length)];
    slowedMillis = SLOWDOWN * (long) between(2, 90 / shape.slowest);
    workers = (int) Math.ceil(between(400, 1200) * slowedMillis * shape.mean / 1000);
    ceiling = 1000 * workers / (slowedMillis * shape.mean);
    products = new Traffic("product", 1, 1);
    checkouts = new Traffic("checkout", 2, random.nextBoolean() ? 0.1 : 0);
    crawls = new Traffic("crawler", 0, random.nextBoolean() ? between(0.1, 0.5) : 0);
    kinds.addAll(List.of(products, checkouts, crawls));
    backend.millis = slowedMillis;
    backend.sigma = shape.sigma;
    backend.secondPeakPart = shape.secondPeakPart;
    backend.unbatched = random.nextBoolean();
    backend.cutsOff = random.nextBoolean();
    fleet.idle = true;
    IntStream.rangeClosed(1, 3).forEach(i -> fleet.silence("s" + i));
    IntStream.rangeClosed(1, servers).forEach(i -> fleet.start("s" + i));
    fleet.configure(new ControllerSettings("shared-lru", AllocatorSettings.of(150_000_000), false));
    fleet.setKinds(products.kind, checkouts.kind, crawls.kind);
  }

  /** Starts the pages, at a backend that never queues. */
  void beginWithRoom() {
    begin(0.5);
  }

  /** Runs a calm spell and then starts an overload. Returns what ends its cause. */
  Runnable beginOverload(Cause cause) {
    boolean slows = cause == Cause.SLOWDOWN;
    double calmLoad = slows ? between(1.2, 1.5) : between(0.25, 0.45);
    long calmMillis = slows ? slowedMillis / SLOWDOWN : slowedMillis;
    Runnable calm =
        () -> {
          load = calmLoad;
          backend.millis = calmMillis;
        };
    backend.workers = workers;
    calm.run();
    begin(calmLoad);
    fleet.run(12);
    backend.millis = slowedMillis;
    load = slows ? calmLoad : between(1.5, 3);
    return calm;
  }

  private void begin(double firstLoad) {
    load = firstLoad;
    kinds.stream().filter(traffic -> traffic.share > 0).forEach(Traffic::arrive);
  }

  /** Lets time pass, and returns the tallies of the products, checkouts and crawls sent in it. */
  List<Tally> run(int seconds) {
    List<Tally> tallies = kinds.stream().map(traffic -> traffic.tally = new Tally()).toList();
    fleet.run(seconds);
    return tallies;
  }

  /** Draws evenly on a logarithmic scale. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  @Override
  public String toString() {
    return "%d servers, %s %d ms, %d workers, %s"
        .formatted(
            servers,
            shape,
            slowedMillis,
            workers,
            kinds.stream().filter(traffic -> traffic.share > 0).toList());
  }
}
