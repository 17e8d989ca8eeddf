package io.tailblame.cluster.control;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.internal.peer.CellMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a controller tells one server of the fleet's cells.
 *
 * @param parts how many cells the server's zone is cut into
 * @param cells the server's own cell, which has no gateways, and then the others
 */
public record FleetMap(int parts, List<Listing> cells) {
  /** The most cells that fetch as one. It bounds a server's links. */
  static final int MAX_CELLS = 32;

  static final int MAX_GATEWAYS = 4;

  /** One cell, with its part of the keys and the servers through which to reach it. */
  public record Listing(String name, int weight, List<ServerId> gateways) {}

  public FleetMap {
    if (Integer.bitCount(parts) != 1
        || cells.isEmpty()
        || cells.stream().map(Listing::name).distinct().count() < cells.size()) {
      throw new IllegalArgumentException("a map of the fleet is malformed");
    }
  }

  /** Returns which of its zone's cells a server is in. Doubling {@code parts} halves each cell. */
  public static int partOf(String server, int parts) {
    return (int) (Key.of(server).hash() >>> Integer.SIZE) & (parts - 1);
  }

  /**
   * Adds, with no keys, the cells of an earlier map that this one omits, if they can still be
   * reached. They are owed drops, though no controller hears them.
   */
  public FleetMap keeping(FleetMap earlier, Predicate<ServerId> linked) {
    List<Listing> all = new ArrayList<>(cells);
    for (Listing cell : earlier.cells) {
      List<ServerId> unlisted = cell.gateways.stream().filter(server -> !lists(server)).toList();
      boolean named = cells.stream().anyMatch(it -> it.name.equals(cell.name));
      if (!named && all.size() < MAX_CELLS && unlisted.stream().anyMatch(linked)) {
        all.add(new Listing(cell.name, 0, unlisted));
      }
    }
    return new FleetMap(parts, all);
  }

  /** Returns whether it has the server's zone, or has the server in another. */
  private boolean lists(ServerId server) {
    return cells.stream()
        .anyMatch(
            cell ->
                cell.name.startsWith(server.cell() + "/")
                    || cell.gateways.stream().anyMatch(it -> it.name().equals(server.name())));
  }

  /** Returns what the pool needs of it. */
  public CellMap forPool() {
    Map<String, Integer> weights = new TreeMap<>();
    Map<String, List<String>> gateways = new TreeMap<>();
    cells.forEach(cell -> weights.put(cell.name, cell.weight));
    for (Listing other : cells.subList(1, cells.size())) {
      gateways.put(other.name, other.gateways.stream().map(ServerId::name).toList());
    }
    return new CellMap(cells.get(0).name, weights, gateways);
  }

  public static void write(ByteBuf out, FleetMap map) {
    Wire.writeCount(out, map.parts);
    Wire.writeList(
        out,
        map.cells,
        (to, cell) -> {
          Wire.writeText(to, cell.name);
          Wire.writeCount(to, cell.weight);
          Wire.writeList(to, cell.gateways, ControlCodec::writeServer);
        });
  }

  /** Throws as the readers of {@link Wire} do. */
  public static FleetMap read(ByteBuf in) {
    return new FleetMap(
        Wire.readCount(in, Roster.MAX_SERVERS),
        Wire.readList(in, MAX_CELLS, FleetMap::readListing));
  }

  private static Listing readListing(ByteBuf in) {
    return new Listing(
        Wire.readText(in),
        Wire.readCount(in, Roster.MAX_SERVERS),
        Wire.readList(in, MAX_GATEWAYS, ControlCodec::readServer));
  }
}
