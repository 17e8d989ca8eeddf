package io.tailblame.lab.baseline;

import io.tailblame.lab.check.Verdict;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.score.Summary;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code tailblame ideal}. */
@Command(
    name = "ideal",
    description = "Prints the workers that each backend of a scenario needs behind an ideal cache.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class IdealCommand implements Runnable {
  @Parameters(paramLabel = "SCENARIO", description = "A scenario file.")
  private Path file;

  @Override
  public void run() {
    Scenario scenario = ScenarioReader.read(file);
    var ideal = new IdealCache(scenario);
    print("%-20s %8s %8s %8s", "backend", "workers", "needed", "ratio");
    for (int backend = 0; backend < scenario.backends().size(); backend++) {
      BackendSpec spec = scenario.backends().get(backend);
      double needed = ideal.workersNeeded(backend);
      print("%-20s %8d %8.1f %8.2f", spec.name(), spec.workers(), needed, spec.workers() / needed);
    }
    Summary summary = ideal.scores.summary(new Verdict(0, 0, Map.of(), List.of()));
    print(
        "%nThe ideal cache has %.3g%% of windows over the goal, %.3g%% slow pages, and a miss ratio"
            + " of %.3g%%.",
        100 * summary.windowsOverGoal(), 100 * summary.slowPages(), 100 * summary.missRatio());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void print(String format, Object... values) {
    System.out.println(String.format(Locale.ROOT, format, values));
  }
}
