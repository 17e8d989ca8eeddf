package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.VirtualTime.HOP_NANOS;

import io.tailblame.lab.scenario.Deploy;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Router;
import io.tailblame.lab.traffic.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clients' machine. It sends the pages, and plays the deploys, during which it sends a server's
 * pages to the others. The cache is embedded in the client, so a page reaches its server as it
 * arrives.
 */
final class Balancer {
  private final Host machine;
  private final Workload workload;
  private final Router router;
  private final List<SimServer> servers;
  private final long stepNanos;

  /** How many deploys have signalled each server, and not yet heard that it is ready. */
  private final int[] deploysOf;

  private final List<Deploy> deploys;
  private @Nullable PageRequest next;

  Balancer(World world, Host machine, Workload workload, List<SimServer> servers) {
    this.machine = machine;
    this.workload = workload;
    this.servers = servers;
    router = new Router(world.scenario, world.timeline);
    stepNanos = world.setup.stepNanos();
    deploysOf = new int[world.scenario.servers()];
    deploys = world.timeline.deploys();
  }

  void start() {
    for (Deploy deploy : deploys) {
      machine.at(deploy.startNanos() - aheadNanos(), () -> signal(deploy, 0));
    }
    next = workload.next();
    postPages();
    machine.repeat(HOP_NANOS, stepNanos, this::postPages);
  }

  /** Pages are drawn this far ahead, so that the servers need not wait for them. */
  private long aheadNanos() {
    return 2 * stepNanos;
  }

  private void postPages() {
    while (next != null && next.arrivalNanos() < machine.nanos() + aheadNanos()) {
      PageRequest page = router.avoiding(server -> deploysOf[server] > 0, next);
      OpenPage open = new OpenPage(servers.get(page.server()), page);
      machine.gathering(() -> machine.send(open, page.arrivalNanos() - HOP_NANOS));
      next = workload.next();
    }
  }

  /** Signals a group. The signal arrives after the pages that have been posted to it. */
  private void signal(Deploy deploy, int group) {
    if (group == deploy.groups().size()) {
      return;
    }
    int[] unready = {deploy.groups().get(group).size()};
    for (int index : deploy.groups().get(group)) {
      SimServer server = servers.get(index);
      deploysOf[index]++;
      Runnable heard =
          () -> {
            deploysOf[index]--;
            if (--unready[0] == 0) {
              signal(deploy, group + 1);
            }
          };
      // Without a pool, machines run a whole step apart, so no message may take less.
      Runnable ready =
          () -> server.machine.send(Task.of(machine, heard), server.machine.nanos() + stepNanos);
      machine.send(
          Task.of(server.machine, () -> server.deploy(deploy, ready)),
          machine.nanos() + Math.max(aheadNanos() - HOP_NANOS, stepNanos));
    }
  }
}
