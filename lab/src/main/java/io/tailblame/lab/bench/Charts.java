package io.tailblame.lab.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Node;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.load.Run;
import io.tailblame.server.StatusClient;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.dashboard.Dashboard;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Fills in a run's report, if one was asked for, from the leading controller. Thread-safe. */
final class Charts implements AutoCloseable {
  /** Well within a round, since only one round's status tells of a server's start. */
  private static final long POLL_MILLIS = 400;

  private final Layout layout;
  private final Run run;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private @Nullable FleetStatus last;

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the thread.
  Charts(Layout layout, ProcessFleet fleet, Run run, @Nullable Dashboard report) {
    this.layout = layout;
    this.run = run;
    if (report != null) {
      StatusClient client = new StatusClient(Fleet.read(fleet.fleetFile()));
      thread.scheduleWithFixedDelay(() -> poll(client, report), 1000, POLL_MILLIS, MILLISECONDS);
    }
  }

  /** Prints where the live charts are. */
  static void announce(Layout layout) {
    layout.nodes(Role.CONTROLLER).stream()
        .limit(1)
        .forEach(node -> System.out.println("dashboard: http://" + layout.admin(node) + "/"));
  }

  private void poll(StatusClient client, Dashboard into) {
    for (Node controller : layout.nodes(Role.CONTROLLER)) {
      try {
        if (Json.read(client.fetch(layout.admin(controller))) instanceof FleetStatus status
            && status.leads()) {
          if (!status.equals(last)) {
            into.add(run.elapsedNanos() / 1e9, status);
          }
          last = status;
          return;
        }
      } catch (IOException deadOrPaused) {
        // The charts have a gap while no controller leads.
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
