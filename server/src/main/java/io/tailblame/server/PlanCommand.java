package io.tailblame.server;

import io.tailblame.server.ask.Request;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Units;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    mixinStandardHelpOptions = true,
    description = "Forecasts each backend's load in a fleet of another size, and with a zone lost.")
final class PlanCommand extends QuestionCommand {
  @Option(names = "--servers", paramLabel = "N", description = "Default: as now.")
  private @Nullable Integer servers;

  @Option(names = "--cache", paramLabel = "SIZE", description = "Each server's. Default: as now.")
  private @Nullable String cache;

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description = "Each server's, or none. Default: as now.")
  private @Nullable String disk;

  @Override
  Request request() {
    return new Request.Plan(
        servers,
        size("--cache", cache, Fleet::capacityBytes),
        size("--disk", disk, text -> text.equals("none") ? 0 : Units.sizeBytes(text)));
  }

  private static @Nullable Long size(
      String flag, @Nullable String text, ToLongFunction<String> parser) {
    try {
      return text == null ? null : parser.applyAsLong(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(flag + ": " + e.getMessage());
    }
  }
}
