package io.tailblame.internal.peer;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.DiskStop;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.store.Tier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A need that peers may meet: a lookup's, a refresh's or another peer's. It can wait on several of
 * them, and on the backend, at once: the first answer that is fresh enough ends it.
 */
public abstract class Search extends Waiter {
  protected final PooledBackend pooled;

  /** The time that it has spent on peers, less what they spent on the backend. */
  protected long peerNanos;

  /** The id of the latest ask that it is in. Only that ask's setbacks move it on. */
  long askId;

  /** The leg of that ask. */
  Leg leftBy = Leg.START;

  /** The home that this server has asked for it as a stand-in, if any. */
  @Nullable Peer lateHome;

  boolean asked;
  boolean overdue;

  // Its first fetch and its retry may fail on two threads at once. The later failure ends it.
  volatile boolean retried;
  volatile @Nullable Failure firstError;
  private volatile boolean retryFailed;

  private volatile boolean fetchingHere;

  private List<String> tried = List.of();
  private boolean bypassed;

  protected Search(PooledBackend pooled, Key key, long oldestNanos, long expiresNanos) {
    super(key, oldestNanos, expiresNanos);
    this.pooled = pooled;
  }

  /** Returns whether no page is waiting for it. */
  public boolean isBackground() {
    return false;
  }

  @Override
  public @Nullable FetchCause cause() {
    return asked && cameBy() == Leg.START && !skipsCaches() ? FetchCause.RETRY : super.cause();
  }

  /** Returns the deadline of its lookup, which its page's kind may have set. */
  protected long deadlineNanos() {
    return pooled.deadlineNanos();
  }

  Leg cameBy() {
    return Leg.START;
  }

  /** Returns the peer that it came from, if that is known. */
  @Nullable Peer asker() {
    return null;
  }

  /** Returns whether it may have a second fetch, after its first has failed or is overdue. */
  protected boolean mayRetry() {
    return !Standing.isMinor(standing());
  }

  /**
   * Returns whether it may lead or follow in an {@link Ask}. It may not if a peer could refuse it
   * what others get, or if it needs a fetch or a prompt price of its own.
   */
  final boolean mayShareAsk() {
    return leftBy != Leg.WITNESS
        && !skipsCaches()
        && !isRetry()
        && !isBackground()
        && !(asksPrice() && Standing.gathersPrices(standing()));
  }

  /** See {@link Need#askerAiling}. */
  boolean isAskerAiling(long nowNanos) {
    return pooled.fetcher().health().isAiling(nowNanos);
  }

  /**
   * Returns when its wait for a peer next needs a look. That is when it becomes overdue, with a
   * quarter of the deadline left, and after that when it expires. Its page is slow long before
   * either, so the timeout is as late as it can be.
   */
  final long dueNanos() {
    return overdue ? expiresNanos : overdueNanos();
  }

  public final long overdueNanos() {
    return expiresNanos - deadlineNanos() / 4;
  }

  /** Is called at {@link #overdueNanos}, in case it waits for a fetch here. It takes no lock. */
  public final void retryIfStuckHere() {
    Pooling pool = pooled.pool();
    if (pool != null && fetchingHere && !retried) {
      pool.retryIfStuck(this);
    }
  }

  /** Takes a failure, and returns whether a retry may yet bring a value. No lock may be held. */
  protected final boolean awaitsRetryAfter(Failure failure) {
    firstError = failure;
    Pooling pool = pooled.pool();
    boolean peerMayDoBetter = failure.kind() == Kind.LOST || failure.kind() == Kind.UNREACHED;
    if (pool != null && peerMayDoBetter && !retried) {
      pool.retryAtPeer(this);
    }
    return retried && !retryFailed && failure.kind() != Kind.REFUSED;
  }

  /** Ends its retry, with the backend's error or, if it made no fetch, with none. */
  final void retryFailed(@Nullable Failure failure) {
    retryFailed = true;
    Failure first = firstError;
    if (first != null) {
      fail(failure == null ? first : failure);
    }
  }

  /** Returns how quick fetches must be here for one to be worth making when it is overdue. */
  final long quickNanos() {
    return deadlineNanos() / 5;
  }

  /** Readies it to follow its route again, after a price has ended the first try. */
  protected final void startAgain() {
    asked = false;
    leftBy = Leg.START;
    lateHome = null;
  }

  /** Returns the names of the servers that it has left. */
  final List<String> tried() {
    return tried;
  }

  final void leave(String name) {
    tried = Stream.concat(tried.stream(), Stream.of(name)).toList();
  }

  /** Counts it, once, as a miss that went past a home. */
  final void bypassed() {
    if (!bypassed && !isBackground() && !isRetry()) {
      bypassed = true;
      pooled.recorder.count(Counter.PEER_BYPASSES);
    }
  }

  /** Ends it if the store has come by a value for it since it began, and returns whether so. */
  public final boolean answerFromStore(Dispatch dispatch) {
    HeapSink sink = new HeapSink();
    Reading entry = pooled.freshness.peek(key, sink);
    boolean found = !skipsCaches() && entry.satisfies(oldestNanos, expiresNanos);
    if (found) {
      dispatch.answer(this, entry.vouchFor(sink.value()), 0);
    }
    return found;
  }

  /**
   * Stops at this server's disk if that may have the key, and returns whether it has. The search
   * then either ends there or goes on by itself. Every server that takes a search calls this first.
   */
  public final boolean stopsAtDisk() {
    DiskStop disk = pooled.freshness.disk();
    if (!disk.mayHold(key) || skipsCaches()) {
      return false;
    }
    long beganNanos = pooled.clock.nanos();
    return disk.read(
        key,
        oldestNanos,
        found -> Dispatch.after(dispatch -> leaveDisk(found, beganNanos, dispatch)));
  }

  private void leaveDisk(@Nullable Evidenced found, long beganNanos, Dispatch dispatch) {
    long nowNanos = pooled.clock.nanos();
    peerNanos += nowNanos - beganNanos; // The wait was not the backend's.
    Evidenced answer = found == null ? null : keep(found);
    Pooling pool = pooled.poolFor(key);
    if (answer != null && takes(answer)) {
      dispatch.answer(this, answer, 0);
    } else if (pool == null) {
      fetchHere(dispatch);
    } else {
      pool.ask(List.of(this), dispatch);
    }
  }

  /** Turns to the backend, as no peer will answer. */
  public void fetchHere(Dispatch dispatch) {
    fetchingHere = true;
    pooled.fetcher().join(this, dispatch);
  }

  /**
   * Stores a value from a peer or the disk. It returns the value with evidence that it {@link
   * #takes}, if there is any. The pool's lock need not be held.
   */
  protected Evidenced keep(Evidenced arrival) {
    Tier tier = pooled.tierOf(key);
    return arrival.isFromPeer() && !isBackground() && isServedBy(arrival)
        ? pooled.freshness.admitSoon(key, arrival, tier)
        : pooled.freshness.admit(key, arrival, Lease.FOREVER, tier);
  }

  /** Returns whether a peer's value will do, whatever storing it shows. */
  final boolean isServedBy(Evidenced arrival) {
    return !skipsCaches() && takes(arrival);
  }
}
