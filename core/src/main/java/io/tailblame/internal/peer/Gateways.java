package io.tailblame.internal.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes each other cell look like one peer. What is sent to a cell goes to the gateway that is in
 * use. That is the first on the cell's list, once the first has answered a ping. While the cell is
 * silent, frames go to all its gateways, and whichever answers takes over. Guarded by the pool's
 * lock.
 */
final class Gateways implements PeerNetwork {
  private static final class Way {
    final Peer cell;
    List<String> servers = List.of();
    String inUse = "";

    Way(Peer cell) {
      this.cell = cell;
    }
  }

  private final PeerNetwork network;
  private List<PooledBackend> offered = List.of();
  private Map<String, Way> byCell = Map.of();
  private final Map<String, Way> byServer = new HashMap<>();

  /** Takes the network that reaches the servers of other cells by their names. */
  Gateways(PeerNetwork network) {
    this.network = network;
  }

  /** Replaces every cell's list. A gateway stays in use until another takes over. */
  void set(Map<Peer, List<String>> gateways) {
    Map<String, Way> before = byCell;
    byCell = new HashMap<>();
    byServer.clear();
    gateways.forEach(
        (cell, servers) -> {
          Way way = before.getOrDefault(cell.name, new Way(cell));
          way.servers = servers;
          byCell.put(cell.name, way);
          byServer.putIfAbsent(way.inUse, way);
          servers.forEach(server -> byServer.put(server, way));
        });
  }

  /** Names the backends for which this server is a gateway. Its pongs end with their ids. */
  void offer(BackendTable backends) {
    offered = backends.all;
  }

  /** Returns whether a ping might bring a cell's first gateway into use. */
  boolean awaitsFirst(Peer cell) {
    Way way = byCell.get(cell.name);
    return way != null && way.servers.indexOf(way.inUse) != 0;
  }

  /** Returns the cell to which a server is a gateway, if any. */
  @Nullable Peer cellOf(String server) {
    Way way = byServer.get(server);
    return way == null ? null : way.cell;
  }

  boolean isInUse(String server) {
    Way way = byServer.get(server);
    return way != null && way.inUse.equals(server);
  }

  /** Notes a server's answer to a ping, and returns whether the answer is its cell's. */
  boolean answered(String server) {
    Way way = byServer.get(server);
    if (way != null && (!way.cell.health.isPrompt() || way.servers.indexOf(server) == 0)) {
      way.inUse = server;
    }
    return isInUse(server);
  }

  /** Sends an answer to the server that asked for it, and anything else to a cell. */
  @Override
  public void send(String to, Frame frame) {
    Way way = byCell.get(to);
    if (frame.kind() == MessageKind.PONG) {
      offered.forEach(backend -> frame.room(Long.BYTES).putLong(backend.id));
    }
    if (frame.kind().isAnswer()) {
      network.send(to, frame);
    } else if (way != null && way.cell.health.isPrompt()) {
      network.send(way.inUse, frame);
      if (frame.kind() == MessageKind.PING && awaitsFirst(way.cell)) {
        way.servers.stream().limit(1).forEach(first -> network.send(first, frame));
      }
    } else if (way != null) {
      way.servers.forEach(server -> network.send(server, frame));
    }
  }

  @Override
  public long backlogBytes(String server) {
    return network.backlogBytes(server);
  }
}
