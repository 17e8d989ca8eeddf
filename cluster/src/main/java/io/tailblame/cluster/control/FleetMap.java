package io.tailblame.cluster.control;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import java.util.List;

/**
 * What a controller tells one server of the fleet's cells.
 *
 * @param parts how many cells the server's zone is cut into
 * @param cells the server's own cell, which has no contacts, and then the others
 */
public record FleetMap(int parts, List<Listing> cells) {
  /** The most cells in one map. A larger fleet's are named in turn. */
  public static final int MAX_CELLS = 32;

  static final int MAX_CONTACTS = 4;

  /**
   * One cell.
   *
   * @param servers how many of its servers are heard
   * @param contacts a few of them, which name the rest to whoever dials them
   */
  public record Listing(String name, int servers, List<ServerId> contacts) {}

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

  public static void write(ByteBuf out, FleetMap map) {
    Wire.writeCount(out, map.parts);
    Wire.writeList(
        out,
        map.cells,
        (to, cell) -> {
          Wire.writeText(to, cell.name);
          Wire.writeCount(to, cell.servers);
          Wire.writeList(to, cell.contacts, ControlCodec::writeServer);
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
        Wire.readList(in, MAX_CONTACTS, ControlCodec::readServer));
  }
}
