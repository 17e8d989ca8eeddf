package io.tailblame.internal.lookup;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.peer.PooledBackend;
import io.tailblame.internal.peer.Search;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Tier;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Renews, in the background, one backend's entries that are being hit and will soon expire. A key
 * has one such search at a time. Any thread may call it.
 */
public final class Refreshes {
  private final PooledBackend backend;
  private final Map<Key, Refresh> open = new ConcurrentHashMap<>();

  public Refreshes(PooledBackend backend) {
    this.backend = backend;
  }

  public void start(Key key, long oldestNanos, long nowNanos, MissRouter router) {
    if (backend.tierOf(key) == Tier.HOME) {
      backend.fetcher().refresh(key, router.dispatch());
      return;
    }
    Refresh refresh = new Refresh(key, oldestNanos, nowNanos);
    if (open.putIfAbsent(key, refresh) == null) {
      backend.recorder.count(Counter.REFRESHES);
      router.viaHome(backend, refresh);
    }
  }

  /** Forgets those that were never answered. */
  public void tick(long nowNanos) {
    if (!open.isEmpty()) {
      open.values().removeIf(refresh -> !refresh.waiting(nowNanos));
    }
  }

  private final class Refresh extends Search {
    Refresh(Key key, long oldestNanos, long nowNanos) {
      super(backend, key, oldestNanos, nowNanos + backend.deadlineNanos());
    }

    @Override
    public boolean isOptional() {
      return true;
    }

    @Override
    public void fetchHere(Dispatch dispatch) {
      open.remove(key, this);
      backend.fetcher().refresh(key, dispatch);
    }

    @Override
    public void answer(Evidenced answer, long backendNanos) {
      open.remove(key, this);
    }

    @Override
    public void fail(Failure failure) {
      open.remove(key, this);
    }
  }
}
