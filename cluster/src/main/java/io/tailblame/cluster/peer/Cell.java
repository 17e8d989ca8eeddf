package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Listener;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.engine.Engine;
import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.PeerMessage.Declined;
import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.engine.PeerMessage.Pong;
import io.tailblame.engine.PeerMessage.Reply;
import io.tailblame.engine.PeerMessage.Result;
import io.tailblame.engine.Pool;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;

/**
 * One server's links with the rest of its cell. Any thread may call it, but an event loop must not
 * join or close.
 *
 * <p>A server asks on the link that it dialled, and the reply comes back on the same one. So it can
 * answer a peer that it has yet to hear of, and its members are simply those it has a link to. A
 * peer that dies or falls silent drops out when the link does, and its keys pass to their next
 * homes until it is back. Messages are encoded on the sender's thread and handled on the event loop
 * that read them, with no queue between.
 */
public final class Cell implements AutoCloseable {
  /**
   * Behind this much, large values are left to the asker, or they would hold up every backend's.
   */
  private static final int MAX_BACKLOG_BYTES = 4 << 20;

  private static final int LARGE_BYTES = 64 << 10;

  private final String self;
  private final LinkTable dialled = new LinkTable();
  private final LinkTable accepted = new LinkTable();
  private final LongAdder sentBytes = new LongAdder();
  private final Pool pool;
  private final Membership membership;
  private final Listener listener;
  private final Address advertised;
  private final Future<?> sweeps;
  private volatile List<String> members;

  private Cell(Engine engine, Network network, String self, CellSettings settings) {
    Protocol protocol = PeerCodec.protocol(settings.name());
    String host = reachableHost(network, settings);
    this.self = self;
    this.members = List.of(self);
    // Handlers take this lock before they use anything that is set below.
    synchronized (this) {
      pool = engine.joinCell(self, this::send);
      try {
        listener = network.listen(settings.listen(), protocol, self, new Accepted());
      } catch (RuntimeException e) {
        pool.leave();
        throw e;
      }
      advertised =
          settings.advertise() != null
              ? settings.advertise()
              : new Address(host, listener.address().port());

      membership =
          new Membership(
              self,
              settings.seeds(),
              Clock.SYSTEM,
              (addresses, handler) -> network.dial(addresses, protocol, self, handler),
              new Dialled());
    }
    sweeps = network.loops().scheduleWithFixedDelay(membership::forgetDeparted, 1, 1, MINUTES);
  }

  /** Starts to pool an engine. It waits for no peer. */
  public static Cell join(Engine engine, Network network, String self, CellSettings settings) {
    return new Cell(engine, network, self, settings);
  }

  private static String reachableHost(Network network, CellSettings settings) {
    boolean everywhere =
        network.security().checkBind(settings.listen()).getAddress().isAnyLocalAddress();
    return everywhere && settings.advertise() == null
        ? OwnAddress.find().getHostAddress()
        : settings.listen().host();
  }

  /** Returns where peers are told to dial this server. */
  public Address advertised() {
    return advertised;
  }

  /** Returns this server's name and those of the peers that it has a link to, in order. */
  public List<String> members() {
    return members;
  }

  /** Returns the bytes of all the messages sent to peers so far. */
  public long sentBytes() {
    return sentBytes.sum();
  }

  /** Says where a peer can be dialled. */
  public void discover(String name, Address address) {
    membership.discover(name, address);
  }

  private void send(String peer, PeerMessage message) {
    boolean answers = message instanceof Reply || message instanceof Pong;
    Link link = (answers ? accepted : dialled).get(peer);
    if (link == null) {
      return;
    }
    if (message instanceof Reply reply && link.backlogBytes() > MAX_BACKLOG_BYTES) {
      send(link, new Reply(reply.id(), reply.results().stream().map(Cell::declineLarge).toList()));
    } else {
      send(link, message);
    }
  }

  private static Result declineLarge(Result result) {
    return result instanceof Found found && found.value().bytes().length > LARGE_BYTES
        ? new Declined(found.index())
        : result;
  }

  private void send(Link link, PeerMessage message) {
    long bytes = PeerCodec.expectedBytes(message);
    if (bytes > PeerCodec.MAX_FRAME_BYTES
        && message instanceof Reply reply
        && reply.results().size() > 1) {
      for (Result result : reply.results()) {
        send(link, new Reply(reply.id(), List.of(result)));
      }
      return;
    }
    link.send(
        (int) bytes,
        out -> {
          PeerCodec.write(out, message);
          sentBytes.add(out.readableBytes());
        });
  }

  private synchronized void updateMembers() {
    Set<String> names = new TreeSet<>(List.of(self));
    dialled.names().stream().takeWhile(name -> names.size() < Pool.MAX_MEMBERS).forEach(names::add);
    if (!members.equals(List.copyOf(names))) {
      members = List.copyOf(names);
      pool.setMembers(members);
    }
  }

  /** Leaves the cell. From then on every key is at home here. */
  @Override
  public void close() {
    pool.leave();
    sweeps.cancel(false);
    membership.close();
    listener.close();
  }

  private final class Dialled implements LinkHandler {
    @Override
    public void opened(Link link) {
      synchronized (Cell.this) {
        link.send(64, out -> PeerCodec.writeHello(out, advertised));
        dialled.add(link);
        updateMembers();
      }
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      pool.receive(link.remoteName(), PeerCodec.read(frame));
    }

    @Override
    public void closed(Link link) {
      dialled.remove(link);
      // First, since the pool ignores news of a server that is no longer a member.
      pool.unreachable(link.remoteName());
      updateMembers();
    }
  }

  private final class Accepted implements LinkHandler {
    @Override
    public void opened(Link link) {
      synchronized (Cell.this) {
        accepted.add(link);
      }
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      Address address = PeerCodec.readHello(frame);
      if (address != null) {
        membership.discover(link.remoteName(), address);
      } else {
        pool.receive(link.remoteName(), PeerCodec.read(frame));
      }
    }

    @Override
    public void closed(Link link) {
      accepted.remove(link);
    }
  }
}
