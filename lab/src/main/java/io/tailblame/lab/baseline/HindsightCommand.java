package io.tailblame.lab.baseline;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import java.nio.file.Path;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tailblame hindsight}. */
@Command(
    name = "hindsight",
    description =
        "Prints the best fixed split that it finds for a scenario, for simulate --policy static"
            + " --pool off --shares.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class HindsightCommand implements Runnable {
  @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
  private Path file;

  @Override
  public void run() {
    Scenario scenario = ScenarioReader.read(file);
    double[] parts = new HindsightSplit(scenario).find();
    StringJoiner shares = new StringJoiner(",");
    for (int backend = 0; backend < parts.length; backend++) {
      shares.add(scenario.backends().get(backend).name() + "=" + parts[backend]);
    }
    System.out.println(shares);
  }
}
