package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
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
    Fleet fleet = Fleet.read(file);
    List<Address> addresses =
        http == null
            ? fleet.controllers().stream().map(ControllerCommand::httpOf).toList()
            : List.of(http);
    if (addresses.isEmpty()) {
      throw new ConfigException(file + " lists no controllers; name a process with --http");
    }
    Status best = null;
    List<String> failures = new ArrayList<>();
    for (Address address : addresses) {
      try {
        best = Json.read(new StatusClient(fleet).fetch(address));
        if (best instanceof FleetStatus status && status.leads()) {
          break;
        }
      } catch (IOException e) {
        failures.add("tailblame: no status from " + address + ": " + e.getMessage());
      }
    }
    failures.forEach(spec.commandLine().getErr()::println);
    if (best == null) {
      return 1;
    }
    PrintWriter out = spec.commandLine().getOut();
    out.print(json ? Json.write(best) : best.describe());
    out.flush();
    return 0;
  }
}
