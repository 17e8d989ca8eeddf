package io.tailblame.cluster;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.peer.CellSettings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one server joins a fleet.
 *
 * @param name is unique in the fleet. Keep it across restarts, since it decides which keys are at
 *     home here.
 * @param controllers all of them; a DNS name may stand for several
 * @param stateDirectory where to keep the last policy, or null to start as a new server each time
 * @param cell how to pool, or null not to
 */
public record FleetSettings(
    String name,
    List<Address> controllers,
    @Nullable Path stateDirectory,
    @Nullable CellSettings cell) {
  private static final int MAX_NAME_CHARS = 255;

  public FleetSettings {
    if (name.isBlank() || name.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException(
          "a server's name needs 1 to " + MAX_NAME_CHARS + " characters");
    }
    controllers = List.copyOf(controllers);
  }

  public static FleetSettings of(String name, List<Address> controllers) {
    return new FleetSettings(name, controllers, null, null);
  }

  /** Tells the network which fleet this server is in. */
  public void identify(Network network) {
    if (cell == null) {
      network.identifyServer(controllers, List.of());
    } else {
      network.identifyServer(controllers, cell.seeds(), cell.otherSeeds().values());
    }
  }

  public FleetSettings withStateDirectory(Path directory) {
    return new FleetSettings(name, controllers, directory, cell);
  }

  public FleetSettings withCell(CellSettings settings) {
    return new FleetSettings(name, controllers, stateDirectory, settings);
  }
}
