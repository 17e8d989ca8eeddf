package io.tailblame.lab.sim;

import io.tailblame.allocator.Allocator;
import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.ReportMerger;
import io.tailblame.attribution.Measurements;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import java.util.SplittableRandom;

/** The controller, and the reports and policies that pass between it and the servers. */
final class SimControl {
  private static final long REPORT_NANOS = 1_000_000_000L;

  private final World world;
  private final List<SimServer> servers;
  private final SplittableRandom random;
  private final ReportMerger merger = new ReportMerger();
  private final Allocator allocator;
  private Policy policy = Policy.INITIAL;
  private long reports;

  SimControl(World world, List<SimServer> servers) {
    this.world = world;
    this.servers = servers;
    random = Seeds.random(world.scenario.seed(), "control", 0);
    allocator = Allocators.create(world.setup.policy(), world.setup.allocator());
    world.outside.repeat(0, world.setup.cycleNanos(), this::decide);
  }

  void connect(SimServer server, SimServer.Run run) {
    long firstNanos = world.nanos() + random.nextLong(REPORT_NANOS);
    run.host().repeat(firstNanos, REPORT_NANOS, () -> report(server, run));
  }

  private void report(SimServer server, SimServer.Run run) {
    long nowNanos = world.nanos();
    Measurements measured = run.engine().measure();
    long sequence = ++reports;
    long ageNanos = VirtualTime.HOP_NANOS + world.timeline.reportDelayNanos(server.index, nowNanos);
    if (random.nextDouble() >= world.timeline.reportLoss(server.index, nowNanos)) {
      world.outside.at(
          nowNanos + ageNanos,
          () ->
              merger.accept(
                  server.name, run.incarnation(), sequence, measured, ageNanos, world.nanos()));
    }
  }

  private void decide() {
    if (world.timeline.controllerDown(world.nanos())) {
      return;
    }
    Allocation next = allocator.step(merger.observe(world.nanos()), policy.allocation()).allocation();
    if (!next.equals(policy.allocation())) {
      policy = new Policy(new PolicyVersion(policy.version().counter() + 1, "controller", 1), next);
    }
    Policy issued = policy;
    for (SimServer server : servers) {
      SimServer.Run run = server.run();
      if (run != null) {
        run.host()
            .deliver(
                () -> {
                  server.save(issued);
                  run.engine().apply(issued);
                  server.audit();
                });
      }
    }
  }
}
