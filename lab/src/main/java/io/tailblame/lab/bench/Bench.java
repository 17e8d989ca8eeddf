package io.tailblame.lab.bench;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.lab.app.App;
import io.tailblame.lab.chaos.Disturbance;
import io.tailblame.lab.check.Verdict;
import io.tailblame.lab.check.Violation;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.lab.fleet.FleetException;
import io.tailblame.lab.fleet.Launch;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Link;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Router;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.load.Load;
import io.tailblame.lab.load.Meter;
import io.tailblame.lab.load.PageLoad;
import io.tailblame.lab.load.PageLoad.Lateness;
import io.tailblame.lab.load.RemoteLoad;
import io.tailblame.lab.load.Run;
import io.tailblame.lab.load.Sidecars;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.score.Summary;
import io.tailblame.server.config.Units;
import io.tailblame.server.dashboard.Dashboard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One run of a scenario on real processes, from their start to the scores. */
final class Bench {
  /** How long after its deadline a page's reply may arrive. */
  static final long USUAL_SLACK_NANOS = 100_000_000;

  /** More late pages than this could move a window's p99. */
  private static final double MAX_LATE_SHARE = 0.001;

  private static final String WARM_UP_VARIABLE = "TAILBLAME_WARM_UP";

  private final Setup setup;
  private final Layout layout;
  private final Scenario scenario;
  private final Disturbance disturbance;
  private final long slackNanos;
  private final int rehearsalSeconds;
  private final Map<String, Object> extras = new LinkedHashMap<>();

  /** Takes, in {@code rehearsalSeconds}, the longest that each server may warm up at its start. */
  Bench(Setup setup, Disturbance disturbance, long slackNanos, int rehearsalSeconds) {
    this.rehearsalSeconds = rehearsalSeconds;
    this.slackNanos = slackNanos;
    this.setup = setup;
    this.layout = setup.layout();
    this.scenario = layout.scenario();
    this.disturbance = disturbance;
  }

  /** Returns the exit code. */
  int run(RunFlags flags) throws IOException, InterruptedException {
    System.out.printf(
        "%s: %d servers of %s, %d backends, policy %s, pool %s, goal %s. It takes %s.%n",
        scenario.name(),
        scenario.servers(),
        Units.formatSize(scenario.cacheBytes()),
        scenario.backends().size(),
        requireNonNullElse(rival(), setup.policy()),
        setup.pooled() ? "on" : "off",
        Units.formatDuration(scenario.goalNanos()),
        Units.formatDuration(scenario.endNanos()));
    if (rival() != null) {
      extras.put("policy", rival());
    }
    try (disturbance;
        ReportTap tap = new ReportTap(scenario, disturbance.router());
        ProcessFleet fleet = new ProcessFleet(setup, tap, this::environment, null)) {
      int exitCode = -1;
      try {
        Summary summary = measure(fleet, tap, flags.report());
        exitCode = flags.finish(scenario, summary, extras);
        if (rival() != null) {
          // A rival promises only that its values are the backends'.
          exitCode =
              summary.verdict().violations().getOrDefault(Violation.WRONG_VALUE, 0L) > 0 ? 1 : 0;
        }
        extras.forEach((name, figure) -> System.out.print(Summary.line(name, figure)));
        return exitCode;
      } catch (FleetException e) {
        return failed(e);
      } finally {
        if (exitCode != 0 && fleet.keepFiles()) {
          System.err.println("The processes' logs are in " + fleet.directory());
        }
      }
    }
  }

  private Map<String, String> environment(Node node) {
    Map<String, String> variables = new HashMap<>(disturbance.environment(node));
    if (System.getenv(WARM_UP_VARIABLE) == null) {
      variables.put(WARM_UP_VARIABLE, rehearsalSeconds + "s");
    }
    return variables;
  }

  private @Nullable String rival() {
    Launch.Embedding app = setup.launch().app();
    return app == null || app.cache().equals(App.TAILBLAME) ? null : app.cache();
  }

  /** Says why a fleet failed, and returns the exit code. */
  static int failed(FleetException failure) {
    System.err.println("tailblame: " + failure.getMessage());
    return RunFlags.FAILED;
  }

  private static List<InetSocketAddress> clients(ProcessFleet fleet, Router router) {
    return fleet.nodes(Role.SERVER).stream()
        .map(
            to ->
                router.route(new Link(Link.Kind.CLIENT, Node.DRIVER, to), fleet.clientAddress(to)))
        .toList();
  }

  private Summary measure(ProcessFleet fleet, ReportTap tap, @Nullable Dashboard report)
      throws InterruptedException {
    List<InetSocketAddress> servers = clients(fleet, tap);
    ExecutorService sender = Executors.newSingleThreadExecutor();
    try (Stage stage = new Stage(setup, fleet, tap, slackNanos);
        Load load = load(stage, servers);
        Meter meter = new Meter(scenario, stage.run().elapsedNanos(), fleet::cpuTime);
        Charts charts = new Charts(layout, fleet, stage.run(), report)) {
      Charts.announce(layout);
      System.out.println("fleet file: " + fleet.fleetFile());
      Run run = stage.run();
      Future<Lateness> pages = sender.submit(load);
      stage.writes().start();
      disturbance.begin(fleet, run, stage.watch(), stage.writes()::setExtraPerSecond);
      Progress progress = new Progress(run, fleet, stage.watch());
      progress.follow(
          () -> {
            if (pages.isDone()) {
              outcome(pages);
            }
          });
      Lateness lateness = outcome(pages);
      extras.putAll(load.figures());
      extras.put("acknowledged_writes", stage.writes().acknowledged());
      if (stage.outages().count() > 0) {
        extras.put("server_deaths", stage.outages().count());
      }
      extras.putAll(disturbance.end());
      extras.put("longest_page_ms", NANOSECONDS.toMillis(run.checker().longestPageNanos()));
      Verdict verdict = run.checker().verdict();
      Summary summary = run.scores().summary(verdict);
      if (!layout.isSpread()) {
        addCost(new Cost(meter.used(), scenario.durationNanos(), summary.lookupsPerSecond()));
      }
      Summary healthy = run.undisturbed().summary(verdict);
      extras.put("healthy_windows_over_goal", healthy.windowsOverGoal());
      addSubset("undisturbed", healthy, summary);
      addSubset("unfailed", run.unfailed().summary(verdict), summary);
      addLateness(lateness, verdict);
      return summary;
    } finally {
      sender.shutdownNow();
    }
  }

  private Load load(Stage stage, List<InetSocketAddress> servers) {
    LoadPlan plan = new LoadPlan(layout);
    String secret = Stage.secret(layout);
    if (setup.embedded()) {
      List<Address> apps = layout.nodes(Role.SERVER).stream().map(layout::client).toList();
      var load = new RemoteLoad(stage.run(), AppPlan.DIGEST, apps, null, stage.watch()::judge);
      for (Node app : layout.nodes(Role.SERVER)) {
        load.idleFrom(layout.client(app), plan.lostFromNanos(app, stage.run().timeline()));
      }
      return load;
    }
    if (plan.hosts().isEmpty()) {
      Sidecars sidecars = new Sidecars(servers, secret, stage.balancer(), disturbance::connected);
      return new PageLoad(stage.run(), sidecars, plan.threads());
    }
    List<Address> posts = plan.hosts().stream().map(plan::address).toList();
    var load = new RemoteLoad(stage.run(), plan.digest(), posts, secret, stage.watch()::judge);
    for (String host : plan.hosts()) {
      load.idleFrom(plan.address(host), plan.idleFromNanos(host, stage.run().timeline()));
    }
    return load;
  }

  /** Returns what the load returned, or throws what made it fail. */
  private static Lateness outcome(Future<Lateness> pages) {
    try {
      return pages.get();
    } catch (ExecutionException | InterruptedException e) {
      throw e.getCause() instanceof FleetException failure ? failure : new IllegalStateException(e);
    }
  }

  private void addCost(Cost cost) {
    extras.putAll(cost.figures());
    if (cost.stillCompiling()) {
      System.out.printf(
          "%nThe servers were still compiling. To measure their cost, give a longer --warmup.%n");
    }
  }

  /** Reports the scores of some of the pages, unless they are all of them. */
  private void addSubset(String name, Summary some, Summary all) {
    if (some.lookupsPerSecond() < all.lookupsPerSecond()
        || some.failedPages() < all.failedPages()) {
      Map<String, Double> figures = new LinkedHashMap<>();
      figures.put("windows_over_goal", some.windowsOverGoal());
      figures.put("slow_pages", some.slowPages());
      figures.put("failed_pages", some.failedPages());
      figures.put("p50_ms", some.p50Ms());
      figures.put("p99_ms", some.p99Ms());
      extras.put(name, figures);
    }
  }

  private void addLateness(Lateness lateness, Verdict verdict) {
    double lateShare = lateness.scoredShare();
    extras.put("load_kept_up", lateShare <= MAX_LATE_SHARE);
    if (lateShare > MAX_LATE_SHARE) {
      System.out.printf(
          "%nThe load could not keep up: %s%% of scored pages left over %d ms late or never, which counts"
              + " against their latency.%n",
          Summary.rounded(100 * lateShare), NANOSECONDS.toMillis(PageLoad.LATE_NANOS));
    } else if (!verdict.clean() && lateness.warmupPages() > 0) {
      System.out.printf(
          "%nThe load could not keep up during the warm-up: %d pages left late.%n",
          lateness.warmupPages());
    }
  }
}
