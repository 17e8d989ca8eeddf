package io.tailblame.lab.sim;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.Controller;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Store;
import io.tailblame.lab.baseline.CaffeineStore;
import io.tailblame.lab.baseline.LruStore;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.flags.RunFlags.Switch;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.score.Window;
import io.tailblame.lab.traces.Traces;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageLog;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.policy.PageKinds;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tailblame simulate}. */
@Command(
    name = "simulate",
    sortOptions = false,
    description = {
      "Runs a scenario in virtual time. The same seed gives the same result.",
      "Here --policy can also be caffeine: one Caffeine cache shared by all backends."
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class SimulateCommand implements Callable<Integer> {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final String CAFFEINE = "caffeine";
  private static final List<String> POLICIES =
      Stream.concat(Allocators.NAMES.stream(), Stream.of(CAFFEINE)).toList();

  /** With fewer pages a second than this, a thread would mostly wait for the others. */
  private static final int PAGES_A_THREAD = 1000;

  /** Fewer stay in the processor's cache anyway, and each one's pacing visibly moves the queues. */
  private static final int SERVERS_FOR_LONG_STEPS = 16;

  enum Eviction {
    DEFAULT,
    LRU
  }

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "0..1",
      description = "A scenario file. Traces need none.")
  private @Nullable Path file;

  @Spec private CommandSpec spec;

  @Mixin private RunFlags flags;

  @Option(
      names = "--eviction",
      paramLabel = "default|lru",
      description = "The store's own eviction, or exact LRU.")
  private Eviction eviction = Eviction.DEFAULT;

  @Option(
      names = "--refresh",
      paramLabel = "on|off",
      description = "Background refresh. Default: off with LRU or Caffeine, otherwise on.")
  private @Nullable Switch refresh;

  @Option(
      names = "--prefetch",
      paramLabel = "policy|on|off",
      description = "Fetching keys that a feed names, for every backend. Default: policy.")
  private Prefetch prefetch = Prefetch.POLICY;

  @Option(
      names = "--pacing",
      paramLabel = "on|off",
      description = "Fetch budgets in overload. Default: off with LRU or Caffeine, otherwise on.")
  private @Nullable Switch pacing;

  @Option(
      names = "--replay",
      paramLabel = "FILE",
      description = "Takes the pages from OpenTelemetry traces, or a log of pages.")
  private @Nullable Path replay;

  @Mixin private PresentCache present;

  @Option(
      names = "--servers",
      paramLabel = "N",
      description = "Scales the fleet, and with it the traffic and the backends' workers.")
  private @Nullable Integer servers;

  @Option(names = "--cache", paramLabel = "SIZE", description = "Replaces each server's capacity.")
  private @Nullable String cache;

  @Option(
      names = "--shares",
      paramLabel = "BACKEND=PART",
      split = ",",
      description = "Parts from 0 to 1, for static. The other backends split the rest equally.")
  private Map<String, Double> shares = new LinkedHashMap<>();

  @Option(names = "--cycle", paramLabel = "T", description = "How often to decide. Default: 1s.")
  private String cycle = "1s";

  @Option(names = "--tax", paramLabel = "PART", description = "RobinHood's tax. Default: 0.01.")
  private double tax = 0.01;

  @Option(names = "--tax-period", paramLabel = "T", description = "Its period. Default: 5s.")
  private String taxPeriod = "5s";

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Writes each backend's share, load and blame, once a second, as CSV.")
  private @Nullable Path trace;

  @Option(
      names = "--step",
      paramLabel = "T",
      description = "How far servers run at a time. Less is closer. Default: 10ms or 50ms.")
  private @Nullable String step;

  @Option(
      names = "--link",
      paramLabel = "SIZE",
      description = "What a server's link to its peers carries in a second. Default: 1GB.")
  private String link = "1GB";

  @Option(
      names = "--frame-time",
      paramLabel = "T",
      description = "What a frame to or from a peer costs a server's loop. Default: 0ms.")
  private String frameTime = "0ms";

  @Option(
      names = "--lookup-time",
      paramLabel = "T",
      description = "What a lookup costs a server's loop. Default: 0ms.")
  private String lookupTime = "0ms";

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Changes the speed, never the result. Default: by the traffic, up to 8.")
  private @Nullable Integer threads;

  @Override
  public Integer call() throws IOException {
    Traces traces = replay == null ? null : Traces.read(replay);
    Scenario scenario = resized(flags.applyTo(scenario(traces)));
    Setup setup = setup(scenario);
    Setup theirs = present.beside(setup, scenario);
    if (trace != null) {
      RunFlags.checkWritable("--trace", trace);
    }
    PageLog log =
        traces != null
            ? traces.pagesFor(scenario)
            : replay == null ? null : PageLog.read(replay, scenario);
    if (log != null) {
      scenario = log.fit(scenario);
    }
    Summary before = theirs == null ? null : simulation(scenario, log, theirs).run(window -> {});
    Simulation simulation = simulation(scenario, log, setup);
    try (PrintWriter traced =
        trace == null ? null : new PrintWriter(trace.toFile(), StandardCharsets.UTF_8)) {
      if (traced != null) {
        simulation.trace(traced, SECOND_NANOS);
      }
      Optional.ofNullable(flags.report()).ifPresent(simulation::reportTo);
      System.out.println(Window.HEADER);
      Summary summary = simulation.run(window -> System.out.println(window.line()));
      return finish(scenario, summary, simulation, before);
    }
  }

  private Scenario scenario(@Nullable Traces traces) {
    if (traces != null) {
      traces.caveats().forEach(caveat -> System.out.println("# " + caveat));
    }
    if (file != null) {
      return ScenarioReader.read(file);
    }
    if (traces == null) {
      throw new ConfigException("give a SCENARIO file, or --replay with OpenTelemetry traces");
    }
    String text = traces.scenario();
    System.out.println(text);
    String arguments = String.join(" ", spec.commandLine().getParseResult().originalArgs());
    System.out.printf("# Flags override this scenario. This run had: %s%n%n", arguments);
    return ScenarioReader.read("the scenario above", text.getBytes(StandardCharsets.UTF_8));
  }

  private Simulation simulation(Scenario scenario, @Nullable PageLog log, Setup setup) {
    Timeline timeline = new Timeline(scenario);
    Workload workload =
        log == null ? new PageGenerator(scenario, timeline, 0, 1) : log.replay(scenario, timeline);
    return new Simulation(scenario, timeline, workload, setup, threads(scenario));
  }

  private int threads(Scenario scenario) {
    if (threads != null && threads < 1) {
      throw new ConfigException("--threads: write 1 or more");
    }
    int useful = (int) Math.min(8, 1 + scenario.pages().peakPerSecond() / PAGES_A_THREAD);
    return Math.min(threads == null ? useful : threads, Runtime.getRuntime().availableProcessors());
  }

  private int finish(
      Scenario scenario, Summary all, Simulation simulation, @Nullable Summary before)
      throws IOException {
    Map<String, Object> extra = new LinkedHashMap<>();
    if (simulation.mostStandIns() > 0) {
      System.out.printf(
          "%nAt most %d servers stood in for the relays of one feed.%n", simulation.mostStandIns());
      extra.put("most_stand_ins", simulation.mostStandIns());
    }
    Summary healthy = simulation.healthyServers();
    if (healthy != null) {
      System.out.printf(
          "%nCounting only the pages of healthy servers, %s%% of windows were over the goal.%n",
          Summary.rounded(100 * healthy.windowsOverGoal()));
      extra.put("healthy_windows_over_goal", healthy.windowsOverGoal());
    }
    if (before != null) {
      extra.put("present", PresentCache.figuresOf(before));
    }
    int exitCode = flags.finish(scenario, all, extra);
    if (before != null) {
      System.out.printf("%n%s", PresentCache.compare(before, all));
    }
    return exitCode;
  }

  private Scenario resized(Scenario scenario) {
    if (servers != null && (servers < 1 || servers > ScenarioReader.MAX_SERVERS)) {
      throw new ConfigException(
          "--servers: write a number from 1 to " + ScenarioReader.MAX_SERVERS);
    }
    Scenario scaled = servers == null ? scenario : scenario.scaledTo(servers);
    try {
      return cache == null ? scaled : scaled.withCache(ScenarioReader.cacheBytes(cache));
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--cache: cannot use '" + cache + "'; " + e.getMessage());
    }
  }

  private Setup setup(Scenario scenario) {
    String policy = flags.policy(POLICIES);
    boolean caffeine = policy.equals(CAFFEINE);
    if (caffeine && eviction == Eviction.LRU) {
      throw new ConfigException("--eviction: Caffeine has its own eviction; remove this flag");
    }
    long cycleNanos = RunFlags.nanos("--cycle", cycle);
    if (cycleNanos == 0 || cycleNanos % SECOND_NANOS != 0) {
      throw new ConfigException("--cycle: write a whole number of seconds, such as 5s");
    }
    boolean ours = !caffeine && eviction == Eviction.DEFAULT;
    boolean refreshes = refresh == null ? ours : refresh == Switch.ON;
    if (prefetch == Prefetch.ON && !refreshes) {
      throw new ConfigException("--prefetch: it is part of refresh; add --refresh on");
    }
    LongFunction<Store> rival = caffeine ? CaffeineStore::new : LruStore::new;
    return new Setup(
        caffeine ? "shared-lru" : policy,
        allocatorSettings(scenario).withPacing(pacing == null ? ours : pacing == Switch.ON),
        (int) (cycleNanos / SECOND_NANOS),
        ours ? ArenaStore::sizesOnly : rival,
        each -> each.withRefresh(refreshes),
        prefetch,
        stepNanos(scenario),
        capacity());
  }

  private Capacity capacity() {
    long linkBytes;
    try {
      linkBytes = ScenarioReader.cacheBytes(link);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--link: cannot use '" + link + "'; " + e.getMessage());
    }
    return new Capacity(
        linkBytes,
        RunFlags.nanos("--frame-time", frameTime),
        RunFlags.nanos("--lookup-time", lookupTime));
  }

  private long stepNanos(Scenario scenario) {
    // A fault would fall between gathered pages, and so catch almost none of them under way.
    boolean hidesFaults =
        Setup.serversTalk(scenario, flags.pooled())
            && scenario.events().stream().anyMatch(event -> event.effect().hitsServers());
    // And gathered pages would queue for a link or a loop that has room for them.
    boolean gains =
        scenario.servers() >= SERVERS_FOR_LONG_STEPS
            && !hidesFaults
            && capacity().equals(Capacity.USUAL);
    long nanos = RunFlags.nanos("--step", step != null ? step : gains ? "50ms" : "10ms");
    if (nanos < VirtualTime.HOP_NANOS || Controller.TICK_NANOS % nanos != 0) {
      throw new ConfigException("--step: write 0.25ms or more that divides 250ms, such as 1ms");
    }
    return nanos;
  }

  private AllocatorSettings allocatorSettings(Scenario scenario) {
    for (String backend : shares.keySet()) {
      if (scenario.backendIndex(backend) < 0) {
        throw new ConfigException("--shares: the scenario has no backend named '" + backend + "'");
      }
    }
    try {
      AllocatorSettings settings =
          AllocatorSettings.of(scenario.goalNanos())
              .withPages(scenario.namesKinds() ? scenario.kindsForFleet() : PageKinds.NONE)
              .withPooling(flags.pooled())
              .withRobinHood(RunFlags.nanos("--tax-period", taxPeriod), tax);
      for (BackendSpec backend : scenario.backends()) {
        double share = shares.getOrDefault(backend.name(), 0.0);
        settings =
            settings.withRule(
                backend.name(),
                BackendRule.FREE
                    .withStaticShare(share)
                    .withDeadlineNanos(scenario.deadlineNanos()));
      }
      return settings;
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--shares, --tax or --tax-period: " + e.getMessage());
    }
  }
}
