package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Status;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    mixinStandardHelpOptions = true,
    description = "Shows the fleet's p99, blame and shares, and the reason for each move.")
final class StatusCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The fleet file.")
  private Path file = Path.of("");

  @Option(
      names = "--http",
      paramLabel = "ADDRESS",
      description = "The HTTP port of one controller, server or relay. Default: the leader's.")
  private @Nullable Address http;

  @Option(names = "--json", description = "Prints JSON.")
  private boolean json;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() {
    Fleet fleet = Fleet.readAsClient(file);
    if (http == null && fleet.controllers().isEmpty()) {
      throw new ConfigException(file + " lists no controllers; name a process with --http");
    }
    List<LeaderSearch.Found> found =
        new LeaderSearch(fleet, http, spec.commandLine().getErr()).find();
    if (found.isEmpty()) {
      return 1;
    }
    Status best = found.get(0).status();
    PrintWriter out = spec.commandLine().getOut();
    out.print(json ? Json.write(best) : best.describe());
    out.flush();
    return 0;
  }
}
