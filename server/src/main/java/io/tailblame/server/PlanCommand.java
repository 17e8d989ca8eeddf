package io.tailblame.server;

import io.tailblame.server.ask.Request;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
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

  @Override
  Request request() {
    return new Request.Plan(servers, cacheBytes());
  }

  private @Nullable Long cacheBytes() {
    try {
      return cache == null ? null : Fleet.capacityBytes(cache);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--cache: " + e.getMessage());
    }
  }
}
