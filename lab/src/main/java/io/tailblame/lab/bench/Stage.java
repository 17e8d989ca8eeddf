package io.tailblame.lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.cluster.link.Security;
import io.tailblame.lab.backend.BackendPorts;
import io.tailblame.lab.check.Checker;
import io.tailblame.lab.check.PolicyWatch;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.load.Run;
import io.tailblame.lab.load.Writes;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.time.Clock;
import org.jspecify.annotations.Nullable;

/** A fleet on which the scenario's clock is running and its events play, but with no load yet. */
final class Stage implements AutoCloseable {
  /** Time for the backends to hear of the start before it comes. */
  private static final long LEAD_NANOS = MILLISECONDS.toNanos(1000);

  private final Run run;
  private final PolicyWatch watch;
  private final Writes writes;
  private final ProcessEvents events;

  /** Waits for the whole fleet to be ready, and starts the scenario a moment later. */
  Stage(Layout layout, ProcessFleet fleet, ReportTap tap, long slackNanos)
      throws InterruptedException {
    Scenario scenario = layout.scenario();
    String secret = secret(layout);
    Readiness.await(layout, layout.nodes(), fleet, secret);
    Readiness.awaitLoad(new LoadPlan(layout));
    Checker checker =
        new Checker(
            scenario.backends().stream().map(BackendSpec::name).toList(),
            scenario.deadlineNanos(),
            slackNanos);
    watch =
        new PolicyWatch(
            fleet.nodes(Role.SERVER).stream().map(fleet::clientAddress).toList(), secret, checker);
    run = new Run(scenario, new Timeline(scenario), checker, Clock.SYSTEM.nanos() + LEAD_NANOS);
    tap.follow(run);
    writes =
        new Writes(
            run,
            Security.withSecretIfAny(secret),
            layout.backends().stream().map(BackendPorts::fetch).toList());
    events = new ProcessEvents(run, fleet, watch);
  }

  static @Nullable String secret(Layout layout) {
    return layout.isSpread() ? System.getenv(Setup.SECRET_VARIABLE).strip() : null;
  }

  Run run() {
    return run;
  }

  PolicyWatch watch() {
    return watch;
  }

  Writes writes() {
    return writes;
  }

  @Override
  public void close() {
    try (watch;
        writes) {
      events.close();
    }
  }
}
