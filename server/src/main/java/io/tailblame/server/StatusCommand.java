package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Status;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.UnknownHostException;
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
    Fleet fleet = Fleet.read(file);
    List<Address> addresses =
        http == null
            ? fleet.controllers().stream().map(ControllerCommand::httpOf).toList()
            : List.of(http);
    if (addresses.isEmpty()) {
      throw new ConfigException(file + " lists no controllers; name a process with --http");
    }
    Status best = findLeader(new StatusClient(fleet), addresses);
    if (best == null) {
      return 1;
    }
    PrintWriter out = spec.commandLine().getOut();
    out.print(json ? Json.write(best) : best.describe());
    out.flush();
    return 0;
  }

  /** Returns the status of the leader, or of a server or relay, or else the last to be given. */
  private @Nullable Status findLeader(StatusClient client, List<Address> addresses) {
    Status last = null;
    for (Address address : addresses) {
      InetAddress answered = null;
      for (InetAddress machine : machines(address)) {
        if (answered != null && machine.getClass() != answered.getClass()) {
          continue; // A name's IPv4 and IPv6 addresses stand for the same machines.
        }
        try {
          last = client.read(address, machine);
          answered = machine;
          if (!(last instanceof FleetStatus controller) || controller.leads()) {
            return last;
          }
        } catch (IOException e) {
          complain(new Address(machine.getHostAddress(), address.port()), e);
        }
      }
    }
    return last;
  }

  private List<InetAddress> machines(Address address) {
    try {
      return List.of(InetAddress.getAllByName(address.host()));
    } catch (UnknownHostException e) {
      complain(address, e);
      return List.of();
    }
  }

  private void complain(Address address, IOException failure) {
    String message = "tailblame: no status from " + address + ": " + failure.getMessage();
    spec.commandLine().getErr().println(message);
  }
}
