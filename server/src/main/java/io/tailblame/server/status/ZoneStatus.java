package io.tailblame.server.status;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.control.Status.Server;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The servers of one zone.
 *
 * @param capacityBytes the sum of the heard servers' caches
 */
public record ZoneStatus(int serversKnown, int serversHeard, long capacityBytes) {
  /** Returns each zone by its name. Servers that name no zone are left out. */
  static Map<String, ZoneStatus> of(List<Server> servers) {
    Map<String, ZoneStatus> zones = new TreeMap<>();
    for (Server server : servers) {
      zones.merge(
          ServerId.zoneOf(server.id().cell()),
          server.heard() ? new ZoneStatus(1, 1, server.capacityBytes()) : new ZoneStatus(1, 0, 0),
          ZoneStatus::plus);
    }
    zones.remove("");
    return zones;
  }

  private ZoneStatus plus(ZoneStatus other) {
    return new ZoneStatus(
        serversKnown + other.serversKnown,
        serversHeard + other.serversHeard,
        capacityBytes + other.capacityBytes);
  }
}
