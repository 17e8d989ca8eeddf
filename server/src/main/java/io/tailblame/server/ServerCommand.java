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
  private static final String DEFAULT_CELL = "default";
  private static final String HOW_TO_POOL =
      "--peer-listen, such as 0.0.0.0:7300, or write pool: false in the file";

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
      description = "The cell that it pools with. Default: " + DEFAULT_CELL + ".")
  private @Nullable String cell;

  @Option(
      names = "--peer-listen",
      paramLabel = "ADDRESS",
      description =
          "Where the other servers of its cell reach it. A fleet on several machines needs it to pool.")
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
    return new FleetSettings(node.id(), node.fleet().controllers(), state, pooling(node.fleet()));
  }

  private @Nullable CellSettings pooling(Fleet fleet) {
    Address peers = peerListen == null && fleet.pool() ? defaultPeerListen(fleet) : peerListen;
    if (peers == null) {
      return null;
    }
    String name = cell == null ? DEFAULT_CELL : cell;
    Map<String, List<Address>> cells = fleet.cells();
    if (!cells.isEmpty() && !cells.containsKey(name)) {
      throw new ConfigException("give --cell one of the file's cells: " + cells.keySet());
    }
    return new CellSettings(name, peers, advertise, cells.getOrDefault(name, List.of()));
  }

  private @Nullable Address defaultPeerListen(Fleet fleet) {
    if (anyPortWillDo(fleet)) {
      return Address.loopback(0);
    }
    if (cell != null || advertise != null) {
      throw new ConfigException(
          "--cell and --advertise need a port for peers; give " + HOW_TO_POOL);
    }
    return null;
  }

  /** It will on one machine. Opening one to other machines is for the operator to choose. */
  private boolean anyPortWillDo(Fleet fleet) {
    boolean oneMachine =
        fleet.cells().isEmpty() && fleet.controllers().stream().allMatch(Address::onLoopback);
    return fleet.hasPeers() && oneMachine && advertise == null;
  }

  /** Returns what to do about a server that has no port for peers. */
  String poolingAdvice(Fleet fleet) {
    return anyPortWillDo(fleet) ? "restart it" : "restart it with " + HOW_TO_POOL;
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
