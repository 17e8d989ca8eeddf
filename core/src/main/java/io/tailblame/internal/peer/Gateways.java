package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes each other cell look like one peer. What is sent to a cell goes to the gateway that is in
 * use. While the cell is silent, frames go to all its gateways, and whichever answers takes over.
 * Verdicts go to them all too, and so do repeated drops. Guarded by the pool's lock.
 *
 * <p>A miss passes through its gateway's loop twice, so one slow gateway slows many of a cell's
 * pages. Gateways keep nothing, so changing to another costs no fetch. A cell's pings therefore go
 * to all its gateways, and the one in use is the first on the list for which
 *
 * <pre>
 * lag ≤ 1.5 × the least lag + 2 ms
 * </pre>
 *
 * <p>A lag rises at once to a longer round trip, and falls slowly, so a gateway that keeps stalling
 * is not chosen between its stalls. See journal/slow-server.md.
 */
final class Gateways implements PeerNetwork {
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(2);

  /** A lag falls by one part in this many of the way to a shorter round trip. */
  private static final int SMOOTHING = 8;

  /** A longer round trip counts as this, so that one long pause is soon forgotten. */
  private static final long LONGEST_TRIP_NANOS = MILLISECONDS.toNanos(250);

  /** A gateway's lag, and how many pings its cell had been sent when the gateway last answered. */
  private record Lag(long nanos, long pings) {}

  private static final class Way {
    final Peer cell;
    final Map<String, Lag> lags = new HashMap<>();
    List<String> servers = List.of();
    String inUse = "";
    boolean askedSincePing;
    long pings;

    Way(Peer cell) {
      this.cell = cell;
    }

    void time(String server, long tripNanos) {
      Lag before = lags.get(server);
      long excessNanos = before == null ? 0 : Math.max(0, before.nanos - tripNanos);
      lags.put(server, new Lag(tripNanos + excessNanos - excessNanos / SMOOTHING, pings));
    }

    @Nullable String best() {
      long leastNanos = Long.MAX_VALUE / 2;
      for (String server : servers) {
        leastNanos = Math.min(leastNanos, lagNanos(server));
      }
      for (String server : servers) {
        if (lagNanos(server) <= leastNanos + leastNanos / 2 + SLACK_NANOS) {
          return server;
        }
      }
      return null;
    }

    /** A gateway that has missed a whole ping may be dead. */
    private long lagNanos(String server) {
      Lag lag = lags.get(server);
      return lag == null || lag.pings < pings - 1 ? Long.MAX_VALUE : lag.nanos;
    }
  }

  private final PeerNetwork network;
  private List<PooledBackend> offered = List.of();
  private Map<String, Way> byCell = Map.of();
  private final Map<String, Way> byServer = new HashMap<>();
  private final Map<String, Hearing> hearings = new TreeMap<>();
  private Set<String> linked = Set.of();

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
          way.lags.keySet().retainAll(servers);
          byCell.put(cell.name, way);
          byServer.putIfAbsent(way.inUse, way);
          servers.forEach(server -> byServer.put(server, way));
        });
    setLinked(linked);
  }

  /** Names the servers that it has links with. They hear drops and verdicts as gateways do. */
  void setLinked(Set<String> names) {
    linked = Set.copyOf(names);
    hearings.keySet().removeIf(name -> !linked.contains(name) && !byServer.containsKey(name));
    Stream.concat(linked.stream(), byCell.values().stream().flatMap(way -> way.servers.stream()))
        .forEach(name -> hearings.putIfAbsent(name, new Hearing()));
  }

  void sendToEach(Frame frame) {
    hearings.keySet().forEach(server -> network.send(server, frame));
  }

  /** Runs an action for each gateway, and each other linked server. */
  void forEach(BiConsumer<String, Hearing> action) {
    hearings.forEach(action);
  }

  @Nullable Hearing hearingOf(String server) {
    return hearings.get(server);
  }

  /** Names the backends for which this server is a gateway. Its pongs end with their ids. */
  void offer(BackendTable backends) {
    offered = backends.all;
  }

  /** Returns whether a cell's gateways should be timed. Those of an idle cell are left alone. */
  boolean needTiming(Peer cell) {
    Way way = byCell.get(cell.name);
    return way != null && (way.askedSincePing || !way.servers.contains(way.inUse));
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
  boolean answered(String server, long pingedNanos, long nowNanos) {
    Way way = byServer.get(server);
    if (way == null) {
      return false;
    }
    way.time(server, Math.max(0, Math.min(nowNanos - pingedNanos, LONGEST_TRIP_NANOS)));
    if (!way.cell.health.isPrompt() || server.equals(way.best())) {
      way.inUse = server;
      way.cell.hearing = hearings.computeIfAbsent(server, name -> new Hearing());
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
    } else if (way != null) {
      send(way, frame);
    }
  }

  private void send(Way way, Frame frame) {
    boolean ping = frame.kind() == MessageKind.PING;
    boolean prompt = way.cell.health.isPrompt();
    way.askedSincePing = !ping && (way.askedSincePing || frame.kind() == MessageKind.ASK);
    way.pings += ping ? 1 : 0;
    boolean toAll = ping || (frame.kind() == MessageKind.DROP && frame.isRepeat());
    if (toAll || !prompt) {
      way.servers.forEach(server -> network.send(server, frame));
    }
    if (prompt && !(toAll && way.servers.contains(way.inUse))) {
      network.send(way.inUse, frame);
    }
  }

  @Override
  public long backlogBytes(String server) {
    return network.backlogBytes(server);
  }
}
