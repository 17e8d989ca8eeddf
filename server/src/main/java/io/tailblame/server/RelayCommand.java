package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    mixinStandardHelpOptions = true,
    description = "Reads the backends' change feeds once, and passes them on to the servers.")
final class RelayCommand extends Daemon {
  private static final Address USUAL = Address.loopback(7500);

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where servers reach it. Default: ${DEFAULT-VALUE}.")
  private Address listen = USUAL;

  @Override
  Address listen() {
    return listen;
  }

  @Override
  void checkStart(Fleet fleet) {
    super.checkStart(fleet);
    if (fleet.relays().isEmpty()) {
      throw new ConfigException(
          "no server would read this relay; list it under relays in the file");
    }
  }

  @Override
  Role start(Node node) {
    warnIfLeftOn(USUAL, node.fleet().relays());
    return new RelayRole(node, listen);
  }
}
