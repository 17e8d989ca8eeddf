package io.tailblame.lab.versus;

import com.google.errorprone.annotations.FormatMethod;
import io.tailblame.lab.versus.Load.Result;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Units;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Compares the sidecar with its peers. Each Redis is first tried at every thread setting, and its
 * best goes on. Then all take turns, flat out and at one equal load, and medians are printed.
 */
@Command(
    name = "versus",
    description = "Times 50-key pages of hits against Redis, Valkey and memcached (Linux).",
    showDefaultValues = true)
public final class VersusCommand implements Callable<Integer> {
  private static final int ROUNDS = 3;
  private static final int WARM_UP_ROUNDS = 3;

  @Option(names = "--values", split = ",", paramLabel = "SIZE", description = "Value sizes.")
  private List<String> values = List.of("200B", "2KB", "20KB");

  @Option(names = "--data", paramLabel = "SIZE", description = "The bytes of all values together.")
  private String dataSize = "2GB";

  @Option(names = "--zipf", description = "The skew of the keys.")
  private double skew = 0.9;

  @Option(names = "--cores", description = "Cores for the server. The load gets the rest.")
  private int cores = 4;

  @Option(names = "--threads", description = "Load threads. Each takes a core and 4 connections.")
  private int threads = 8;

  @Option(names = "--duration", paramLabel = "T", description = "The length of each run.")
  private String duration = "3s";

  @Option(names = "--redis", paramLabel = "PROGRAM", description = "A redis- or valkey-server.")
  private List<String> redises = new ArrayList<>();

  @Option(names = "--memcached", paramLabel = "PROGRAM", description = "A memcached.")
  private @Nullable String memcached;

  @Option(names = "--also", paramLabel = "OPTIONS", description = "A sidecar with JVM options.")
  private List<String> variants = new ArrayList<>();

  private final List<Contender> running = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Cores serverCores = Cores.setAside(cores, threads);
    try {
      for (String value : values) {
        compare(new Data(Math.toIntExact(Units.sizeBytes(value))), serverCores);
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
    return 0;
  }

  private void compare(Data data, Cores cores) throws IOException, InterruptedException {
    long keys = Units.sizeBytes(dataSize) / data.valueBytes;
    long cacheBytes = keys * (data.valueBytes + 100) * 3 / 2 + (64 << 20);
    Load load = new Load(keys, skew, threads);
    print("%n%s values, %,d keys", Units.formatSize(data.valueBytes), keys);
    Contender sidecar = Contender.tailblame("", data, cores, cacheBytes);
    Result misses = enter(sidecar, load);
    print(
        "tailblame started in %s, and filled at %,.0f misses/s",
        Units.formatDuration(sidecar.startNanos), misses.pagesPerSecond() * Client.PAGE_KEYS);
    for (String javaOptions : variants) {
      enter(Contender.tailblame(javaOptions, data, cores, cacheBytes), load);
    }
    for (String program : redises) {
      running.add(best(program, data, cores, load));
    }
    if (memcached != null) {
      enter(Contender.memcached(memcached, data, cores, cacheBytes), load);
    }
    takeTurns(load, 0, WARM_UP_ROUNDS);
    long missesBefore = sidecar.misses();
    Map<Contender, List<Result>> flatOut = takeTurns(load, 0, ROUNDS);
    double slowest =
        flatOut.values().stream()
            .mapToDouble(results -> median(results, Result::pagesPerSecond))
            .min()
            .orElseThrow();
    Map<Contender, List<Result>> paced = takeTurns(load, slowest / 2, ROUNDS);
    report(flatOut, paced, slowest / 2);
    print("tailblame missed %,d lookups in these runs", sidecar.misses() - missesBefore);
    for (Contender contender : running) {
      contender.close();
    }
    running.clear();
  }

  private Result enter(Contender contender, Load load) throws IOException, InterruptedException {
    running.add(contender);
    return load.fill(contender);
  }

  private Contender best(String program, Data data, Cores cores, Load load)
      throws IOException, InterruptedException {
    List<Contender> tried = new ArrayList<>();
    List<Long> rates = new ArrayList<>();
    for (int ioThreads = 1; ioThreads <= cores.count(); ioThreads++) {
      Contender contender = Contender.redis(program, ioThreads, data, cores);
      tried.add(contender);
      load.fill(contender);
      rates.add((long) load.read(contender, Units.durationNanos(duration), 0, 0).pagesPerSecond());
    }
    Contender best = tried.remove(rates.indexOf(Collections.max(rates)));
    for (Contender contender : tried) {
      contender.close();
    }
    print("chose %s from %s pages/s", best.name, rates);
    return best;
  }

  private Map<Contender, List<Result>> takeTurns(Load load, double pagesPerSecond, int rounds)
      throws IOException, InterruptedException {
    Map<Contender, List<Result>> results = new LinkedHashMap<>();
    for (int round = 0; round < rounds; round++) {
      for (Contender contender : running) {
        results
            .computeIfAbsent(contender, unused -> new ArrayList<>())
            .add(load.read(contender, Units.durationNanos(duration), pagesPerSecond, round));
      }
    }
    return results;
  }

  private static void report(
      Map<Contender, List<Result>> flatOut, Map<Contender, List<Result>> paced, double rate) {
    print("%-27s %8s %15s %5s  p99 us at %,.0f/s", "", "pages/s", "range", "cores", rate);
    flatOut.forEach(
        (contender, results) -> {
          List<Result> atRate = paced.getOrDefault(contender, List.of());
          print(
              "%-27s %8.0f %15s %5.1f  %.0f (%s)",
              contender.name,
              median(results, Result::pagesPerSecond),
              range(results, Result::pagesPerSecond),
              median(results, Result::cores),
              median(atRate, Result::p99Micros),
              range(atRate, Result::p99Micros));
        });
  }

  private static double median(List<Result> results, ToDoubleFunction<Result> figure) {
    return results.stream().mapToDouble(figure).sorted().toArray()[results.size() / 2];
  }

  private static String range(List<Result> results, ToDoubleFunction<Result> figure) {
    double[] sorted = results.stream().mapToDouble(figure).sorted().toArray();
    return Math.round(sorted[0]) + "-" + Math.round(sorted[sorted.length - 1]);
  }

  @FormatMethod
  private static void print(String format, Object... arguments) {
    System.out.println(String.format(Locale.ROOT, format, arguments));
  }
}
