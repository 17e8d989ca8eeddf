package io.tailblame.lab.bench;

import static java.util.Objects.requireNonNull;

import io.tailblame.allocator.Allocators;
import io.tailblame.lab.chaos.Disturbance;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code demo} command: {@code bench} on a built-in scenario that fits two cores. */
@Command(
    name = "demo",
    description = "Shows cache space moving to a backend that slows down. Takes two minutes.")
public final class DemoCommand implements Callable<Integer> {
  private static final String FILE = "demo.yaml";

  @Mixin private RunFlags flags = new RunFlags();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario;
    try (InputStream in = requireNonNull(DemoCommand.class.getResourceAsStream("/" + FILE))) {
      scenario = flags.applyTo(ScenarioReader.read(FILE, in.readAllBytes()));
    }
    String policy = flags.policy(Allocators.NAMES);
    Setup setup = new FleetFlags().setup(scenario, Layout.LOOPBACK, policy, flags.pooled());
    int exitCode =
        new Bench(setup, Disturbance.NONE, Bench.USUAL_SLACK_NANOS, /* rehearsalSeconds= */ 0)
            .run(flags);
    if (policy.equals(Allocators.TAIL_BLAME)) {
      System.out.println("\nTo see the same run with fixed shares, add --policy static.");
    }
    return exitCode;
  }
}
