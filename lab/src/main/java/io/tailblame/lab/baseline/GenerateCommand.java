package io.tailblame.lab.baseline;

import io.tailblame.lab.baseline.ScenarioGenerator.Trait;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tailblame generate}. */
@Command(name = "generate", description = "Makes up very different scenarios, one for each seed.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class GenerateCommand implements Callable<Integer> {
  private static final int MAX_COUNT = 10_000;

  @Parameters(paramLabel = "FOLDER", description = "Gets one file for each seed.")
  private Path folder;

  @Option(names = "--from", paramLabel = "SEED", description = "The first seed. Default: 1.")
  private int from = 1;

  @Option(names = "--count", paramLabel = "N", description = "How many to make. Default: 30.")
  private int count = 30;

  @Option(names = "--pooled", description = "Makes memory scarce even with the pool on.")
  private boolean pooled;

  @Option(
      names = "--one-off",
      description = "Makes every slow spell short, and its backend's first.")
  private boolean oneOff;

  @Option(names = "--lean", description = "Leaves some backends few spare workers.")
  private boolean lean;

  @Option(
      names = "--failures",
      description = "Adds zones, and large failures of them, of servers, of relays and of feeds.")
  private boolean failures;

  @Option(names = "--kinds", description = "Adds kinds of page, fresh reads and optional parts.")
  private boolean kinds;

  @Option(names = "--zones", description = "Adds zones, and no memory for their copies.")
  private boolean zones;

  @Option(names = "--disks", description = "Replaces most of the memory with a disk.")
  private boolean disks;

  @Override
  public Integer call() {
    if (count < 1 || count > MAX_COUNT) {
      throw new ConfigException("--count: write a number from 1 to " + MAX_COUNT);
    }
    Set<Trait> traits = traits();
    try {
      Files.createDirectories(folder);
      for (long seed = from; seed < (long) from + count; seed++) {
        Path file = folder.resolve(ScenarioGenerator.name(seed, traits) + ".yaml");
        System.out.println(Files.writeString(file, ScenarioGenerator.generate(seed, traits)));
      }
    } catch (IOException e) {
      throw new ConfigException(folder + ": cannot write there (" + e + ")");
    }
    return 0;
  }

  private Set<Trait> traits() {
    Map<Trait, Boolean> chosen =
        Map.of(
            Trait.POOLED,
            pooled,
            Trait.ONE_OFF,
            oneOff,
            Trait.LEAN,
            lean,
            Trait.FAILURES,
            failures,
            Trait.KINDS,
            kinds,
            Trait.ZONES,
            zones,
            Trait.DISKS,
            disks);
    return chosen.keySet().stream().filter(chosen::get).collect(Collectors.toSet());
  }
}
