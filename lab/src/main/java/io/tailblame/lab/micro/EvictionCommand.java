package io.tailblame.lab.micro;

import io.tailblame.internal.store.ArenaStore;
import io.tailblame.lab.baseline.CaffeineStore;
import io.tailblame.lab.baseline.LruStore;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Units;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Replays one server's lookups through each eviction rule, with all backends in one space. */
@Command(name = "eviction", description = "Compares the miss ratios of eviction rules.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class EvictionCommand implements Runnable {
  @Spec CommandSpec command;

  @Parameters(description = "A scenario, or a trace (*.xz) of big-endian 32-bit keys.")
  Path file;

  @Option(
      names = "--cache",
      split = ",",
      converter = MicroCommand.Size.class,
      description = "Capacities to try. A scenario has its own.")
  List<Long> capacitiesBytes = new ArrayList<>();

  @Option(
      names = "--value",
      converter = MicroCommand.Size.class,
      defaultValue = "20000B",
      description = "The median size of a trace's values. Default: ${DEFAULT-VALUE}.")
  long valueBytes;

  @Option(names = "--value-sigma", description = "Their log-normal spread. Default: 0.")
  double valueSigma;

  @Override
  public void run() {
    Scenario scenario = file.toString().endsWith(".xz") ? null : ScenarioReader.read(file);
    if (capacitiesBytes.isEmpty()) {
      if (scenario == null) {
        throw new ConfigException("a trace needs --cache, such as --cache 20MB,200MB");
      }
      capacitiesBytes.add(scenario.cacheBytes());
    }
    Requests requests =
        scenario == null ? Requests.ofTrace(file, valueBytes, valueSigma) : Requests.of(scenario);
    PrintWriter out = command.commandLine().getOut();
    out.printf("Misses, of %d scored lookups:%n", requests.keys.length - requests.firstScored);
    for (long bytes : capacitiesBytes) {
      Map<String, Supplier<Rule>> rules = new LinkedHashMap<>();
      rules.put("arena", () -> Rule.of(ArenaStore.sizesOnly(bytes), requests));
      rules.put("lru", () -> Rule.of(new LruStore(bytes), requests));
      rules.put("caffeine", () -> Rule.of(new CaffeineStore(bytes), requests));
      rules.put("hindsight", () -> Rule.hindsight(bytes, requests));
      out.printf("%8s", Units.formatSize(bytes));
      rules.forEach(
          (name, rule) ->
              out.printf(Locale.ROOT, "  %s %.2f%%", name, 100 * missRatio(rule.get(), requests)));
      out.println();
    }
  }

  private static double missRatio(Rule rule, Requests requests) {
    int misses = 0;
    for (int i = 0; i < requests.keys.length; i++) {
      misses += !rule.hits(requests.keys[i]) && i >= requests.firstScored ? 1 : 0;
    }
    return (double) misses / (requests.keys.length - requests.firstScored);
  }
}
