package io.tailblame.server;

import static java.util.Objects.requireNonNullElse;

import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.cluster.peer.OwnAddress;
import io.tailblame.internal.jvm.MemoryCheck;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What differs from one server of a fleet to the next, and so is not in the file.
 *
 * @param sharedMemory where the cache outlives the process, as {@code CacheMemory.open} takes it
 * @param disk the directory of its second tier
 * @param capacityOverride its capacity in bytes, if that differs from the file's
 * @param namedFor where it listens, if its id was made from the host name and that port, which
 *     other servers may share
 * @param prefix what goes before an option's name in a message: two hyphens on a command line
 */
record ServerOptions(
    @Nullable Path state,
    @Nullable String sharedMemory,
    @Nullable Path disk,
    @Nullable Long capacityOverride,
    @Nullable String cell,
    @Nullable String zone,
    @Nullable Address peerListen,
    @Nullable Address advertise,
    @Nullable Address namedFor,
    String prefix) {
  static final String DEFAULT_CELL = "default";
  static final String ZONE_VARIABLE = "TAILBLAME_ZONE";

  /** Returns the capacity, having checked that it fits in this machine. */
  long capacityBytes(Fleet fleet) {
    long bytes = capacityOverride == null ? fleet.cacheBytes() : capacityOverride;
    try {
      MemoryCheck.requireRoomFor(bytes);
    } catch (IllegalStateException e) {
      throw new ConfigException(
          "%s. The capacity is cache in the file, or %scapacity".formatted(e.getMessage(), prefix));
    }
    return bytes;
  }

  /** Refuses a file that a server with these options could not start from. */
  void checkStart(Fleet fleet) {
    capacityBytes(fleet);
    if (disk != null && disk.toString().isBlank()) {
      throw new ConfigException(prefix + "disk is empty; give a directory, or leave it out");
    }
    if (fleet.disk() != null && state == null && !prefix.isEmpty()) {
      throw new ConfigException(
          "the file gives a 'disk', so give --state a directory that outlasts a reboot and is not"
              + " on that SSD. Without it, a disk that missed a run could bring dropped values back");
    }
    CellSettings pooling = pooling(fleet);
    if (pooling != null) {
      fleet.security().checkAllowed(pooling.listen());
    }
  }

  /** Returns whether it will look for peers to pool with. */
  boolean pools(Fleet fleet) {
    return pooling(fleet) != null;
  }

  FleetSettings membership(Node node) {
    Fleet fleet = node.fleet();
    CellSettings pooling = pooling(fleet);
    List<Address> others =
        fleet.controllers().isEmpty() && pooling != null ? pooling.seeds() : fleet.controllers();
    return new FleetSettings(
        nameInFleet(node.id(), others, OwnAddress::hasOwnHostName),
        fleet.controllers(),
        state,
        pooling);
  }

  /**
   * Two servers with one name would each take the other for itself, and miss its drops. Machines
   * that are made from one image may share a host name, and servers of one machine may share a
   * port, but neither share an address.
   */
  String nameInFleet(String id, List<Address> others, BooleanSupplier ownsHostName) {
    if (namedFor == null) {
      return id;
    }
    boolean oneMachine = others.stream().allMatch(Address::onLoopback);
    String name =
        oneMachine || ownsHostName.getAsBoolean()
            ? id
            : id + "@" + (advertise == null ? OwnAddress.find(others) : advertise.host());
    if (namedFor.port() == 0) {
      return name + "@" + Integer.toHexString(new SecureRandom().nextInt());
    }
    return OwnAddress.isUsual(namedFor, others) ? name : name + "@" + namedFor.host();
  }

  /** Returns what to do about a server that has no port for peers. */
  String poolingAdvice(Fleet fleet) {
    return anyPortWillDo(fleet) ? "restart it" : "restart it with " + howToPool();
  }

  private @Nullable CellSettings pooling(Fleet fleet) {
    Address peers = peerListen == null && fleet.pool() ? defaultPeerListen(fleet) : peerListen;
    if (peers == null) {
      return null;
    }
    String name = cell == null ? DEFAULT_CELL : cell;
    String ownZone = zone(fleet);
    Map<String, List<Address>> cells = fleet.cells();
    String seeded = cell == null && ownZone != null && cells.containsKey(ownZone) ? ownZone : name;
    if (!cells.isEmpty() && !cells.containsKey(seeded)) {
      throw new ConfigException(
          "give " + prefix + "cell one of the file's cells: " + cells.keySet());
    }
    Map<String, List<Address>> others = new HashMap<>(cells);
    List<Address> seeds = requireNonNullElse(others.remove(seeded), List.of());
    var settings = new CellSettings(name, peers, advertise, seeds, others);
    try {
      return ownZone == null ? settings : settings.inZone(ownZone);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("cannot use the zone '" + ownZone + "': " + e.getMessage());
    }
  }

  /** A template that has no zone to give often leaves an empty one. */
  private @Nullable String zone(Fleet fleet) {
    return Stream.of(zone, System.getenv(ZONE_VARIABLE), fleet.zone())
        .filter(Objects::nonNull)
        .map(String::strip)
        .filter(given -> !given.isEmpty())
        .findFirst()
        .orElse(null);
  }

  private @Nullable Address defaultPeerListen(Fleet fleet) {
    if (anyPortWillDo(fleet)) {
      return Address.loopback(0);
    }
    if (cell != null || advertise != null) {
      throw new ConfigException(
          "%1$scell and %1$sadvertise need a port for peers; give %2$s"
              .formatted(prefix, howToPool()));
    }
    return null;
  }

  /** It will on one machine. Opening one to other machines is for the operator to choose. */
  private boolean anyPortWillDo(Fleet fleet) {
    boolean oneMachine =
        fleet.cells().isEmpty() && fleet.controllers().stream().allMatch(Address::onLoopback);
    return fleet.hasPeers() && oneMachine && advertise == null;
  }

  private String howToPool() {
    return prefix + "peer-listen, such as 0.0.0.0:7300, or write pool: false in the file";
  }
}
