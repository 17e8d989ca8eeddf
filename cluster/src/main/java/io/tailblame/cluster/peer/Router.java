package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import io.tailblame.cluster.link.Link;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Gets the pool's messages to their peers in as few writes as it can. Any thread may call it, and
 * its lock is taken after the pool's.
 *
 * <p>A write, and the wake-up at the other end, cost far more than the message in it. So messages
 * wait for the end of the event loop's turn, and under load they go through a <em>hub</em>: a
 * member that collects them from the whole cell and, once a tick, writes to each server everything
 * that it has for it. A reply goes back the way its request came. Large messages, which would only
 * use up the hub's bandwidth, always go direct.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers are never cancelled.
final class Router implements PeerNetwork {
  /** The longest that a hub holds a message. */
  static final long BATCH_NANOS = MICROSECONDS.toNanos(2500);

  static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_RELAYED_BYTES = 16 << 10;

  /** A hub that writes to this many servers in one tick expects as many in the next. */
  private static final int BUSY_LINKS = 6;

  private final EventLoop loop;
  private final Clock clock;
  private final Neighbour self;
  private final HubChoice hubs;
  private final Map<String, Neighbour> byName = new HashMap<>();
  private final LongObjectHashMap<Neighbour> byId = new LongObjectHashMap<>();
  private final List<PeerLink> urgent = new ArrayList<>();
  private final List<PeerLink> held = new ArrayList<>();
  private final Runnable flushUrgent = this::flushUrgent;
  private final Runnable flushHeld = this::flushHeld;
  private final Runnable endBatch;
  private final Runnable rest = this::rest;

  private boolean batching;
  private long batchedNanos;
  private boolean ticking;
  private long sentBytes;

  /** Takes the loop that all its links are on. */
  Router(String name, EventLoop loop, Clock clock) {
    this.loop = loop;
    this.clock = clock;
    // Queued, so that it follows what the turn has still to do.
    this.endBatch = () -> loop.execute(flushHeld);
    this.self = new Neighbour(name);
    this.hubs = new HubChoice(self, new SplittableRandom());
  }

  synchronized PeerLink opened(Link link, boolean dialled) {
    Neighbour peer = byName.computeIfAbsent(link.remoteName(), Neighbour::new);
    byId.put(peer.id, peer);
    PeerLink opened = new PeerLink(link, peer);
    (dialled ? peer.dialled : peer.accepted).add(opened);
    hubs.setPeers(dialledPeers(), clock.nanos());
    return opened;
  }

  synchronized void closed(PeerLink link) {
    Neighbour peer = link.peer;
    peer.dialled.remove(link);
    peer.accepted.remove(link);
    if (peer.dialled.isEmpty() && peer.accepted.isEmpty()) {
      byName.remove(peer.name);
      byId.remove(peer.id);
    }
    for (Neighbour other : byName.values()) {
      other.replyVia = other.replyVia == link ? null : other.replyVia;
    }
    hubs.setPeers(dialledPeers(), clock.nanos());
  }

  synchronized List<Neighbour> dialledPeers() {
    return byName.values().stream().filter(peer -> !peer.dialled.isEmpty()).toList();
  }

  synchronized long sentBytes() {
    return sentBytes;
  }

  synchronized @Nullable String hubName() {
    Neighbour hub = hubs.hub();
    return hub == null ? null : hub.name;
  }

  @Override
  public synchronized void send(String name, Frame frame) {
    Neighbour peer = byName.get(name);
    ByteBuf out = peer == null ? null : route(peer, frame);
    if (out != null) {
      out.writeBytes(frame.array(), 0, frame.length());
      sentBytes += frame.length();
    }
  }

  /** Starts a message's record on the right link, or returns null if there is none. */
  private @Nullable ByteBuf route(Neighbour peer, Frame frame) {
    boolean answer = frame.kind().isAnswer();
    int length = frame.length();
    // A large answer may have been lost on the direct link, which only a repeat on it can show.
    boolean relayed = length <= MAX_RELAYED_BYTES && !frame.isRepeat();
    PeerLink via = peer.replyVia;
    if (!answer) {
      keepTicking();
      Neighbour hub = hubs.forRequest();
      if (hub == self && relayed) {
        return forward(self, peer, length);
      }
      via = hub == null ? null : hub.forRequests();
    }
    if (via != null && relayed) {
      // What the hub itself has for its users waits for its tick too.
      return via.peer == peer && via == peer.forAnswers()
          ? forward(self, peer, length)
          : soon(via, Records.TO, peer.id, length);
    }
    PeerLink direct = answer ? peer.forAnswers() : peer.forRequests();
    return direct == null ? null : soon(direct, Records.DIRECT, 0, length);
  }

  /**
   * Takes a record that carries a message, and passes it on if it is for another server.
   *
   * @return its sender if it is for this one, or else null
   */
  synchronized @Nullable String received(
      PeerLink link, byte kind, long id, ByteBuf in, int length) {
    if (kind == Records.TO && id != self.id) {
      Neighbour to = byId.get(id);
      ByteBuf out = to == null ? null : forward(link.peer, to, length);
      if (out != null) {
        out.writeBytes(in, in.readerIndex(), length);
        sentBytes += length;
      }
      return null;
    }
    Neighbour from = kind == Records.FROM ? byId.get(id) : link.peer;
    if (from == null) {
      return null;
    }
    if (MessageKind.of(in.getByte(in.readerIndex())).isAnswer()) {
      hubs.answered(length);
    } else {
      from.replyVia = kind == Records.DIRECT ? null : link;
    }
    return from.name;
  }

  /** Starts a record that this server, as a hub, holds until its next tick. */
  private @Nullable ByteBuf forward(Neighbour from, Neighbour to, int length) {
    PeerLink link = to.forAnswers();
    if (link == null) {
      return null;
    }
    if (!batching) {
      batching = true;
      loop.schedule(endBatch, BATCH_NANOS, NANOSECONDS);
    }
    if (!link.held) {
      link.held = true;
      held.add(link);
    }
    return link.append(Records.FROM, from.id, length);
  }

  /** Starts a record that leaves at the end of the loop's turn. */
  private ByteBuf soon(PeerLink link, byte kind, long number, int length) {
    if (urgent.isEmpty()) {
      loop.execute(flushUrgent);
    }
    if (!link.urgent) {
      link.urgent = true;
      urgent.add(link);
    }
    return link.append(kind, number, length);
  }

  private synchronized void flushUrgent() {
    for (int i = 0; i < urgent.size(); i++) {
      urgent.get(i).urgent = false;
      urgent.get(i).flush();
    }
    urgent.clear();
  }

  private synchronized void flushHeld() {
    for (int i = 0; i < held.size(); i++) {
      held.get(i).held = false;
      held.get(i).flush();
    }
    batching = held.size() >= BUSY_LINKS;
    held.clear();
    if (batching) {
      loop.execute(rest);
    }
  }

  /**
   * A busy hub sleeps until its next tick, and then reads all that has come. Being woken by each
   * message would cost it, and each sender, more than the message does. It delays little else,
   * since what the loop reads would mostly have had to wait for that tick too.
   */
  private void rest() {
    LockSupport.parkNanos(batchedNanos + BATCH_NANOS - clock.nanos());
    batchedNanos = clock.nanos();
    loop.schedule(endBatch, 0, NANOSECONDS);
  }

  /** Sends a record of the link's own, with these bytes. */
  synchronized void send(PeerLink link, byte kind, long number, ByteBuf bytes) {
    soon(link, kind, number, bytes.readableBytes()).writeBytes(bytes);
  }

  synchronized void probed(PeerLink link, long number) {
    soon(link, Records.ECHO, number, 0);
  }

  synchronized void echoed(PeerLink link, long number) {
    hubs.echoed(link.peer, number, clock.nanos());
  }

  @Override
  public synchronized long backlogBytes(String name) {
    Neighbour peer = byName.get(name);
    PeerLink link = peer == null ? null : peer.forAnswers();
    return link == null ? 0 : link.link.backlogBytes();
  }

  @Override
  public synchronized boolean rerouted(long agoNanos, boolean overdue) {
    long nowNanos = clock.nanos();
    return hubs.rerouted(nowNanos - agoNanos, overdue, nowNanos);
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      loop.schedule(this::tick, HubChoice.TICK_NANOS, NANOSECONDS);
    }
  }

  private synchronized void tick() {
    long nowNanos = clock.nanos();
    ticking = false;
    if (hubs.tick(candidate -> probe(candidate, nowNanos), nowNanos)) {
      keepTicking();
    }
  }

  private void probe(Neighbour candidate, long nowNanos) {
    PeerLink link = candidate.forRequests();
    if (link != null) {
      soon(link, Records.PROBE, nowNanos, 0);
    }
  }
}
