package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.control.FleetMap;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.internal.peer.Pool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * One server's links with other cells. It dials its gateways and asks on those links. It answers on
 * the links of visitors, who have dialled it as their gateway. None of them is a member of its
 * cell. Any thread may call it.
 */
final class GatewayLinks implements PeerNetwork {
  static final int FIRST_FORMAT = 3;

  private record Gateway(String cell, Address address) {}

  private record Line(PeerLink link, boolean crossesZones) {}

  private final Network network;
  private final Router router;
  private final Pool pool;
  private final String self;
  private final String zone;
  private final Map<String, Line> toGateways = new ConcurrentHashMap<>();
  private final Map<String, Line> toVisitors = new ConcurrentHashMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder zoneBytes = new LongAdder();

  // Guarded by this object's lock, which is taken before the pool's.
  private final Map<Gateway, Dialer> dialers = new HashMap<>();
  private Set<Gateway> lastWanted = Set.of();
  private boolean closed;

  GatewayLinks(Network network, Router router, Pool pool, String self, String cell) {
    this.network = network;
    this.router = router;
    this.pool = pool;
    this.self = self;
    this.zone = ServerId.zoneOf(cell);
  }

  /**
   * Dials the map's gateways, and gives the map to the pool. The last map's links stay until the
   * next map, so that there is no gap.
   */
  synchronized void follow(FleetMap map) {
    if (closed) {
      return;
    }
    Set<Gateway> wanted = new HashSet<>();
    for (FleetMap.Listing cell : map.cells()) {
      for (ServerId server : cell.gateways()) {
        if (server.peerAddress() != null) {
          wanted.add(new Gateway(server.cell(), server.peerAddress()));
        }
      }
    }
    pool.setCells(map.forPool());
    Set<Gateway> kept = new HashSet<>(lastWanted);
    kept.addAll(wanted);
    dialOnly(kept);
    lastWanted = wanted;
  }

  boolean isLinkedTo(ServerId gateway) {
    return toGateways.containsKey(gateway.name());
  }

  private void dialOnly(Set<Gateway> wanted) {
    dialers.forEach(
        (gateway, dialer) -> {
          if (!wanted.contains(gateway)) {
            dialer.close();
          }
        });
    dialers.keySet().retainAll(wanted);
    wanted.forEach(gateway -> dialers.computeIfAbsent(gateway, this::dial));
  }

  private Dialer dial(Gateway gateway) {
    LinkHandler handler = new Dialled(!ServerId.zoneOf(gateway.cell).equals(zone));
    return network.dial(
        network.firstLoop(),
        List.of(gateway.address),
        Records.protocol(gateway.cell),
        self,
        handler);
  }

  synchronized void close() {
    closed = true;
    dialOnly(Set.of());
  }

  /** Takes a record of {@link Records#BETWEEN_CELLS} from a link that this server accepted. */
  void visited(PeerLink link, long number, ByteBuf in, int length) {
    Line known = toVisitors.get(link.peer.name);
    if (known == null || known.link != link) {
      toVisitors.put(link.peer.name, new Line(link, number != 0));
      router.closed(link); // The visitor may become a member, whose answers must not go this way.
      pool.linkedWith(link.peer.name);
    }
    if (length > 0) {
      pool.receiveFromOtherCell(link.peer.name, in.nioBuffer(in.readerIndex(), length));
    }
  }

  /** Notes that a link which this server accepted has closed. */
  void left(Link link) {
    forget(toVisitors, link);
  }

  private void forget(Map<String, Line> lines, Link closed) {
    lines.computeIfPresent(
        closed.remoteName(), (name, line) -> line.link.link == closed ? null : line);
    if (!toVisitors.containsKey(closed.remoteName())
        && !toGateways.containsKey(closed.remoteName())) {
      pool.partedFrom(closed.remoteName());
    }
  }

  @Override
  public void send(String server, Frame frame) {
    Line dialled = toGateways.get(server);
    Line accepted = toVisitors.get(server);
    // Visitors are told of drops too, and answer on the link that they dialled.
    Line line =
        dialled == null || (frame.kind().isAnswer() && accepted != null) ? accepted : dialled;
    if (line != null) {
      write(line, Unpooled.wrappedBuffer(frame.array(), 0, frame.length()));
      sentBytes.add(frame.length());
      zoneBytes.add(line.crossesZones ? frame.length() : 0);
    }
  }

  private void write(Line line, ByteBuf bytes) {
    router.send(line.link, Records.BETWEEN_CELLS, line.crossesZones ? 1 : 0, bytes);
  }

  @Override
  public long backlogBytes(String visitor) {
    Line line = toVisitors.get(visitor);
    return line == null ? 0 : line.link.link.backlogBytes();
  }

  long sentBytes() {
    return sentBytes.sum();
  }

  long zoneBytes() {
    return zoneBytes.sum();
  }

  private final class Dialled implements LinkHandler {
    private final boolean crossesZones;

    Dialled(boolean crossesZones) {
      this.crossesZones = crossesZones;
    }

    /** An earlier release is sent nothing, and so counts as silent. */
    @Override
    public void opened(Link link) {
      if (link.format() >= FIRST_FORMAT) {
        String name = link.remoteName();
        Line line = new Line(new PeerLink(link, new Neighbour(name)), crossesZones);
        write(line, Unpooled.EMPTY_BUFFER);
        toGateways.put(name, line);
        pool.linkedWith(name); // Another server may now have the gateway's address.
      }
    }

    /** A gateway greets a visitor as it does a member, which means nothing here. */
    @Override
    public void received(Link link, ByteBuf frame) {
      Records.forEach(
          frame,
          (kind, number, length) -> {
            if (kind == Records.BETWEEN_CELLS) {
              pool.receiveFromOtherCell(
                  link.remoteName(), frame.nioBuffer(frame.readerIndex(), length));
            }
          });
    }

    @Override
    public void closed(Link link) {
      forget(toGateways, link);
      pool.gatewayUnreachable(link.remoteName());
    }
  }
}
