package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.engine.PeerMessage.Ask;
import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.engine.PeerMessage.Ping;
import io.tailblame.engine.PeerMessage.Reply;
import io.tailblame.engine.PeerMessage.Result;
import io.tailblame.engine.PeerMessage.Wanted;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.stats.Counter;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The asking half of the pool: it sends misses to their homes, and decides when to stop waiting.
 *
 * <p>A home replies at once, with its hits and in silence about the keys that it is fetching. That
 * tells a silent peer from one that waits on a slow backend. The first is bypassed within a few
 * milliseconds, and is home to nothing until it answers a ping promptly. The second is waited for,
 * and pinged meanwhile, since bypassing it would double the load on a backend that is in trouble.
 * An ask that is given up during that wait is remembered, as its fetch has a head start on any
 * other.
 *
 * <p>Any thread may call any method. Its lock is taken before a flight table's, never after.
 */
final class Asker {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(4);

  /** How many times its patience a peer gets when it has just shown that it is at work. */
  private static final int BUSY_PEER_FACTOR = 3;

  private final Engine engine;
  private final Scheduler scheduler;
  private final String self;
  private final PeerNetwork network;
  private final RoundTrips roundTrips = new RoundTrips();
  private final Map<Long, OpenAsk> open = new LinkedHashMap<>();
  private final Map<Long, OpenAsk> givenUp = new HashMap<>();
  private Map<String, Peer> peers = Map.of();
  private long nextId;
  private boolean watching;
  private long watchDueNanos;
  private long stalledNanos;
  private volatile Homes homes;

  Asker(Engine engine, String self, PeerNetwork network, long firstId) {
    this.engine = engine;
    this.scheduler = engine.scheduler();
    this.self = self;
    this.network = network;
    this.nextId = firstId;
    this.homes = Homes.of(self, List.of());
  }

  Homes homes() {
    return homes;
  }

  long queueingNanos() {
    return roundTrips.queueingNanos();
  }

  /** Replaces the peers. Asks that are open to one that has left end in the usual ways. */
  synchronized void setPeers(Collection<String> names) {
    Map<String, Peer> next = new TreeMap<>();
    for (String name : names) {
      Peer known = peers.get(name);
      next.put(name, known == null ? new Peer(name, this) : known);
    }
    if (!next.equals(peers)) {
      peers = new LinkedHashMap<>(next);
      homes = Homes.of(self, List.copyOf(next.values()));
      pingBypassed();
    }
  }

  synchronized void tick() {
    long nowNanos = scheduler.nanos();
    givenUp.values().removeIf(ask -> nowNanos - ask.sentNanos > Lease.NANOS);
    pingBypassed();
  }

  /** Gives each bypassed peer a chance to come back. */
  private void pingBypassed() {
    for (Peer peer : peers.values()) {
      if (!peer.prompt) {
        ping(peer, scheduler.nanos());
      }
    }
  }

  void ask(Peer peer, List<Flight> flights) {
    List<Wanted> wanted = new ArrayList<>(flights.size());
    for (Flight flight : flights) {
      wanted.add(new Wanted(flight.backend.name(), flight.backend.dataset, flight.key));
    }
    long id;
    OpenAsk ask;
    synchronized (this) {
      id = nextId++;
      long nowNanos = scheduler.nanos();
      ask = new OpenAsk(peer, flights, nowNanos);
      open.put(id, ask);
      if (!watching) {
        scheduleWatch(nowNanos);
      }
    }
    // A repeat must accept the fetch that the first ask began.
    network.send(peer.name, new Ask(id, engine.maxAgeNanos() + ask.waitedNanos, wanted));
  }

  void onReply(String from, Reply reply) {
    List<Result> results = reply.results();
    @Nullable Flight[] flights = new Flight[results.size()];
    long nowNanos = scheduler.nanos();
    OpenAsk ask;
    boolean awaited;
    boolean first;
    boolean onPeer;
    synchronized (this) {
      awaited = open.containsKey(reply.id());
      Map<Long, OpenAsk> asks = awaited ? open : givenUp;
      ask = asks.get(reply.id());
      if (ask == null || !ask.peer.name.equals(from)) {
        return;
      }
      if (awaited) {
        ask.peer.heardNanos = nowNanos;
        ask.peer.pingedNanos = Peer.NO_PING;
      }
      first = !ask.acknowledged();
      if (first) {
        ask.acknowledge(nowNanos);
        roundTrips.addAsk(nowNanos - ask.sentNanos);
      }
      onPeer = ask.mostlyOnPeer(nowNanos);
      for (int i = 0; i < flights.length; i++) {
        flights[i] = ask.take(results.get(i).index());
      }
      if (ask.answered()) {
        asks.remove(reply.id());
      }
    }
    Dispatch dispatch = new Dispatch();
    for (int i = 0; i < flights.length; i++) {
      Flight flight = flights[i];
      if (flight == null) {
        continue;
      }
      if (results.get(i) instanceof Found found) {
        Evidenced answer = ask.arrival(found, nowNanos);
        if (awaited) {
          accept(flight, answer, first, onPeer, dispatch);
        } else {
          // It serves those who still wait. The value is stored by whatever took the ask's place.
          flight.backend.flights.offer(flight, answer, dispatch);
        }
      } else if (awaited) {
        flight.backend.flights.bypassPeer(flight, onPeer ? nowNanos - ask.sentNanos : 0, dispatch);
      }
    }
    dispatch.run();
  }

  private static void accept(
      Flight flight, Evidenced answer, boolean hit, boolean onPeer, Dispatch dispatch) {
    Backend backend = flight.backend;
    backend.hop.asked(hit);
    if (onPeer) {
      backend.recorder.count(Counter.PEER_HITS);
    }
    Evidenced admitted = backend.admit(flight.key, answer, Lease.FOREVER);
    backend.flights.peerAnswered(flight, admitted, onPeer, dispatch);
  }

  /** Takes the answer to a ping, whose token is when it was sent. Only the latest ping counts. */
  synchronized void onPong(String from, long pingedNanos) {
    Peer peer = peers.get(from);
    if (peer == null || pingedNanos != peer.pingedNanos) {
      return;
    }
    long nowNanos = scheduler.nanos();
    peer.heardNanos = nowNanos;
    peer.pingedNanos = Peer.NO_PING;
    if (peer.prompt || pingedNanos == Peer.NO_PING) {
      return;
    }
    boolean prompt = nowNanos - pingedNanos <= roundTrips.patienceNanos();
    roundTrips.addPing(nowNanos - pingedNanos);
    if (prompt) {
      setPrompt(peer, true);
    } else {
      ping(peer, nowNanos);
    }
  }

  void onUnreachable(String name) {
    Dispatch dispatch = new Dispatch();
    synchronized (this) {
      Peer peer = peers.get(name);
      if (peer != null && peer.prompt) {
        setPrompt(peer, false);
        reviewAsks(scheduler.nanos(), dispatch);
      }
    }
    dispatch.run();
  }

  private void scheduleWatch(long nowNanos) {
    watching = true;
    // No ask can be overdue before the oldest has used up the peer's patience.
    long dueNanos = open.values().iterator().next().sentNanos + roundTrips.patienceNanos() + 1;
    watchDueNanos = Math.max(dueNanos, nowNanos + WATCH_NANOS);
    scheduler.schedule(watchDueNanos - nowNanos, this::watch);
  }

  private void watch() {
    Dispatch dispatch = new Dispatch();
    synchronized (this) {
      long nowNanos = scheduler.nanos();
      if (nowNanos - watchDueNanos > WATCH_NANOS) {
        // This process was held up, so the replies that it has not read prove nothing.
        stalledNanos = nowNanos;
      }
      for (OpenAsk ask : open.values()) {
        if (ask.peer.prompt && seemsSilent(ask, nowNanos)) {
          setPrompt(ask.peer, false);
          ping(ask.peer, nowNanos);
        }
      }
      reviewAsks(nowNanos, dispatch);
      watching = false;
      if (!open.isEmpty()) {
        scheduleWatch(nowNanos);
      }
    }
    dispatch.run();
  }

  /** Judges a peer by one of its asks, and pings it if there is nothing to judge by. */
  private boolean seemsSilent(OpenAsk ask, long nowNanos) {
    Peer peer = ask.peer;
    long patienceNanos = roundTrips.patienceNanos();
    if (!ask.acknowledged()) {
      long waitedNanos = nowNanos - Math.max(ask.sentNanos, stalledNanos);
      return waitedNanos > patienceNanos * BUSY_PEER_FACTOR
          || Math.min(waitedNanos, nowNanos - peer.heardNanos) > patienceNanos;
    }
    if (peer.pingedNanos != Peer.NO_PING) {
      return nowNanos - Math.max(peer.pingedNanos, stalledNanos) > patienceNanos;
    }
    if (nowNanos - peer.heardNanos > patienceNanos * BUSY_PEER_FACTOR) {
      ping(peer, nowNanos);
    }
    return false;
  }

  /** Closes the asks to peers that are not prompt, and those that are due to be repeated. */
  private void reviewAsks(long nowNanos, Dispatch dispatch) {
    for (Iterator<Map.Entry<Long, OpenAsk>> asks = open.entrySet().iterator(); asks.hasNext(); ) {
      Map.Entry<Long, OpenAsk> entry = asks.next();
      OpenAsk ask = entry.getValue();
      if (ask.peer.prompt && nowNanos < ask.dueNanos(roundTrips.patienceNanos())) {
        continue;
      }
      if (ask.acknowledged()) {
        givenUp.put(entry.getKey(), ask);
      }
      asks.remove();
      for (Flight flight : ask.unanswered()) {
        if (ask.peer.prompt && ask.acknowledged()) {
          flight.backend.flights.askPeerAgain(flight, nowNanos - ask.sentNanos, dispatch);
        } else {
          flight.backend.flights.bypassPeer(flight, nowNanos - ask.sentNanos, dispatch);
        }
      }
    }
  }

  private void setPrompt(Peer peer, boolean prompt) {
    peer.prompt = prompt;
    homes = homes.afterChangeOf(peer);
  }

  private void ping(Peer peer, long nowNanos) {
    peer.pingedNanos = nowNanos;
    network.send(peer.name, new Ping(nowNanos));
  }
}
