package io.tailblame.internal.lookup;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.peer.PooledBackend;
import io.tailblame.internal.peer.Pooling;
import io.tailblame.internal.peer.Search;
import io.tailblame.time.Tasks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a page's misses on their way together: one frame to each home, and one batch to each
 * backend. One thread fills it and then runs it, once.
 */
public final class MissRouter {
  private final Dispatch dispatch = new Dispatch();
  private final List<Search> forHomes = new ArrayList<>(16);
  private @Nullable Pooling pool;

  /** Routes a miss to the disk, and then its key's home, or the backend if it is not pooled. */
  public void viaHome(PooledBackend backend, Search search) {
    if (search.stopsAtDisk()) {
      return;
    }
    Pooling through = backend.poolFor(search.key);
    if (through == null) {
      search.fetchHere(dispatch);
    } else {
      pool = through;
      forHomes.add(search);
    }
  }

  /**
   * Routes a miss that skips caches.
   *
   * @return whether it must sit out an earlier fetch here, so that a peer was asked as well
   */
  public boolean direct(PooledBackend backend, Search search) {
    Pooling through = backend.pool();
    boolean stuck = backend.fetcher().prospects().isStuck(search);
    search.fetchHere(dispatch);
    if (stuck && through != null) {
      through.askSecond(search);
    }
    return stuck;
  }

  /** Returns where to put callbacks that must wait until the misses have left. */
  public Dispatch dispatch() {
    return dispatch;
  }

  public void run() {
    Pooling through = pool;
    if (through != null) {
      Tasks.runLogged(() -> through.ask(forHomes, dispatch));
    }
    dispatch.run();
  }
}
