package io.tailblame.lab.baseline;

import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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

  @Override
  public Integer call() {
    if (count < 1 || count > MAX_COUNT) {
      throw new ConfigException("--count: write a number from 1 to " + MAX_COUNT);
    }
    try {
      Files.createDirectories(folder);
      for (long seed = from; seed < (long) from + count; seed++) {
        Path file = folder.resolve(ScenarioGenerator.name(seed, pooled) + ".yaml");
        System.out.println(Files.writeString(file, ScenarioGenerator.generate(seed, pooled)));
      }
    } catch (IOException e) {
      throw new ConfigException(folder + ": cannot write there (" + e + ")");
    }
    return 0;
  }
}
