package io.tailblame.cluster.control;

import io.tailblame.cluster.link.Address;
import org.jspecify.annotations.Nullable;

/**
 * One run of a server.
 *
 * @param name is unique in the fleet, and the same after a restart
 * @param incarnation differs each time it starts
 * @param peerAddress where the rest of its cell can reach it, or null if it does not pool
 */
public record ServerId(String name, long incarnation, String cell, @Nullable Address peerAddress) {
  /** Goes between a cell's name and its zone. */
  public static final char ZONE_MARK = '@';

  /** Returns the zone in a cell's name, or an empty text if there is none. */
  public static String zoneOf(String cell) {
    int mark = cell.lastIndexOf(ZONE_MARK);
    return mark < 0 ? "" : cell.substring(mark + 1);
  }
}
