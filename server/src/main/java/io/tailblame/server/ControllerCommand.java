package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "controller",
    mixinStandardHelpOptions = true,
    description = "Hears the servers' reports, and moves cache space to where it cuts the tail.")
final class ControllerCommand extends Daemon {
  private static final Address USUAL = Address.loopback(7400);

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where servers reach it. Default: ${DEFAULT-VALUE}. HTTP takes the next port.")
  private Address listen = USUAL;

  /** Returns where the controller at this address serves HTTP, unless it was told otherwise. */
  static Address httpOf(Address controller) {
    return new Address(controller.host(), controller.port() == 0 ? 0 : controller.port() + 1);
  }

  @Override
  Address listen() {
    return listen;
  }

  @Override
  Address defaultHttp() {
    return httpOf(listen);
  }

  @Override
  boolean readsSources() {
    return false;
  }

  @Override
  Role start(Node node) {
    warnIfLeftOn(USUAL, node.fleet().controllers());
    return new ControllerRole(node, listen);
  }
}
