package io.tailblame.lab.micro;

import io.tailblame.attribution.BackendRecorder;
import io.tailblame.attribution.PageTrace;
import io.tailblame.attribution.Recorder;
import io.tailblame.lab.micro.Contender.Session;
import io.tailblame.lab.traffic.Zipf;
import io.tailblame.store.Tier;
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
 * Attribution cannot be switched off, so its cost is measured by doing it twice.
 */
@Command(name = "embedded", description = "Compares embedded lookups with Caffeine's.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class EmbeddedCommand implements Runnable {
  private static final int BACKENDS = 20;
  private static final int PAGE_KEYS = 50;
  private static final int DRAWS_PER_THREAD = 1 << 23;
  private static final int TURNS = 5;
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
      compare(out, "hits", 0, "tailblame", engine::session, "caffeine", caffeine::session);
      compare(
          out, "typed hits", 0, "tailblame", engine::typedSession, "caffeine", caffeine::session);
      Recorder recorder = new Recorder(1);
      BackendRecorder[] backends = new BackendRecorder[BACKENDS];
      Arrays.setAll(backends, i -> recorder.open("backend" + i));
      Supplier<Session> twice = () -> attributing(engine.session(), recorder, backends, values);
      compare(out, "attribution", 0, "once", engine::session, "twice", twice);
      compare(out, "10% new keys", 10, "tailblame", engine::session, "caffeine", caffeine::session);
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

  private static Session attributing(
      Session session, Recorder recorder, BackendRecorder[] backends, Values values) {
    return ids -> {
      PageTrace trace = recorder.startPage();
      for (long id : ids) {
        long hash = (((id * 0x9E3779B97F4A7C15L) >>> 29) ^ id) * 0xBF58476D1CE4E5B9L;
        trace.lookup(
            backends[Contender.backendOf(id, BACKENDS)], hash, Tier.HOME, values.sizeBytes(id));
      }
      trace.endRound();
      trace.finish(10_000, false);
      return session.page(ids);
    };
  }

  private void compare(
      PrintWriter out,
      String title,
      int newKeyPercent,
      String oneName,
      Supplier<Session> one,
      String otherName,
      Supplier<Session> other) {
    Rate[] ones = new Rate[TURNS];
    Rate[] others = new Rate[TURNS];
    for (int turn = -2; turn < TURNS; turn++) { // The first two warm up.
      ones[Math.max(turn, 0)] = turn(one, newKeyPercent);
      others[Math.max(turn, 0)] = turn(other, newKeyPercent);
    }
    out.printf("%-13s", title);
    double ratio = print(out, oneName, ones) / print(out, otherName, others);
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

  private Rate turn(Supplier<Session> sessions, int newKeyPercent) {
    List<Rate> rates = Threads.run(threads, i -> pages(sessions.get(), draws[i], newKeyPercent));
    return new Rate(
        rates.stream().mapToDouble(Rate::lookupsPerSecond).sum(),
        rates.stream().mapToDouble(Rate::missRatio).average().orElseThrow());
  }

  private Rate pages(Session session, int[] ranks, int newKeyPercent) {
    long newId = nextNewId.getAndAdd(1L << 32);
    SplittableRandom random = new SplittableRandom(newId);
    int next = random.nextInt(ranks.length);
    int newKeys = PAGE_KEYS * newKeyPercent / 100;
    long[] ids = new long[PAGE_KEYS];
    long pages = 0;
    long missed = 0;
    long startNanos = System.nanoTime();
    long tookNanos;
    do {
      for (int i = 0; i < PAGE_KEYS; i++) {
        ids[i] = ranks[next++ & (DRAWS_PER_THREAD - 1)];
      }
      for (int i = 0; i < newKeys; i++) {
        newId += 1 + random.nextInt(BACKENDS);
        ids[i * (PAGE_KEYS / newKeys)] = newId;
      }
      missed += session.page(ids);
      pages++;
      tookNanos = System.nanoTime() - startNanos;
    } while (tookNanos < turnSeconds * 1e9);
    return new Rate(1e9 * pages * PAGE_KEYS / tookNanos, (double) missed / (pages * PAGE_KEYS));
  }
}
