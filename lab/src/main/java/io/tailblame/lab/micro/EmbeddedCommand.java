package io.tailblame.lab.micro;

import io.tailblame.lab.micro.Contender.Session;
import io.tailblame.lab.traffic.Zipf;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * Pages of skewed lookups through the engine and through Caffeine, in alternating turns of one run.
 */
@Command(name = "embedded", description = "Compares embedded lookups with Caffeine's.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class EmbeddedCommand implements Runnable {
  private static final int BACKENDS = 20;
  private static final int PAGE_KEYS = 50;
  private static final int DRAWS_PER_THREAD = 1 << 23;
  private static final int TURNS = 5;
  private static final int WARMING_TURNS = 2;
  private static final double ZIPF = 0.99;

  @Spec CommandSpec command;

  @Option(
      names = "--value",
      converter = MicroCommand.Size.class,
      defaultValue = "200B",
      description = "The mean size of a value. Default: ${DEFAULT-VALUE}.")
  long valueBytes;

  @Option(names = "--entries", description = "Default: ${DEFAULT-VALUE}.")
  int entries = 10_000_000;

  @Option(names = "--threads", description = "Default: ${DEFAULT-VALUE}.")
  int threads = 8;

  @Option(names = "--turn", description = "Seconds for each turn. Default: ${DEFAULT-VALUE}.")
  double turnSeconds = 1;

  private final AtomicLong nextNewId = new AtomicLong(1L << 40);
  private int[][] draws;

  /** What one lookup in ten is. The rest are skewed hits. */
  private enum Tenth {
    HIT,
    /** A key that was dropped just before, so that its value has to be fetched and stored. */
    REWRITTEN,
    /** A key that is never used again. */
    NEW
  }

  private record Side(Contender contender, Supplier<Session> sessions) {}

  private record Rate(double lookupsPerSecond, double missRatio) {}

  @Override
  public void run() {
    Values values = MicroCommand.values(command, valueBytes);
    if (entries < 1 || threads < 1 || turnSeconds <= 0) {
      throw new ParameterException(
          command.commandLine(), "--entries, --threads and --turn must be above 0");
    }
    long capacityBytes = (1 << 20) + (long) (1.08 * entries * (valueBytes + Values.KEY_BYTES + 32));
    Zipf zipf = new Zipf(entries, ZIPF);
    draws = Threads.run(threads, thread -> draw(zipf, thread)).toArray(int[][]::new);
    PrintWriter out = command.commandLine().getOut();
    out.printf("%d entries of %d B, %d threads; median (range):%n", entries, valueBytes, threads);
    try (EngineContender engine = new EngineContender(capacityBytes, BACKENDS, values);
        Contender caffeine = new CaffeineContender(capacityBytes, BACKENDS, values)) {
      preload(engine);
      preload(caffeine);
      System.gc();
      Side bytes = new Side(engine, engine::session);
      Side typed = new Side(engine, () -> engine.typedSession(false));
      Side arrays = new Side(engine, () -> engine.typedSession(true));
      Side rival = new Side(caffeine, caffeine::session);
      compare(out, "hits", Tenth.HIT, bytes, rival);
      timeAttribution(out, engine, values);
      compare(out, "typed hits", Tenth.HIT, typed, rival);
      compare(out, "typed hits, arrays", Tenth.HIT, arrays, rival);
      compare(out, "10% rewritten", Tenth.REWRITTEN, bytes, rival);
      compare(out, "10% new, at first", Tenth.NEW, bytes, rival);
      settle(bytes);
      settle(rival);
      compare(out, "10% new keys", Tenth.NEW, bytes, rival);
      compare(out, "typed, 10% new keys", Tenth.NEW, typed, rival);
    }
  }

  private static int[] draw(Zipf zipf, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] ranks = new int[DRAWS_PER_THREAD];
    Arrays.setAll(ranks, i -> (int) zipf.draw(random));
    return ranks;
  }

  /** Loads in a scattered order, or the hottest entries would lie side by side in memory. */
  private void preload(Contender contender) {
    long prime = Integer.MAX_VALUE - 18L;
    Threads.run(
        threads,
        thread -> {
          Session session = contender.session();
          for (long i = thread; i < entries; i += threads) {
            session.page(new long[] {1 + i * prime % entries});
          }
          return session;
        });
  }

  /** Goes on until the cache has been full for a while, and has seen what new keys are worth. */
  private void settle(Side side) {
    for (double missed = 0; missed < entries / 2.0; ) {
      missed += turn(side, Tenth.NEW).lookupsPerSecond() * turnSeconds / 10;
    }
  }

  private void timeAttribution(PrintWriter out, Contender engine, Values values) {
    AttributionTimer timer = new AttributionTimer(BACKENDS, values);
    double[] percents = new double[TURNS];
    for (int turn = -WARMING_TURNS; turn < TURNS; turn++) {
      var unused =
          turn(new Side(engine, () -> timer.around(engine.session(), PAGE_KEYS)), Tenth.HIT);
      percents[Math.max(turn, 0)] = timer.takePercent();
    }
    Arrays.sort(percents);
    out.printf(
        Locale.ROOT,
        "%-19s  %.1f (%.1f-%.1f)%% of a page of hits%n",
        "attribution",
        percents[TURNS / 2],
        percents[0],
        percents[TURNS - 1]);
  }

  private void compare(PrintWriter out, String title, Tenth tenth, Side ours, Side rival) {
    Rate[] ones = new Rate[TURNS];
    Rate[] others = new Rate[TURNS];
    for (int turn = -WARMING_TURNS; turn < TURNS; turn++) {
      ones[Math.max(turn, 0)] = turn(ours, tenth);
      others[Math.max(turn, 0)] = turn(rival, tenth);
    }
    out.printf("%-19s", title);
    double ratio = print(out, "tailblame", ones) / print(out, "caffeine", others);
    out.printf(Locale.ROOT, "  ratio %.2f%n", ratio);
  }

  private static double print(PrintWriter out, String name, Rate[] rates) {
    double[] millions =
        Arrays.stream(rates).mapToDouble(rate -> rate.lookupsPerSecond() / 1e6).sorted().toArray();
    out.printf(
        Locale.ROOT,
        "  %s %.1f (%.1f-%.1f) M/s, %.1f%% missed",
        name,
        millions[TURNS / 2],
        millions[0],
        millions[TURNS - 1],
        100 * rates[TURNS - 1].missRatio());
    return millions[TURNS / 2];
  }

  private Rate turn(Side side, Tenth tenth) {
    List<Rate> rates = Threads.run(threads, i -> pages(side, draws[i], tenth));
    return new Rate(
        rates.stream().mapToDouble(Rate::lookupsPerSecond).sum(),
        rates.stream().mapToDouble(Rate::missRatio).average().orElseThrow());
  }

  private Rate pages(Side side, int[] ranks, Tenth tenth) {
    Session session = side.sessions().get();
    long newId = nextNewId.getAndAdd(1L << 32);
    SplittableRandom random = new SplittableRandom(newId);
    int next = random.nextInt(ranks.length);
    long[] ids = new long[PAGE_KEYS];
    long pages = 0;
    long missed = 0;
    long startNanos = System.nanoTime();
    long tookNanos;
    do {
      for (int i = 0; i < PAGE_KEYS; i++) {
        ids[i] = ranks[next++ & (DRAWS_PER_THREAD - 1)];
      }
      for (int i = 0; tenth != Tenth.HIT && i < PAGE_KEYS; i += 10) {
        if (tenth == Tenth.NEW) {
          newId += 1 + random.nextInt(BACKENDS);
          ids[i] = newId;
        } else {
          ids[i] = 1L + random.nextInt(entries);
          side.contender().drop(ids[i]);
        }
      }
      missed += session.page(ids);
      pages++;
      tookNanos = System.nanoTime() - startNanos;
    } while (tookNanos < turnSeconds * 1e9);
    return new Rate(1e9 * pages * PAGE_KEYS / tookNanos, (double) missed / (pages * PAGE_KEYS));
  }
}
