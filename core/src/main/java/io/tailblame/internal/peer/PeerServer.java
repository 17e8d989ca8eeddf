package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Fetcher;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.pack.Packer;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The answering half of the pool. It answers a peer from the store, or else puts the peer's ask on
 * the rest of its {@link Route}. Guarded by the pool's lock.
 */
final class PeerServer {
  /** A reply that has grown to this is sent, and the rest follows in another. */
  static final int FULL_BYTES = 1 << 20;

  private static final Failure DECLINED =
      new Failure(Failure.Kind.UNREACHED, "this server will not fetch it");

  /** The ask that is being answered. */
  private record Request(
      String from,
      long id,
      MessageKind kind,
      long arrivedNanos,
      long wokeNanos,
      long sleptNanos,
      Marks.Held proof) {
    /**
     * Lets a fetch from before a brief suspend serve it, if that is still within the usual lease.
     */
    long oldestFetchNanos(Need need, long oldestNanos) {
      return oldestNanos <= wokeNanos && need.maxAgeNanos() <= Lease.NANOS
          ? Math.min(wokeNanos, arrivedNanos - need.maxAgeNanos() + sleptNanos)
          : oldestNanos;
    }

    long ageOf(long evidenceNanos) {
      return arrivedNanos - evidenceNanos + (evidenceNanos < wokeNanos ? sleptNanos : 0);
    }
  }

  private final DropNews drops;
  private final Clock clock;
  private final PeerNetwork network;
  private final Frame frame;
  private final Outcome.Writer out;

  /**
   * An errand is answered on the thread of a fetch or of the disk, which must not wait for the
   * pool. So it has a frame of its own, which is also the only lock that it takes.
   */
  private final Frame fetched = new Frame();

  private final Outcome.Writer fetchedOut = new Outcome.Writer(fetched);

  private final Spares spares;
  private final Members members;
  private final Route route;

  /** Until then, a peer may be waiting for a fetch that this server has taken on. */
  private long owingUntilNanos;

  private boolean stopping;

  PeerServer(
      DropNews drops,
      Clock clock,
      PeerNetwork network,
      Frame frame,
      Spares spares,
      Members members,
      Route route) {
    this.drops = drops;
    this.clock = clock;
    this.network = network;
    this.frame = frame;
    this.out = new Outcome.Writer(frame);
    this.spares = spares;
    this.members = members;
    this.route = route;
  }

  /** Starts no more fetches for peers, and returns when the last will have been answered. */
  long stopFetching() {
    stopping = true;
    return owingUntilNanos;
  }

  void onAsk(
      String from,
      MessageKind kind,
      ByteBuffer in,
      BackendTable backends,
      long nowNanos,
      Dispatch dispatch) {
    long wokeNanos = clock.wokeNanos();
    Request request =
        new Request(
            from,
            in.getLong(),
            kind,
            nowNanos,
            wokeNanos,
            clock.sleptNanos(),
            drops.proofFor(from));
    long mostAgeNanos = nowNanos - Math.max(nowNanos - Lease.LONGEST_BOUND_NANOS, wokeNanos);
    beginReply(request);
    Peer asker = members.get(from);
    if (kind == MessageKind.ASK && asker != null && asker.isCurrent()) {
      PeerClock.stamp(frame, nowNanos);
    }
    for (int index = 0; in.hasRemaining(); index++) {
      Frame.checkCount(index);
      if (frame.length() >= FULL_BYTES) {
        network.send(from, frame);
        beginReply(request);
      }
      PooledBackend backend = backends.get(in.getLong());
      Key key = Frame.readKey(in);
      Need need = Need.read(in);
      long oldestNanos = nowNanos - Math.max(0, Math.min(need.maxAgeNanos(), mostAgeNanos));
      out.start(index, need);
      if (backend == null) {
        out.declined();
      } else if (kind == MessageKind.PULL) {
        answerPull(request, backend, key, oldestNanos);
      } else {
        long neededNanos = neededNanos(backend.freshness, key, oldestNanos, nowNanos);
        answer(request, index, backend, key, need, neededNanos, dispatch);
      }
    }
    network.send(from, frame);
  }

  /**
   * An asker that goes by a longer bound may keep its answer for that long, and may not have heard
   * what this server has. So it gets no value that is known here to have been replaced.
   */
  private static long neededNanos(Freshness freshness, Key key, long oldestNanos, long nowNanos) {
    return oldestNanos >= nowNanos - Lease.NANOS
        ? oldestNanos
        : Math.min(
            nowNanos,
            freshness.unchallengedFrom(key, freshness.peek(key, ValueSink.DISCARD), oldestNanos));
  }

  private void answer(
      Request request,
      int index,
      PooledBackend backend,
      Key key,
      Need need,
      long oldestNanos,
      Dispatch dispatch) {
    if (answerFromStore(request, backend, key, need, oldestNanos, dispatch)) {
      return;
    }
    Errand errand = new Errand(request, index, key, need, oldestNanos, backend);
    boolean stuck = errand.skipsCaches() && backend.fetcher().prospects().isStuck(errand);
    boolean leftToPeer = stopping && !backend.fetcher().isFetching(key);
    // Its page is under way, so it has the room of a higher rank.
    boolean hasRoom = route.client.inflow.hasRoomFor(Standing.rankOf(need.standing()) + 2);
    if (!stuck
        && !leftToPeer
        && (hasRoom || backend.fetcher().isFetching(key))
        && (errand.stopsAtDisk()
            || route.askNextServer(errand, request.arrivedNanos())
            || errand.joinFetch(dispatch))) {
      owingUntilNanos = stopping ? owingUntilNanos : Math.max(owingUntilNanos, errand.expiresNanos);
      out.omit();
    } else {
      out.declined();
    }
  }

  private boolean answerFromStore(
      Request request,
      PooledBackend backend,
      Key key,
      Need need,
      long oldestNanos,
      Dispatch dispatch) {
    long nowNanos = request.arrivedNanos();
    boolean cellCopy = need.leg() == Leg.WITNESS || members.homes().isInOtherCell(backend, key);
    boolean overlooked =
        request.kind() != MessageKind.ASK
            || Standing.isOverlooked(need.standing())
            || (cellCopy && backend.overlooksUse());
    Reading entry =
        overlooked ? backend.freshness.peek(key, out) : backend.freshness.read(key, out);
    boolean hit = request.kind() == MessageKind.ASK && entry.satisfies(oldestNanos, nowNanos);
    if (overlooked) {
      backend.recorder.unsampledPeerLookup(hit);
    } else {
      backend.recorder.peerLookup(key.hash(), hit ? out.sizeBytes() : -1);
    }
    boolean held = hit || backend.freshness.disk().mayHold(key);
    backend.recorder.hopServed(need.leg() != Leg.HOME, held || backend.fetcher().isFetching(key));
    if (need.leg() == Leg.HOME) {
      backend.cellHop.asked(key, cellCopy, held);
    }
    if (hit) {
      Packer packer = backend.freshness.packer();
      found(request, backend, entry, packed -> packer.peersHit(key, packed, dispatch::later));
      if (!out.isPacked()) {
        packer.sentPlain(key, out.sizeBytes());
      }
      if (!cellCopy && !overlooked) {
        spares.used(backend, key, out.sizeBytes());
      }
      if (!need.background() && !Standing.isMinor(need.standing())) {
        backend.refreshes.hit(key, entry, oldestNanos, nowNanos);
      }
    }
    return hit;
  }

  /**
   * An entry with old evidence is withheld: the receiver may judge it by its age alone, and the age
   * of one that is past its lease, or is from an earlier process, is not known.
   */
  private void answerPull(Request request, PooledBackend backend, Key key, long oldestNanos) {
    Reading entry = backend.freshness.peek(key, out);
    if (backend.isWorthMoving(entry, request.arrivedNanos())
        && entry.satisfies(oldestNanos, request.arrivedNanos())) {
      found(request, backend, entry, packed -> backend.freshness.packer().plain(key, packed));
    } else {
      out.declined();
    }
  }

  private void beginReply(Request request) {
    frame.begin(MessageKind.REPLY).putLong(request.id());
    DropNews.writeProof(request.proof(), frame);
  }

  private void found(
      Request request,
      PooledBackend backend,
      Reading entry,
      Function<Value, @Nullable Value> unpack) {
    found(
        out,
        request,
        backend,
        unpack,
        entry.evidenceNanos(),
        /* ofFetch= */ false,
        entry.goodAt(),
        entry.doubtful());
  }

  /** It reads nothing that the pool's lock guards. */
  private void found(
      Outcome.Writer out,
      Request request,
      PooledBackend backend,
      Function<Value, @Nullable Value> unpack,
      long evidenceNanos,
      boolean ofFetch,
      @Nullable Position goodAt,
      boolean doubtful) {
    if (!network.hasRoomFor(request.from(), request.kind() == MessageKind.PULL)) {
      out.declined();
    } else {
      boolean mayRestOnFeed = !ofFetch && backend.freshness.mayRestOnFeed(evidenceNanos);
      out.found(
          Outcome.markedAge(request.ageOf(evidenceNanos), mayRestOnFeed, doubtful), goodAt, unpack);
    }
  }

  /** A peer's need that the store could not meet. */
  private final class Errand extends Search {
    private final Request request;
    private final int index;
    private final Need need;

    Errand(
        Request request, int index, Key key, Need need, long oldestNanos, PooledBackend backend) {
      super(
          backend,
          key,
          backend.hasFeed ? oldestNanos : request.oldestFetchNanos(need, oldestNanos),
          request.arrivedNanos() + need.remainingNanos());

      this.request = request;
      this.index = index;
      this.need = need;
    }

    /** Returns whether it now waits for a fetch here. */
    boolean joinFetch(Dispatch dispatch) {
      Fetcher fetcher = pooled.fetcher();
      return need.leg() != Leg.WITNESS
          && (need.background()
              ? fetcher.refresh(key, dispatch)
              : !pooled.isTooLateFor(this, clock.nanos()))
          && fetcher.joinForPeer(this, need.askerAiling(), dispatch);
    }

    @Override
    public void fetchHere(Dispatch dispatch) {
      if (!joinFetch(dispatch)) {
        dispatch.fail(this, DECLINED);
      }
    }

    @Override
    public int standing() {
      return need.standing();
    }

    @Override
    protected long deadlineNanos() {
      return Math.min(super.deadlineNanos(), need.remainingNanos() * 10 / 9);
    }

    @Override
    Leg cameBy() {
      return need.leg();
    }

    @Override
    @Nullable Peer asker() {
      return members.get(request.from());
    }

    @Override
    public boolean isBackground() {
      return need.background();
    }

    @Override
    boolean isAskerAiling(long nowNanos) {
      return need.askerAiling();
    }

    /** The server whose page is waiting makes the one retry. */
    @Override
    protected boolean mayRetry() {
      return false;
    }

    /** A witness keeps nothing, since its asker will. */
    @Override
    protected Evidenced keep(Evidenced arrival) {
      return need.leg() == Leg.WITNESS ? arrival : super.keep(arrival);
    }

    @Override
    public boolean skipsCaches() {
      return request.kind() == MessageKind.SECOND_ASK;
    }

    @Override
    public boolean isRetry() {
      return need.retry();
    }

    @Override
    public @Nullable TraceParent traceParent() {
      return need.page();
    }

    @Override
    public void answer(Evidenced answer, long backendNanos) {
      synchronized (fetched) {
        begin();
        fetchedOut.accept(answer.value());
        // With the fetch's own start, the peer can tell whether what it holds is newer.
        long ownNanos = answer.fetchedNanos();
        boolean ofFetch = ownNanos >= oldestNanos;
        found(
            fetchedOut,
            request,
            pooled,
            packed -> pooled.freshness.packer().plain(key, packed),
            ofFetch ? ownNanos : answer.evidenceNanos(),
            ofFetch,
            answer.goodAt(),
            answer.doubtful());
        network.send(request.from(), fetched);
      }
    }

    @Override
    public void fail(Failure failure) {
      synchronized (fetched) {
        begin();
        fetchedOut.failed(failure);
        network.send(request.from(), fetched);
      }
    }

    @Override
    public boolean asksPrice() {
      return need.asksPrice();
    }

    @Override
    public void quoted(double price) {
      synchronized (fetched) {
        begin();
        fetchedOut.quoted(price);
        network.send(request.from(), fetched);
      }
    }

    private void begin() {
      long waitedNanos = clock.nanos() - request.arrivedNanos();
      fetched
          .begin(MessageKind.FETCHED)
          .putLong(request.id())
          .putLong(Math.max(0, waitedNanos - peerNanos));
      DropNews.writeProof(request.proof(), fetched);
      fetched.setLastChance(waitedNanos > pooled.deadlineNanos() / 5);
      fetchedOut.start(index, need);
    }
  }
}
