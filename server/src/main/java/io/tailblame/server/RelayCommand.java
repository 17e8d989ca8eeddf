package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Fleet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "relay",
    mixinStandardHelpOptions = true,
    description = "Reads the backends' change feeds once, and passes them on to the servers.")
final class RelayCommand extends Daemon {
  private static final int USUAL_PORT = 7500;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description =
          "Where servers reach it. Default: its loopback address in the file, or else 127.0.0.1:"
              + USUAL_PORT
              + ".")
  private @Nullable Address listen;

  @Override
  Address listen(Fleet fleet) {
    return listen == null ? DefaultAddress.choose(USUAL_PORT, fleet.relays()) : listen;
  }

  @Override
  Role start(Node node, Address address) {
    return new RelayRole(node, address);
  }
}
