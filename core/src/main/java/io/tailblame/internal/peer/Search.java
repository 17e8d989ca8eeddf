package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.stats.FetchCause;
import org.jspecify.annotations.Nullable;

/**
 * A need of this server's that peers may meet. It can wait on several of them, and on the backend,
 * at once: the first answer that is fresh enough ends it.
 */
public abstract class Search extends Waiter {
  protected final PooledBackend pooled;

  /** The time that it has spent on peers, less what they spent on the backend. */
  protected long peerNanos;

  /** When it was first sent to a peer. */
  long firstAskedNanos;

  /** How many times it has been sent to a peer. */
  int asks;

  /** Whether a home has declined it or, if it skips caches, every peer has. */
  boolean declined;

  protected Search(PooledBackend pooled, Key key, long oldestNanos, long expiresNanos) {
    super(key, oldestNanos, expiresNanos);
    this.pooled = pooled;
  }

  /** Returns whether no page is waiting for it. */
  public boolean isOptional() {
    return false;
  }

  @Override
  public @Nullable FetchCause cause() {
    return asks > 0 && !skipsCaches() ? FetchCause.RETRY : super.cause();
  }

  /** Returns whether another cell has asked for it, so that it must not leave this cell. */
  boolean isFromOtherCell() {
    return false;
  }

  /** Returns whether it may be fetched here after the backend has refused it to a peer. */
  boolean mayRetry() {
    return true;
  }

  /** Turns to the backend, as no peer will answer. */
  public void fetchHere(Dispatch dispatch) {
    pooled.fetcher().join(this, dispatch);
  }

  /** Stores a peer's value, and returns it with the best evidence there now is. */
  protected Evidenced keep(Evidenced arrival) {
    return pooled.freshness.admit(key, arrival, Lease.FOREVER, pooled.tierOf(key));
  }
}
