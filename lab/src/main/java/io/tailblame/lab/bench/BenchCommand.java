package io.tailblame.lab.bench;

import io.tailblame.lab.RunFlags;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code bench} command. */
@Command(name = "bench", description = "Runs a scenario on real processes, checking every reply.")
public final class BenchCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SCENARIO", description = "The scenario file.")
  private Path file = Path.of("");

  @Mixin private RunFlags flags = new RunFlags();
  @Mixin private FleetFlags fleet = new FleetFlags();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Scenario scenario = flags.applyTo(ScenarioReader.read(file));
    String policy = flags.policy(RunFlags.POLICIES);
    Setup setup = fleet.setup(scenario, Layout.LOOPBACK, policy, flags.pooled());
    return new Bench(setup, Disturbance.NONE).run(flags);
  }
}
