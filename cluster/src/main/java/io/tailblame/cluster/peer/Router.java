package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Ticker;
import io.tailblame.cluster.link.Transport;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets the pool's messages to their peers in as few writes as it can. Any thread may call it, and
 * its lock is taken after the pool's.
 *
 * <p>A write, and the wake-up at the other end, cost far more than the message in it. So messages
 * wait for the end of the event loop's turn. Under load they go through a <em>hub</em>: a member
 * that collects them from the whole cell, and writes to each server at once all that it has for it.
 * A reply goes back the way its request came. Large messages, which would only use up the hub's
 * bandwidth, always go direct. So do fetched values: they are few, and their page is waiting
 * longest. One link can fail alone, so the value of a slow fetch goes both ways, and a peer that
 * does not answer through the hub is asked direct for a while.
 *
 * <p>Drops and verdicts take a {@link Lane}, so that they never wait behind values.
 *
 * <p>A busy server works in {@linkplain Ticker ticks}, so that a write to it wakes nobody.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers are never cancelled.
final class Router implements PeerNetwork {
  static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int MAX_RELAYED_BYTES = 16 << 10;

  private static final long DIRECT_FOR_NANOS = SECONDS.toNanos(5);

  /** A loop that works for this part of its ticks has no time to spare. */
  private static final double FULL = 0.92;

  private final Ticker ticker;
  private final TickChoice ticks;
  private final Clock clock;
  private final Neighbour self;
  private final HubChoice hubs;
  private final Map<String, Neighbour> byName = new HashMap<>();
  private final LongObjectHashMap<Neighbour> byId = new LongObjectHashMap<>();
  private final List<PeerLink> unflushed = new ArrayList<>();
  private final Backlogs backlogs = new Backlogs();
  private final LongAdder receivedBytes = new LongAdder();
  private final Runnable flush = this::flush;
  private @Nullable Function<Link, Transport.Endpoint> laneDialling;
  private Seat seat;
  private boolean reviewing;
  private boolean full;
  private long requests;
  private long forwards;
  private long sentBytes;
  private long zoneBytes;

  /** Takes the ticker of the loop that all its links are on. */
  Router(Seat seat, Ticker ticker, TickChoice ticks, Clock clock) {
    this.ticker = ticker;
    this.ticks = ticks;
    this.clock = clock;
    this.seat = seat;
    this.self = new Neighbour(seat.server());
    this.hubs = new HubChoice(self, new SplittableRandom());
  }

  synchronized PeerLink opened(Link link, boolean dialled) {
    Neighbour peer = byName.computeIfAbsent(link.remoteName(), Neighbour::new);
    byId.put(peer.id, peer);
    link.countReadsIn(receivedBytes);
    PeerLink opened = new PeerLink(link, peer);
    (dialled ? peer.dialled : peer.accepted).add(opened);
    return opened;
  }

  /** Takes a link that is a {@link Lane}, or returns null if its server has no other link. */
  synchronized @Nullable PeerLink openedLane(Link link, boolean dialled) {
    Neighbour peer = byName.get(link.remoteName());
    if (peer == null) {
      return null;
    }
    PeerLink opened = new PeerLink(link, peer);
    peer.lane.opened(opened, dialled == (self.id < peer.id));
    if (dialled) {
      // Any thread may send on it once the lock is free, and this must be its first record.
      soon(opened, Records.LANE, 0, 0);
    }
    return opened;
  }

  synchronized void closedLane(PeerLink link) {
    link.peer.lane.closed(link);
  }

  /** Has lanes dialled through this, on a link's own machine. It must not call back. */
  synchronized void dialLanesWith(Function<Link, Transport.Endpoint> dialling) {
    laneDialling = dialling;
  }

  /** Counts bytes that a link has carried either way, and returns how many it has in all. */
  synchronized long carried(PeerLink link, int bytes) {
    link.peer.lane.carried(bytes, link.peer.newestDialled(), laneDialling);
    link.carriedBytes += bytes;
    return link.carriedBytes;
  }

  /** Closes every lane. */
  synchronized void close() {
    laneDialling = null;
    byName.values().forEach(peer -> peer.lane.close());
  }

  /** Returns whether another link to the same server is still open. */
  synchronized boolean closed(PeerLink link) {
    Neighbour peer = link.peer;
    peer.dialled.remove(link);
    peer.accepted.remove(link);
    peer.askedOn = peer.askedOn == link ? null : peer.askedOn;
    if (peer.dialled.isEmpty() && peer.accepted.isEmpty() && byName.remove(peer.name, peer)) {
      byId.remove(peer.id);
      peer.lane.close();
    }
    peer.lane.closed(link);
    if (link.hasRelayed) {
      for (Neighbour other : byName.values()) {
        other.replyVia = other.replyVia == link ? null : other.replyVia;
        other.lastVia = other.lastVia == link ? null : other.lastVia;
      }
    }
    hubs.setPeers(peersForHubs(), clock.nanos());
    return byName.containsKey(peer.name);
  }

  /** Notes the name of the cell that the server at a link's other end is in. */
  synchronized void identify(PeerLink link, String cell) {
    link.peer.cell = cell;
    locate(link.peer);
    hubs.setPeers(peersForHubs(), clock.nanos());
  }

  /** Moves this server to another cell, as when its zone is cut in two. */
  synchronized void moveTo(Seat next) {
    seat = next;
    byName.values().forEach(this::locate);
    hubs.setPeers(peersForHubs(), clock.nanos());
  }

  private void locate(Neighbour peer) {
    String cell = peer.cell;
    peer.inCell = cell == null || seat.sharesCellWith(peer.name, cell);
    peer.inZone = cell == null || seat.sharesZoneWith(cell);
  }

  /** Returns the name of the cell of each server with which it has a link. */
  synchronized Map<String, String> peers() {
    Map<String, String> cells = new TreeMap<>();
    for (Neighbour peer : byName.values()) {
      if (peer.cell != null) {
        cells.put(peer.name, peer.cell);
      }
    }
    return cells;
  }

  synchronized boolean isPeer(String name) {
    return byName.containsKey(name);
  }

  /** One server of another cell is enough to rule hubs out, and a large fleet has many. */
  private List<Neighbour> peersForHubs() {
    for (Neighbour peer : byName.values()) {
      if (!peer.inCell) {
        return List.of(peer);
      }
    }
    return byName.values().stream().filter(peer -> !peer.dialled.isEmpty()).toList();
  }

  synchronized long zoneBytes() {
    return zoneBytes;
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
    if (peer == null) {
      return;
    }
    zoneBytes += peer.inZone ? 0 : frame.length();
    if (Lane.carries(frame.kind())) {
      sendAheadOfValues(peer, frame);
      return;
    }
    write(frame, route(peer, frame));
    PeerLink via = peer.lastVia;
    if (frame.isLastChance()
        && frame.length() <= MAX_RELAYED_BYTES
        && via != null
        && via.peer != peer) {
      write(frame, soon(via, Records.TO, peer.id, frame.length()));
    }
  }

  /** These go direct, so that a hub's crash does not hold them up. */
  private void sendAheadOfValues(Neighbour peer, Frame frame) {
    boolean answer = frame.kind().isAnswer();
    long nowNanos = clock.nanos();
    PeerLink link = answer ? peer.lane.askedOn : peer.lane.forRequest(nowNanos);
    if (link != null) {
      write(frame, soon(link, Records.DIRECT, 0, frame.length()));
    }
    PeerLink ordinary =
        link == null || (!answer && peer.lane.isInDoubt(nowNanos))
            ? peer.forRequestsOf(self)
            : null;
    if (ordinary != null) {
      write(frame, soon(ordinary, Records.DIRECT, 0, frame.length()));
    }
  }

  @Override
  public boolean isOwnThread() {
    return ticker.loop().inEventLoop();
  }

  @Override
  public void onOwnThread(Runnable task) {
    ticker.loop().execute(task);
  }

  @Override
  public void afterSending(Runnable task) {
    ticker.atEndOfTurn(task);
  }

  private void write(Frame frame, @Nullable ByteBuf out) {
    if (out != null) {
      out.writeBytes(frame.array(), 0, frame.length());
      sentBytes += frame.length();
    }
  }

  /** Starts a message's record on the right link, or returns null if there is none. */
  private @Nullable ByteBuf route(Neighbour peer, Frame frame) {
    boolean answer = frame.kind().isAnswer();
    int length = frame.length();
    boolean relayed = mayBeRelayed(frame);
    PeerLink via = peer.replyVia;
    if (!answer) {
      keepReviewing();
      requests++;
      Neighbour hub = hubFor(peer);
      if (hub == self && relayed) {
        return forward(self, peer, length);
      }
      via = hub == null ? null : hub.newestDialled();
    }
    if (via != null && relayed) {
      // A hub sends its own answers as it does those that it passes on.
      return via.peer == peer && via == peer.newestAccepted()
          ? forward(self, peer, length)
          : soon(via, Records.TO, peer.id, length);
    }
    PeerLink direct = answer ? peer.forAnswers() : linkForRequest(peer, frame.kind());
    return direct == null ? null : soon(direct, Records.DIRECT, 0, length);
  }

  private @Nullable PeerLink linkForRequest(Neighbour peer, MessageKind kind) {
    return kind == MessageKind.PING
        ? peer.forPingOf(self, clock.nanos())
        : peer.forRequestsOf(self);
  }

  private @Nullable Neighbour hubFor(Neighbour peer) {
    Neighbour hub = hubs.hub();
    return hub != null && peer.inCell && peer.relayFailedNanos < clock.nanos() - DIRECT_FOR_NANOS
        ? hub
        : null;
  }

  /**
   * Answers can be lost on a direct link while the hub still reaches the peer. So a repeat goes
   * direct, to show that, and so does a ping, or the peer would at once seem well again.
   */
  private static boolean mayBeRelayed(Frame frame) {
    return frame.length() <= MAX_RELAYED_BYTES
        && frame.kind() != MessageKind.FETCHED
        && frame.kind() != MessageKind.PING
        && !frame.isRepeat();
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
      ByteBuf out =
          to == null || !hasRoomFor(to.name, false) ? null : forward(link.peer, to, length);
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
    MessageKind message = MessageKind.of(in.getByte(in.readerIndex()));
    if (Lane.carries(message)) {
      from.lane.askedOn = kind == Records.DIRECT && !message.isAnswer() ? link : from.lane.askedOn;
    } else if (message.isAnswer()) {
      hubs.answered(length);
      ticks.answered(length);
    } else if (kind != Records.TO && kind != Records.FROM) {
      from.askedOn = link;
      from.replyVia = null;
    } else {
      from.replyVia = link;
      from.lastVia = link;
      link.hasRelayed = true;
    }
    return from.name;
  }

  /** Starts a record that this server passes on, as a hub. */
  private @Nullable ByteBuf forward(Neighbour from, Neighbour to, int length) {
    PeerLink link = to.newestAccepted();
    forwards++;
    keepReviewing();
    return link == null ? null : soon(link, Records.FROM, from.id, length);
  }

  /** Starts a record that leaves at the end of the loop's turn. */
  private ByteBuf soon(PeerLink link, byte kind, long number, int length) {
    if (unflushed.isEmpty()) {
      ticker.atEndOfTurn(flush);
    }
    carried(link, length);
    backlogs.add(link, length);
    if (!link.unflushed) {
      link.unflushed = true;
      unflushed.add(link);
    }
    return link.append(kind, number, length, ticker.loop().inEventLoop());
  }

  private synchronized void flush() {
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).unflushed = false;
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }

  /** Sends a record of the link's own, with these bytes. */
  synchronized void send(PeerLink link, byte kind, long number, ByteBuf bytes) {
    soon(link, kind, number, bytes.readableBytes()).writeBytes(bytes);
  }

  synchronized void probed(PeerLink link, long number) {
    soon(link, full ? Records.FULL_ECHO : Records.ECHO, number, 0);
  }

  synchronized void echoed(PeerLink link, long number, boolean peerIsFull) {
    hubs.echoed(link.peer, number, peerIsFull, clock.nanos());
  }

  @Override
  public long receivedBytes() {
    return receivedBytes.sum();
  }

  @Override
  public synchronized long departedBytes() {
    return sentBytes() - backlogBytes();
  }

  @Override
  public boolean hasRoomFor(String name, boolean background) {
    return backlogs.areSmall() || PeerNetwork.super.hasRoomFor(name, background);
  }

  @Override
  public synchronized long backlogBytes() {
    return backlogs.totalBytes(clock.nanos());
  }

  @Override
  public synchronized long backlogBytes(String name) {
    Neighbour peer = byName.get(name);
    return peer == null ? 0 : backlogOf(peer.newestDialled()) + backlogOf(peer.newestAccepted());
  }

  @Override
  public synchronized long dropBacklogBytes(String name) {
    Neighbour peer = byName.get(name);
    PeerLink lane = peer == null ? null : peer.lane.link();
    return lane == null ? backlogBytes(name) : backlogOf(lane);
  }

  private static long backlogOf(@Nullable PeerLink link) {
    return link == null ? 0 : link.backlogBytes();
  }

  @Override
  public synchronized boolean rerouted(
      String name, long agoNanos, boolean overdue, boolean acknowledged) {
    long nowNanos = clock.nanos();
    long sentNanos = nowNanos - agoNanos;
    Neighbour peer = byName.get(name);
    boolean toDoubt = !acknowledged && !hubs.rerouted(sentNanos, false, nowNanos);
    if (peer != null && toDoubt && overdue && hubFor(peer) != null) {
      peer.relayFailedNanos = nowNanos;
    } else if (peer != null && overdue) {
      peer.tryOtherLink(self, nowNanos);
    }
    return hubs.rerouted(sentNanos, overdue, nowNanos)
        || (peer != null && toDoubt && sentNanos < peer.relayFailedNanos);
  }

  private void keepReviewing() {
    if (!reviewing) {
      reviewing = true;
      ticker.loop().schedule(this::review, HubChoice.REVIEW_NANOS, NANOSECONDS);
    }
  }

  private synchronized void review() {
    reviewing = false;
    backlogs.count(clock.nanos());
    Tasks.runLogged(this::chooseHubAndTicks);
    if (requests + forwards > 0) {
      keepReviewing();
    }
    requests = 0;
    forwards = 0;
  }

  /** Decides from the traffic since the last review. */
  private void chooseHubAndTicks() {
    long nowNanos = clock.nanos();
    double worked = ticker.takeWorkedNanos() / (double) HubChoice.REVIEW_NANOS;
    full = worked >= FULL;
    hubs.review(requests, candidate -> probe(candidate, nowNanos), nowNanos);
    long tickNanos = ticks.review(requests, forwards, worked, hubs.hasCandidates());
    if (tickNanos > 0) {
      ticker.tickEvery(tickNanos);
    }
  }

  private void probe(Neighbour candidate, long nowNanos) {
    PeerLink link = candidate.newestDialled();
    if (link != null) {
      soon(link, Records.PROBE, nowNanos, 0);
    }
  }
}
