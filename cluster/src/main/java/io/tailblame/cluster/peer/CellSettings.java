package io.tailblame.cluster.peer;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one server pools with others.
 *
 * @param name the servers that give the same one are a cell
 * @param listen where to take their requests
 * @param advertise where they should dial, if that is not {@code listen}. For a server that listens
 *     on every interface, the default is the address of its host name or, if that is not its own,
 *     the address from which it dials its controllers or seeds.
 * @param seeds some or all of the cell, this server included or not. They and the controllers name
 *     the rest.
 * @param otherSeeds the same for other cells, each under its name, its zone or both. A controller
 *     names those too.
 */
public record CellSettings(
    String name,
    Address listen,
    @Nullable Address advertise,
    List<Address> seeds,
    Map<String, List<Address>> otherSeeds) {
  private static final int MAX_NAME_CHARS = 255;

  public CellSettings {
    if (name.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException("a cell's name is over " + MAX_NAME_CHARS + " characters");
    }
    seeds = List.copyOf(seeds);
    otherSeeds = Map.copyOf(otherSeeds);
  }

  public CellSettings(
      String name, Address listen, @Nullable Address advertise, List<Address> seeds) {
    this(name, listen, advertise, seeds, Map.of());
  }

  public static CellSettings of(String name, Address listen) {
    return new CellSettings(name, listen, null, List.of());
  }

  /**
   * Returns the settings of a server in a zone, such as {@code eu-west-1a}. The zone becomes part
   * of the cell's name, so the server asks its own zone first.
   */
  public CellSettings inZone(String zone) {
    if (!zone.matches("[A-Za-z0-9_.:-]{1,63}")) {
      throw new IllegalArgumentException(
          "a zone's name needs 1 to 63 letters, digits, '-', '_', '.' or ':'");
    }
    return new CellSettings(name + ServerId.ZONE_MARK + zone, listen, advertise, seeds, otherSeeds);
  }

  /** Returns whether its seeds name a server that cannot be this one. */
  public boolean listsOthers() {
    int ownPort = (advertise == null ? listen : advertise).port();
    return allSeeds().size() > 1 || allSeeds().stream().anyMatch(seed -> seed.port() != ownPort);
  }

  /** Returns the seeds of every cell. */
  public Set<Address> allSeeds() {
    Set<Address> all = new HashSet<>(seeds);
    otherSeeds.values().forEach(all::addAll);
    return all;
  }

  public CellSettings withAdvertise(Address address) {
    return new CellSettings(name, listen, address, seeds, otherSeeds);
  }

  public CellSettings withSeeds(List<Address> addresses) {
    return new CellSettings(name, listen, advertise, addresses, otherSeeds);
  }

  public CellSettings withSeedsOfOtherCells(Map<String, List<Address>> byCell) {
    return new CellSettings(name, listen, advertise, seeds, byCell);
  }
}
