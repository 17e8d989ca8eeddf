package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "controller",
    mixinStandardHelpOptions = true,
    description = "Hears the servers' reports, and moves cache space to where it cuts the tail.")
final class ControllerCommand extends Daemon {
  private static final int USUAL_PORT = 7400;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description =
          "Where servers reach it. Default: its loopback address in the file, or else 127.0.0.1:"
              + USUAL_PORT
              + ". HTTP takes the next port.")
  private @Nullable Address listen;

  /** Returns where the controller at this address serves HTTP, unless it was told otherwise. */
  static Address httpOf(Address controller) {
    return new Address(controller.host(), controller.port() == 0 ? 0 : controller.port() + 1);
  }

  @Override
  Address listen(Fleet fleet) {
    return listen == null ? DefaultAddress.choose(USUAL_PORT, fleet.controllers()) : listen;
  }

  @Override
  Address defaultHttp(Address address) {
    return httpOf(address);
  }

  @Override
  Role start(Node node, Address address) {
    return new ControllerRole(node, address);
  }
}
