package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Fetcher;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a miss goes. Guarded by the pool's lock.
 *
 * <pre>
 * its homes, in order  -->  the cell that owns it, and the next cells  -->  the backend
 * </pre>
 *
 * <p>Each part of that list ends early at this server, or this cell. A place that declines or is
 * silent has cost the backend nothing, so the miss moves to the next, where the rest of the fleet's
 * misses of the key meet it again. A place whose fetch fails or is overdue has cost a fetch
 * already. The miss then gets one {@link Retry}, if the {@link RetryBudget} allows: here after a
 * peer's fetch, and at the key's next home after a fetch here. Whichever place first gives a value
 * that is fresh enough ends the miss, even one that it has left.
 */
final class MissPath implements Setback.Listener {
  final PeerClient client;
  final FreshReads freshReads;

  private final Members cell;
  private final Supplier<OtherCells> fleet;

  /** Takes what makes the client for its own cell, which reports back to this object. */
  MissPath(
      Members cell, Function<Setback.Listener, PeerClient> client, Supplier<OtherCells> fleet) {
    this.cell = cell;
    this.fleet = fleet;
    this.client = client.apply(this);
    this.freshReads = new FreshReads(cell, this.client);
  }

  /** Sends a search to the first place on its list that is prompt, and that it has not left. */
  void seek(Search search, long nowNanos, Dispatch dispatch) {
    Peer home = search.asksOwnCell() ? homeFor(search, nowNanos) : null;
    if (home != null) {
      client.askHome(home, search, nowNanos);
      return;
    }
    Peer owner =
        search.asksOtherCells()
            ? fleet.get().cellToAsk(search.pooled, search.key, search.tried())
            : null;
    if (owner != null) {
      fleet.get().client.askHome(owner, search, nowNanos);
      return;
    }
    search.fetchHere(dispatch);
    // At a slow backend, there would be no time for a retry once that fetch is overdue.
    if (search.pooled.fetcher().health().isAiling(nowNanos - search.pooled.deadlineNanos())) {
      retryAtPeer(search, nowNanos, dispatch);
    }
  }

  @Override
  public void after(Setback setback, Search search, Peer peer, long nowNanos, Dispatch dispatch) {
    if (search.skipsCaches() && !search.isRetry()) {
      freshReads.after(setback, search, peer, nowNanos);
      return;
    }
    if (search.isOptional() && setback != Setback.SILENT && setback != Setback.REROUTED) {
      return;
    }
    Fetcher here = search.pooled.fetcher();
    switch (setback) {
      case REROUTED -> seek(search, nowNanos, dispatch);
      case SILENT, DECLINED -> {
        search.bypassed();
        search.leave(peer.name);
        // A peer that declines a retry is ailing too, so the trouble is probably the backend's.
        if (search.isRetry() ? setback == Setback.DECLINED : here.isFetchingFor(search)) {
          search.fetchHere(dispatch);
        } else {
          seek(search, nowNanos, dispatch);
        }
      }
      case FAILED -> {
        Failure error = requireNonNull(search.firstError);
        if (!retry(Retry.here(search), nowNanos, dispatch)) {
          dispatch.fail(search, error);
        }
      }
      case OVERDUE -> {
        // If fetches are slow here too, the trouble is the backend's, and more would add to it.
        if (here.mayServeRetry(nowNanos) && here.answersWithin(search.quickNanos())) {
          var unused = retry(Retry.here(search), nowNanos, dispatch);
        }
      }
    }
  }

  /** Has another home fetch for a search that this server's own fetch may not serve. */
  void retryAtPeer(Search search, long nowNanos, Dispatch dispatch) {
    if (search.isOptional() || search.pooled.fetcher().isSparing(search.key)) {
      return;
    }
    Retry retry = Retry.atPeerOf(cell.self, search);
    if (search.waiting(nowNanos) && cell.homeOf(retry.key, retry.tried()) != null) {
      var unused = retry(retry, nowNanos, dispatch);
    }
  }

  /**
   * A search for which every home's fetch began too early may be served by one that began since.
   */
  void askHomesAgain(Search search, long nowNanos) {
    if (search.waiting(nowNanos) && search.tried().contains(cell.self.name)) {
      for (String name : search.tried()) {
        Peer home = cell.get(name);
        if (home != null && home.holdsKeys()) {
          client.askHome(home, search, nowNanos);
        }
      }
    }
  }

  /** Returns whether an ask from a peer, or else from another cell, would be passed on. */
  boolean leadsOn(PooledBackend backend, Key key, boolean fromOtherCell) {
    return (fromOtherCell ? cell.homeOf(key) : fleet.get().cellToAsk(backend, key, List.of()))
        != null;
  }

  /** This server is a place too, and declines a search that its own fetch cannot serve. */
  private @Nullable Peer homeFor(Search search, long nowNanos) {
    if (cell.hasSilentHome(search.key)) {
      search.bypassed();
    }
    Peer home = cell.homeOf(search.key, search.tried());
    if (home == null && !search.isOptional() && search.pooled.isTooLateFor(search, nowNanos)) {
      search.leave(cell.self.name);
      return cell.homeOf(search.key, search.tried());
    }
    return home;
  }

  /** Returns whether this is the lookup's one retry, and the budget has taken it. */
  private static boolean retry(Retry retry, long nowNanos, Dispatch dispatch) {
    Search lookup = retry.lookup;
    if (!lookup.mayRetry()
        || lookup.retried
        || !lookup.pooled.retries.take(retry, nowNanos, dispatch)) {
      return false;
    }
    lookup.retried = true;
    lookup.bypassed();
    return true;
  }
}
