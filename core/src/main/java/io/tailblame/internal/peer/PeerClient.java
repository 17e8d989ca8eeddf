package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Value;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Fetcher;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.stats.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The asking half of the pool: it sends misses to their homes, and decides when to stop waiting.
 * Guarded by the pool's lock.
 *
 * <p>A home replies at once, with its hits and in silence about the keys that it is fetching. That
 * tells a silent peer from one that waits on a slow backend. The first loses its keys to their next
 * homes within a few milliseconds, until it answers a ping promptly. The second is waited for, and
 * pinged meanwhile, since bypassing it would double the load on a backend that is in trouble. An
 * ask that is given up may still be answered first, as its fetch has a head start on any other.
 *
 * <p>A key that its home declines goes to its next home, so that a cell still fetches it about
 * once. A home whose fetches keep ending too late, while this server's do not, has a slow route to
 * the backend: what it lacks is fetched here as well. If only some of them do, so is a key that it
 * takes far longer over than this server would.
 */
final class PeerClient {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(4);

  /** How many times its patience a peer gets when it has just shown that it is at work. */
  private static final int BUSY_PEER_FACTOR = 3;

  /** The most peers that are tried for a second fetch of one key. */
  private static final int MAX_SECOND_ASKS = 4;

  private final Members members;
  private final PeerNetwork network;
  private final Frame frame;
  private final LongConsumer watchIn;
  private final Function<Search, @Nullable PeerClient> beyond;
  private final AskTable asks;
  private final List<Ask> forming = new ArrayList<>();
  private final List<Ask> awaited = new ArrayList<>();
  private boolean watching;
  private long watchDueNanos;
  private long stalledNanos;

  /** When the latest ask that any peer has acknowledged was sent. */
  private long overtakenNanos;

  /**
   * Starts with no asks.
   *
   * @param watchIn calls {@link #watch} after a delay
   * @param beyond gives the client that goes on with a search which is at home here, if any does
   */
  PeerClient(
      Members members,
      PeerNetwork network,
      Frame frame,
      LongConsumer watchIn,
      Function<Search, @Nullable PeerClient> beyond) {
    this.beyond = beyond;
    this.members = members;
    this.network = network;
    this.frame = frame;
    this.watchIn = watchIn;
    this.asks = new AskTable(members.self.run);
  }

  /** Lines a search up for its key's home, or fetches here if there is no other. */
  void askHome(Search search, long nowNanos, Dispatch dispatch) {
    Peer home = members.homeOf(search.key);
    PeerClient next = home == null ? beyond.apply(search) : null;
    if (next != null) {
      next.askHome(search, nowNanos, dispatch);
    } else if (home == null) {
      search.fetchHere(dispatch);
    } else {
      search.pooled.recorder.count(Counter.PEER_ASKS);
      ask(MessageKind.ASK, home, search, nowNanos);
    }
  }

  /** Lines a search up for the next peer that it has not tried, beside the fetch that it awaits. */
  void askSecond(Search search, long nowNanos) {
    List<Peer> others = secondFetchers(search);
    if (search.asks >= others.size()) {
      search.declined = true;
    } else if (search.waiting(nowNanos)) {
      ask(MessageKind.SECOND_ASK, others.get(search.asks), search, nowNanos);
    }
  }

  /** Asks them all once more if all declined, since one may by now be making a new enough fetch. */
  void askSecondAgain(Search search, long nowNanos) {
    if (search.declined && search.waiting(nowNanos)) {
      secondFetchers(search).forEach(peer -> ask(MessageKind.SECOND_ASK, peer, search, nowNanos));
    }
  }

  private List<Peer> secondFetchers(Search search) {
    return members.holders().homes(search.key, MAX_SECOND_ASKS + 1).stream()
        .filter(peer -> peer != members.self)
        .limit(MAX_SECOND_ASKS)
        .toList();
  }

  /** Adds a search to what {@link #send} will ask of a peer. */
  void ask(MessageKind kind, Peer peer, Search search, long nowNanos) {
    form(kind, peer, nowNanos).add(search);
  }

  Ask form(MessageKind kind, Peer peer, long nowNanos) {
    Ask ask = peer.forming;
    if (ask == null || ask.kind != kind || ask.size == Frame.MAX_KEYS) {
      ask = asks.open(kind, peer, nowNanos);
      peer.forming = ask;
      forming.add(ask);
    }
    return ask;
  }

  /** Sends what has been lined up, as one frame for each peer. */
  void send(long nowNanos) {
    for (int i = 0; i < forming.size(); i++) {
      Ask ask = forming.get(i);
      ask.peer.forming = null;
      frame.begin(ask.kind).putLong(ask.id);
      frame.setRepeat(ask.isRepeat());
      for (int index = 0; index < ask.size; index++) {
        Search search = requireNonNull(ask.searches[index]);
        frame.putKey(search.pooled.id, search.key).putLong(ask.needOf(search).packFor(ask.peer));
      }
      network.send(ask.peer.name, frame);
      if (ask.awaited) {
        awaited.add(ask);
      }
    }
    forming.clear();
    if (!watching && !awaited.isEmpty()) {
      watching = true;
      // No ask can be overdue before the oldest has used up the peer's patience.
      long dueNanos = awaited.get(0).sentNanos + members.roundTrips.patienceNanos() + 1;
      watchDueNanos = Math.max(dueNanos, nowNanos + WATCH_NANOS);
      watchIn.accept(watchDueNanos - nowNanos);
    }
  }

  void onReply(String from, MessageKind kind, ByteBuffer in, long nowNanos, Dispatch dispatch) {
    Ask ask = asks.get(in.getLong());
    if (ask == null || !ask.peer.name.equals(from)) {
      return;
    }
    if (ask.awaited) {
      ask.peer.heardNanos = nowNanos;
      ask.peer.pingedNanos = Peer.NO_PING;
    }
    boolean fetched = kind == MessageKind.FETCHED;
    long backendNanos = fetched ? Math.max(0, Math.min(in.getLong(), nowNanos - ask.sentNanos)) : 0;
    boolean first = !fetched && !ask.acknowledged();
    if (first) {
      ask.acknowledge(nowNanos);
      if (ask.kind == MessageKind.ASK) {
        members.roundTrips.add(nowNanos - ask.sentNanos);
        overtakenNanos = Math.max(overtakenNanos, ask.sentNanos);
      }
    }
    while (in.hasRemaining()) {
      Outcome outcome = Outcome.read(in);
      Search search = ask.take(outcome.index());
      if (search != null && fetched && wasFetchedInTime(search, outcome, backendNanos)) {
        LateFetches late = ask.peer.lateFetches.get(search.pooled.id);
        if (late != null) {
          late.inTime();
        }
        if (outcome.ageNanos() < backendNanos && !ask.peer.letdowns.isEmpty()) {
          ask.peer.letdowns.remove(search.pooled.id); // An older value came from memory.
        }
      }
      if (search != null && !takeValue(ask, search, outcome, backendNanos, nowNanos, dispatch)) {
        goWithout(ask, search, outcome, nowNanos, dispatch);
      } else if (search != null && !fetched && ask.kind == MessageKind.ASK) {
        search.pooled.recorder.count(Counter.PEER_HITS);
      }
    }
    if (first && ask.awaited && !ask.peer.lateFetches.isEmpty()) {
      fetchBesideSlowHome(ask, nowNanos, dispatch);
    }
    if (ask.answered()) {
      ask.awaited = false;
      asks.remove(ask);
    }
  }

  private static void fetchBesideSlowHome(Ask ask, long nowNanos, Dispatch dispatch) {
    for (Search search : ask.waiting(nowNanos)) {
      LateFetches late = ask.peer.lateFetches.get(search.pooled.id);
      long inTimeNanos = search.pooled.deadlineNanos() * 7 / 10;
      if (late != null && late.always() && search.pooled.fetcher().answersWithin(inTimeNanos)) {
        bypass(ask, search, nowNanos, dispatch);
      }
    }
  }

  /** An ask may have joined its fetch late, so the value's age counts as well as the wait. */
  private static boolean wasFetchedInTime(Search search, Outcome outcome, long backendNanos) {
    return outcome.value() != null && outcome.ageNanos() < lateNanos(search) - backendNanos;
  }

  /** A search that has waited for this long is about to fail. Its second repeat is then due. */
  private static long lateNanos(Search search) {
    return search.pooled.deadlineNanos() * 4 / 5;
  }

  /** Stores a peer's value, and returns whether it is of use to the search. */
  private boolean takeValue(
      Ask ask,
      Search search,
      Outcome outcome,
      long backendNanos,
      long nowNanos,
      Dispatch dispatch) {
    Value value = outcome.value();
    boolean fromStore = backendNanos == 0;
    if (value == null || (fromStore && ask.peer.isBehindOnDrops(search.pooled.id))) {
      return false;
    }
    // If the clock has stood still since the ask, the time that the peer took says nothing.
    long latestNanos =
        search.pooled.freshness.isFromBeforeWaking(ask.sentNanos) ? ask.sentNanos : nowNanos;
    Evidenced arrival = ask.arrival(value, outcome, latestNanos);
    boolean passedOver =
        ask.peer.isCell() && search.takes(arrival) && search.pooled.passesOverCellCopy(search.key);
    Evidenced answer = passedOver ? arrival : search.keep(arrival);
    if (!search.takes(answer)) {
      return false;
    }
    search.peerNanos += nowNanos - ask.sentNanos - backendNanos;
    dispatch.answer(search, answer, backendNanos);
    return true;
  }

  private void goWithout(
      Ask ask, Search search, Outcome outcome, long nowNanos, Dispatch dispatch) {
    Failure failure = outcome.failure();
    if (failure != null && failure.kind() == Failure.Kind.BACKEND) {
      ask.peer.letDown(search, nowNanos);
    }
    if (!search.waiting(nowNanos) || search.isOptional()) {
      return;
    }
    if (ask.kind == MessageKind.SECOND_ASK && failure == null) {
      askSecond(search, nowNanos);
    } else if (ask.awaited && failure == null) {
      afterDecline(ask, search, nowNanos, dispatch);
    } else if (ask.awaited && failure != null) {
      search.pooled.retries.afterRefusal(search, failure, nowNanos, dispatch);
    }
  }

  private void afterDecline(Ask ask, Search search, long nowNanos, Dispatch dispatch) {
    List<Peer> homes = members.holders().homes(search.key, 2);
    homes.remove(ask.peer);
    if (search.declined || homes.isEmpty() || homes.get(0) == members.self) {
      bypass(ask, search, nowNanos, dispatch);
    } else {
      search.declined = true;
      search.peerNanos += nowNanos - ask.sentNanos;
      ask(MessageKind.ASK, homes.get(0), search, nowNanos);
    }
  }

  private static void bypass(Ask ask, Search search, long nowNanos, Dispatch dispatch) {
    if (search.isOptional()) {
      return;
    }
    search.peerNanos += nowNanos - ask.sentNanos - ask.backendNanos(nowNanos);
    search.pooled.recorder.count(Counter.PEER_BYPASSES);
    search.fetchHere(dispatch);
  }

  /** Stops waiting for any peer. */
  void bypassAll(long nowNanos, Dispatch dispatch) {
    for (Ask ask : awaited) {
      if (ask.awaited) {
        ask.awaited = false;
        ask.waiting(nowNanos).forEach(search -> bypass(ask, search, nowNanos, dispatch));
      }
    }
  }

  void tick(long nowNanos) {
    asks.sweep(nowNanos);
  }

  /** Looks for peers that have fallen silent, and for asks that have waited long enough. */
  void watch(long nowNanos, Dispatch dispatch) {
    watching = false;
    if (nowNanos - watchDueNanos > WATCH_NANOS) {
      // This process was held up, so the replies that it has not read prove nothing.
      stalledNanos = nowNanos;
    }
    for (int i = 0; i < awaited.size(); i++) {
      Ask ask = awaited.get(i);
      if (!ask.awaited) {
        continue;
      }
      boolean silent = ask.peer.prompt && seemsSilent(ask, nowNanos);
      if (network.rerouted(ask.peer.name, nowNanos - ask.sentNanos, silent, ask.acknowledged())) {
        ask.peer.pingedNanos = Peer.NO_PING;
        giveUp(ask, true, nowNanos, dispatch);
      } else if (silent) {
        members.setPrompt(ask.peer, false, nowNanos);
        members.ping(ask.peer, nowNanos);
      }
    }
    review(nowNanos, dispatch);
  }

  /** Gives up the asks to peers that are not prompt, and those that are due to be repeated. */
  void review(long nowNanos, Dispatch dispatch) {
    int kept = 0;
    for (int i = 0; i < awaited.size(); i++) {
      Ask ask = awaited.get(i);
      if (!ask.awaited) {
        continue;
      }
      if (!ask.peer.prompt) {
        giveUp(ask, false, nowNanos, dispatch);
      } else if (nowNanos >= ask.dueNanos(members.roundTrips.patienceNanos())) {
        giveUp(ask, ask.acknowledged(), nowNanos, dispatch);
      } else {
        awaited.set(kept++, ask);
      }
    }
    awaited.subList(kept, awaited.size()).clear();
  }

  /** Repeats an ask in case it or its answer was lost, or turns to the next home or the backend. */
  private void giveUp(Ask ask, boolean repeat, long nowNanos, Dispatch dispatch) {
    ask.awaited = false;
    for (Search search : ask.waiting(nowNanos)) {
      if (ask.acknowledged() && nowNanos - search.firstAskedNanos >= lateNanos(search)) {
        ask.peer.letDown(search, nowNanos);
      }
      boolean overdue = ask.acknowledged() && judgeOverdue(ask.peer, search, nowNanos);
      boolean early = nowNanos - search.firstAskedNanos < search.pooled.deadlineNanos() / 4;
      if (!overdue && (repeat || (early && !ask.peer.prompt))) {
        search.peerNanos += nowNanos - ask.sentNanos - ask.backendNanos(nowNanos);
        if (search.declined && ask.peer.prompt) {
          ask(MessageKind.ASK, ask.peer, search, nowNanos); // Its first home would decline again.
        } else {
          askHome(search, nowNanos, dispatch);
        }
      } else {
        bypass(ask, search, nowNanos, dispatch);
      }
    }
  }

  /**
   * Notes a home's fetch that is late, and returns whether one here would do better. A home that
   * has been late is not waited for as long again. If some keys take as long here, it is waited for
   * until a fetch here would soon be too late.
   */
  private static boolean judgeOverdue(Peer home, Search search, long nowNanos) {
    long waitedNanos = nowNanos - search.firstAskedNanos;
    long quickNanos = Math.min(waitedNanos / 2, search.pooled.deadlineNanos() / 5);
    Fetcher fetcher = search.pooled.fetcher();
    long leftAtNextLookNanos = search.expiresNanos - nowNanos - search.pooled.deadlineNanos() / 5;
    boolean lastChance = leftAtNextLookNanos > 0 && !fetcher.answersWithin(leftAtNextLookNanos / 2);
    boolean quickHere =
        fetcher.answersWithin(quickNanos) && (lastChance || !fetcher.maySoonAnswer(waitedNanos));
    if (waitedNanos >= lateNanos(search)
        || (quickHere && home.wasLateLately(search.pooled.id, nowNanos))) {
      home.lateFetches.computeIfAbsent(search.pooled.id, id -> new LateFetches()).late(nowNanos);
      return quickHere;
    }
    return false;
  }

  /** Judges a peer by one of its asks, and pings it if there is nothing to judge by. */
  private boolean seemsSilent(Ask ask, long nowNanos) {
    Peer peer = ask.peer;
    long patienceNanos = members.roundTrips.patienceNanos();
    if (!ask.acknowledged()) {
      // Replies to later asks show how long it has waited, however often this process stalls.
      long waitedNanos =
          Math.max(
              nowNanos - Math.max(ask.sentNanos, stalledNanos), overtakenNanos - ask.sentNanos);
      return waitedNanos > patienceNanos * BUSY_PEER_FACTOR
          || Math.min(waitedNanos, nowNanos - peer.heardNanos) > patienceNanos;
    }
    if (peer.pingedNanos != Peer.NO_PING) {
      return nowNanos - Math.max(peer.pingedNanos, stalledNanos) > patienceNanos;
    }
    if (nowNanos - peer.heardNanos > patienceNanos * BUSY_PEER_FACTOR) {
      members.ping(peer, nowNanos);
    }
    return false;
  }
}
