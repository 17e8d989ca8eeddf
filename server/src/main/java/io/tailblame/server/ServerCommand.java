package io.tailblame.server;

import com.sun.management.OperatingSystemMXBean;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Units;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

@Command(
    name = "server",
    mixinStandardHelpOptions = true,
    description = "Runs a cache that apps read with any Redis client.")
final class ServerCommand extends Daemon {
  /** Each further loop adds wake-ups to every miss, and four carry far more than an app asks. */
  private static final int MAX_DEFAULT_THREADS = 4;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "Where apps reach it. Default: ${DEFAULT-VALUE}.")
  private Address listen = Address.loopback(6380);

  @Option(
      names = "--state",
      paramLabel = "DIRECTORY",
      description = "Where to keep the last policy across restarts.")
  private @Nullable Path state;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      converter = Capacity.class,
      description = "This server's capacity, if it differs from the file's.")
  private @Nullable Long capacityBytes;

  @Option(
      names = "--cell",
      paramLabel = "NAME",
      description = "The cell that it pools with. Default: ${DEFAULT-VALUE}.")
  private String cell = "default";

  @Option(
      names = "--peer-listen",
      paramLabel = "ADDRESS",
      description = "Where the other servers of its cell reach it.")
  private @Nullable Address peerListen;

  @Option(
      names = "--advertise",
      paramLabel = "ADDRESS",
      description = "Where they should dial, if that is not --peer-listen.")
  private @Nullable Address advertise;

  static final class Capacity implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
      return Main.converter(Fleet::capacityBytes).convert(text);
    }
  }

  long capacityBytes(Fleet fleet) {
    long bytes = capacityBytes == null ? fleet.cacheBytes() : capacityBytes;
    // Taking it would succeed page by page, until the kernel killed this process or the app.
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    if (bytes >= memoryBytes) {
      throw new ConfigException(
          "a cache of %s does not fit in the %s of memory here; lower cache, or give --capacity"
              .formatted(Units.formatSize(bytes), Units.formatSize(memoryBytes)));
    }
    return bytes;
  }

  FleetSettings membership(Node node) {
    Map<String, List<Address>> cells = node.fleet().cells();
    if (peerListen != null && !cells.isEmpty() && !cells.containsKey(cell)) {
      throw new ConfigException("give --cell one of the file's cells: " + cells.keySet());
    }
    CellSettings pooling =
        peerListen == null
            ? null
            : new CellSettings(cell, peerListen, advertise, cells.getOrDefault(cell, List.of()));
    return new FleetSettings(node.id(), node.fleet().controllers(), state, pooling);
  }

  @Override
  Address listen() {
    return listen;
  }

  @Override
  int defaultThreads() {
    return Math.min(Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_THREADS);
  }

  @Override
  Role start(Node node) {
    return new ServerRole(node, this);
  }
}
