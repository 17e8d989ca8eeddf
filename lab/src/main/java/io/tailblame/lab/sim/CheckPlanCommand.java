package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.lab.baseline.SteadyScenario;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.status.Sizing;
import io.tailblame.server.status.Sizing.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tailblame check-plan}. */
@Command(
    name = "check-plan",
    description = "Compares the forecasts of `plan` with simulations of generated workloads.")
public final class CheckPlanCommand implements Callable<Integer> {
  private static final int SETTLED_SECONDS = 180;
  private static final int MEASURED_SECONDS = 40;
  private static final int ZONE_DOWN_SECONDS = 60;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);

  /** Under this many fetches a second, 20% is less than the noise of counting them. */
  private static final double FEW_FETCHES = 10;

  @Option(names = "--from", paramLabel = "SEED", description = "The first seed. Default: 201.")
  private int from = 201;

  @Option(names = "--count", paramLabel = "N", description = "How many workloads. Default: 20.")
  private int count = 20;

  /** One backend's fetches a second: before a change, as forecast, and as simulated. */
  private record Trial(String change, double before, double forecast, double truth) {}

  /** What a run's controller made of it once it had settled, and each backend's fetches. */
  private static final class Run {
    final Scenario scenario;
    final Map<Integer, long[]> fetchesAt = new HashMap<>();
    @Nullable Sizing sizing;

    Run(Scenario scenario) {
      this.scenario = scenario;
    }

    double rate(int backend, int fromSeconds, int toSeconds) {
      long fetches =
          requireNonNull(fetchesAt.get(toSeconds))[backend]
              - requireNonNull(fetchesAt.get(fromSeconds))[backend];
      return (double) fetches / (toSeconds - fromSeconds);
    }

    double settledRate(int backend) {
      return rate(backend, SETTLED_SECONDS - MEASURED_SECONDS, SETTLED_SECONDS);
    }
  }

  @Override
  public Integer call() {
    if (count < 1) {
      throw new ConfigException("--count: write 1 or more");
    }
    System.out.println("seed,change,backend,before,forecast,simulated");
    List<Trial> trials =
        LongStream.range(from, (long) from + count)
            .parallel()
            .mapToObj(CheckPlanCommand::check)
            .flatMap(List::stream)
            .toList();
    System.out.printf(
        "%n%-18s %8s %11s %11s %11s %11s%n",
        "change", "backends", "within 20%", "if busy", "within 2x", "no change");
    trials.stream()
        .collect(groupingBy(Trial::change, LinkedHashMap::new, Collectors.toList()))
        .forEach(CheckPlanCommand::summarise);
    summarise("all", trials);
    return 0;
  }

  private static void summarise(String change, List<Trial> trials) {
    List<Trial> busy = trials.stream().filter(it -> it.truth() >= FEW_FETCHES).toList();
    System.out.printf(
        Locale.ROOT,
        "%-18s %8d %10.0f%% %10.0f%% %10.0f%% %10.0f%%%n",
        change,
        trials.size(),
        percent(trials, it -> isNear(it.forecast(), it.truth())),
        percent(busy, it -> isNear(it.forecast(), it.truth())),
        percent(trials, it -> it.forecast() <= 2 * it.truth() && it.truth() <= 2 * it.forecast()),
        percent(trials, it -> isNear(it.before(), it.truth())));
  }

  private static boolean isNear(double guess, double truth) {
    return Math.abs(guess - truth) <= 0.2 * truth;
  }

  private static double percent(List<Trial> trials, Predicate<Trial> test) {
    return 100.0 * trials.stream().filter(test).count() / trials.size();
  }

  private static List<Trial> check(long seed) {
    SteadyScenario workload = SteadyScenario.of(seed);
    int servers = workload.servers();
    long cache = workload.cacheBytes();
    Shape usual = new Shape(servers, cache);
    Map<String, Shape> changes = new LinkedHashMap<>();
    changes.put("half the memory", new Shape(servers, cache / 2));
    changes.put("twice the memory", new Shape(servers, cache * 2));
    changes.put("half more servers", new Shape(servers * 3 / 2, cache));

    List<Trial> trials = new ArrayList<>();
    boolean zoned = workload.zones() > 1;
    Run base = simulate(workload, usual, zoned);
    Sizing sizing = requireNonNull(base.sizing);
    changes.forEach(
        (change, shape) -> {
          Run run = simulate(workload, shape, false);
          trials.addAll(compare(seed, change, base, sizing.fetchesIn(shape), run::settledRate));
        });
    if (zoned) {
      int endSeconds = SETTLED_SECONDS + ZONE_DOWN_SECONDS;
      trials.addAll(
          compare(
              seed,
              "a zone lost",
              base,
              sizing.fetchesWithoutAZone(usual),
              backend -> base.rate(backend, SETTLED_SECONDS, endSeconds)));
    }
    return trials;
  }

  private static List<Trial> compare(
      long seed,
      String change,
      Run before,
      Map<String, Double> forecasts,
      IntToDoubleFunction truth) {
    List<Trial> trials = new ArrayList<>();
    for (int backend = 0; backend < before.scenario.backends().size(); backend++) {
      String name = before.scenario.backends().get(backend).name();
      Trial trial =
          new Trial(
              change,
              before.settledRate(backend),
              forecasts.getOrDefault(name, Double.NaN),
              truth.applyAsDouble(backend));
      System.out.println(
          String.format(
              Locale.ROOT,
              "%d,%s,%s,%.2f,%.2f,%.2f",
              seed,
              change,
              name,
              trial.before(),
              trial.forecast(),
              trial.truth()));
      trials.add(trial);
    }
    return trials;
  }

  private static Run simulate(SteadyScenario workload, Shape fleet, boolean losesZone) {
    int endSeconds = SETTLED_SECONDS + (losesZone ? ZONE_DOWN_SECONDS : 0);
    String more =
        losesZone
            ? "events: [{at: " + (1000 * SETTLED_SECONDS + 100) + "ms, for: 1h, lose_zone: 0}]\n"
            : "";
    Scenario scenario = workload.on(fleet.servers(), fleet.cacheBytes(), endSeconds + 1, more);
    ControllerSettings settings = settingsFor(scenario);
    Simulation simulation = simulation(scenario, settings);
    Run run = new Run(scenario);
    for (int seconds : List.of(SETTLED_SECONDS - MEASURED_SECONDS, SETTLED_SECONDS, endSeconds)) {
      simulation.probe(
          SECONDS.toNanos(seconds),
          (view, fetches) -> {
            run.fetchesAt.put(seconds, fetches);
            if (seconds == SETTLED_SECONDS) {
              run.sizing = new Sizing(settings, view);
            }
          });
    }
    var unused = simulation.run(window -> {});
    return run;
  }

  static ControllerSettings settingsFor(Scenario scenario) {
    AllocatorSettings allocator = AllocatorSettings.of(scenario.goalNanos()).withPooling(true);
    for (BackendSpec backend : scenario.backends()) {
      allocator =
          allocator.withRule(
              backend.name(), BackendRule.FREE.withDeadlineNanos(scenario.deadlineNanos()));
    }
    return new ControllerSettings(Allocators.TAIL_BLAME, allocator, false);
  }

  static Simulation simulation(Scenario scenario, ControllerSettings settings) {
    Setup setup =
        new Setup(
            settings.policy(),
            settings.allocator(),
            1,
            ArenaStore::sizesOnly,
            each -> each.withRefresh(true),
            Prefetch.POLICY,
            STEP_NANOS);
    Timeline timeline = new Timeline(scenario);
    return new Simulation(
        scenario, timeline, new PageGenerator(scenario, timeline, 0, 1), setup, 1);
  }
}
