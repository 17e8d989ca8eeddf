package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    mixinStandardHelpOptions = true,
    description = "Reads the backends' change feeds once, and passes them on to the servers.")
final class RelayCommand extends Daemon {
  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where servers reach it. Default: ${DEFAULT-VALUE}.")
  private Address listen = Address.loopback(7500);

  @Override
  Address listen() {
    return listen;
  }

  @Override
  Role start(Node node) {
    return new RelayRole(node, listen);
  }
}
