package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Prospects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a miss goes. Guarded by the pool's lock.
 *
 * <p>One {@link Ranking} orders the fleet's servers for each key, and gives the whole route:
 *
 * <pre>
 *            HOME                     FLEET
 * lookup ----------> my cell's first --------> the fleet's first ------> the backend
 *                                                 |        ^
 *                                         WITNESS v        | if it has nothing
 *                                            the best of a third zone
 * </pre>
 *
 * <p>Each of those servers {@linkplain Search#stopsAtDisk tries its disk} before the miss goes on.
 *
 * <p>A server that finds itself next skips that hop, and so does a miss for which {@linkplain
 * CellHop the stop in its cell does not pay}. A place that declines or is silent has cost the
 * backend nothing, so the miss moves to the next in rank, where the rest of the fleet's misses of
 * the key meet it again.
 *
 * <p>A server may be the fleet's first only because a better one is absent. It cannot tell a dead
 * server from a cut link, and need not: before it fetches, it asks a <em>witness</em>, which is in
 * neither its own zone nor the absentee's. If the absentee is dead, the witness is where the key's
 * spare is kept. If only a link is cut, the witness passes the ask on. A server that is still being
 * filled does the same, since its entries are with their spares. So does one that has started
 * during a cut, and cannot rank the far side.
 *
 * <p>A server may also be first because it stands in for a home that is {@linkplain Intake late}.
 * If it lacks the key, it asks that home as a witness, unless the {@link StandInBudget} covers the
 * fetch. It keeps the value either way.
 *
 * <p>A place whose fetch fails or is overdue has cost a fetch already. The miss then gets one
 * {@link Retry}, if the {@link RetryBudget} allows: here after a peer's fetch, and at a peer after
 * a fetch here. A whole zone can lose its way to a backend, so that peer is in another zone if
 * there is one. Whichever place first gives a value that is fresh enough ends the miss, even one
 * that it has left. See journal/one-route.md.
 */
final class Route implements Setback.Listener {
  /**
   * In a larger fleet every miss stops at its cell's home. A server then asks other cells only for
   * its own keys, and so talks to few of their servers.
   */
  private static final int MOST_SERVERS_ASKED = 128;

  final PeerClient client;
  final FreshReads freshReads;

  private final Members members;

  /** Takes what makes its client, which reports back to this object. */
  Route(Members members, Function<Setback.Listener, PeerClient> client) {
    this.members = members;
    this.client = client.apply(this);
    this.freshReads = new FreshReads(members, this.client);
  }

  /** Sends a search to the next place on its route. */
  void seek(Search search, long nowNanos, Dispatch dispatch) {
    boolean asked = askNextServer(search, nowNanos);
    if (!asked) {
      search.fetchHere(dispatch);
    }
    // At a slow backend, there would be no time for a retry once the first fetch is overdue.
    if (search.pooled.fetcher().health().isAiling(nowNanos - search.pooled.deadlineNanos())
        && (!asked || isFetchedInThisZoneAlone(search))) {
      retryAtPeer(search, nowNanos, dispatch);
    }
  }

  /** Asks the next server on a search's route, or returns false if only the backend is left. */
  boolean askNextServer(Search search, long nowNanos) {
    Leg came = search.cameBy();
    if (search.isRetry()) {
      Peer retrier = came == Leg.START ? retrierFor(search) : null;
      return retrier != null && ask(retrier, Leg.LAST, search, nowNanos);
    }
    Peer home = came == Leg.START ? homeFor(search, nowNanos) : null;
    Homes fleet = members.homes().of(search.pooled, search.key);
    if (home != null) {
      return askStraight(search, home, nowNanos)
          || ask(home, legToHome(home, search, fleet), search, nowNanos);
    }
    if (came == Leg.LAST || search.skipsCaches()) {
      return false;
    }
    Peer next = nextInFleet(search, fleet);
    Leg leg = next == null ? Leg.LAST : legTo(next, search, fleet);
    Peer late = leg == Leg.LAST ? lateHomeFor(search, fleet) : null;
    if (late != null && late != next) {
      return waitsForLateHome(late, search, nowNanos);
    }
    if (next != null) {
      return ask(next, leg, search, nowNanos);
    }
    Peer witness = came == Leg.WITNESS || fleet == fleet.cell ? null : witnessFor(search, fleet);
    return witness != null && ask(witness, Leg.WITNESS, search, nowNanos);
  }

  /** A witness passes an ask to the home itself, since a stand-in could then only fetch. */
  private @Nullable Peer nextInFleet(Search search, Homes fleet) {
    if (fleet == fleet.cell) {
      return null;
    }
    Predicate<Peer> onRoute = server -> isOnRoute(server, search);
    Peer next =
        search.cameBy() == Leg.WITNESS
            ? fleet.firstHolder(search.key, onRoute)
            : fleet.first(search.key, onRoute);
    return next == members.self || next == search.asker() ? null : next;
  }

  /** Returns the live home that a search has gone past only because it is late, if there is one. */
  private @Nullable Peer lateHomeFor(Search search, Homes fleet) {
    // The asker may have heard that the home is late before this server has.
    boolean askedAsStandIn = search.cameBy() == Leg.FLEET && fleet == fleet.cell;
    Peer home = askedAsStandIn ? fleet.holders.first(search.key) : fleet.lateHome(search.key);
    return home == null
            || home == members.self
            || home == search.asker()
            || search.cameBy() == Leg.WITNESS
            || search.tried().contains(home.name)
            || search.pooled.fetcher().prospects().isFetchingFor(search)
        ? null
        : home;
  }

  /** Asks a late home and returns true, unless the backend can bear a fetch in its place. */
  private boolean waitsForLateHome(Peer home, Search search, long nowNanos) {
    StandInBudget budget = search.pooled.standIns;
    boolean fetches =
        !search.isBackground()
            && search.pooled.fetcher().prospects().answersWithin(search.quickNanos())
            && budget.take();
    if (!fetches || budget.wantsSample()) {
      client.askLateHome(home, search, /* waits= */ !fetches, nowNanos);
    }
    return !fetches;
  }

  /** Where a cell is the whole fleet, a stand-in must know that it is one. */
  private static Leg legToHome(Peer home, Search search, Homes fleet) {
    Peer late = fleet == fleet.cell ? fleet.lateHome(search.key) : null;
    return late == null || late == home || search.tried().contains(late.name)
        ? Leg.HOME
        : Leg.FLEET;
  }

  private boolean ask(Peer server, Leg leg, Search search, long nowNanos) {
    search.leftBy = leg;
    client.askHome(server, search, nowNanos);
    return true;
  }

  /** This server is a place too, and declines a search that its own fetch cannot serve. */
  private @Nullable Peer homeFor(Search search, long nowNanos) {
    if (members.homes().cell.passesOverHome(search.key)) {
      search.bypassed();
    }
    Peer home = members.homeOf(search.key, search.tried());
    if (home == null && !search.isBackground() && search.pooled.isTooLateFor(search, nowNanos)) {
      search.leave(members.self.name);
      return members.homeOf(search.key, search.tried());
    }
    return home;
  }

  /**
   * Asks a fleet home in another cell in place of a home in this one, and returns whether it has.
   * It does if the stop does not pay, or if that home is only standing in, and so has no copy.
   */
  private boolean askStraight(Search search, Peer home, long nowNanos) {
    Homes all = members.homes();
    boolean skipsStop =
        search.pooled.cellHop.isSkippedBy(search.key) || home != all.cell.bestRanked(search.key);
    if (!skipsStop || search.skipsCaches() || members.peers().size() >= MOST_SERVERS_ASKED) {
      return false;
    }
    Homes fleet = all.of(search.pooled, search.key);
    Peer first = fleet.first(search.key);
    if (first == null || first.inCell || search.tried().contains(first.name)) {
      return false;
    }
    // The fleet home is also its own cell's home, and this is the miss's first hop.
    return ask(
        first, fleet.rightfulHome(search.key) == null ? Leg.FLEET : Leg.HOME, search, nowNanos);
  }

  /** A search that began in this cell has already passed over any better server of the cell. */
  private boolean isOnRoute(Peer server, Search search) {
    if (server == members.self) {
      return true;
    }
    Peer asker = server.inCell ? search.asker() : null;
    return (!server.inCell || (asker != null && !asker.inCell))
        && !search.tried().contains(server.name);
  }

  /** The next server must not go back to a better one that has been passed over on purpose. */
  private static Leg legTo(Peer next, Search search, Homes fleet) {
    boolean leavesFirstCell = !next.inCell && search.cameBy().compareTo(Leg.FLEET) < 0;
    Peer late = fleet.lateHome(search.key);
    return leavesFirstCell
            && next == fleet.first(search.key)
            && (late == null || !search.tried().contains(late.name))
        ? Leg.FLEET
        : Leg.LAST;
  }

  private @Nullable Peer witnessFor(Search search, Homes fleet) {
    Peer rightful = fleet.rightfulHome(search.key);
    if (rightful == null
        || (rightful == members.self && !members.doubtsItsRank())
        || search.leftBy == Leg.WITNESS
        || search.pooled.fetcher().prospects().isFetchingFor(search)) {
      return null;
    }
    Peer witness = fleet.witnessOutside(members.self.zone, rightful.zone, search.key);
    return witness == null || witness == search.asker() || search.tried().contains(witness.name)
        ? null
        : witness;
  }

  @Override
  public void after(Setback setback, Search search, Peer peer, long nowNanos, Dispatch dispatch) {
    if (search.skipsCaches() && !search.isRetry()) {
      freshReads.after(setback, search, peer, nowNanos);
      return;
    }
    boolean movesOn = setback == Setback.SILENT || setback == Setback.DECLINED;
    if (movesOn && !search.isRetry() && search.answerFromStore(dispatch)) {
      return;
    }
    if (search.leftBy == Leg.WITNESS && setback == Setback.DECLINED) {
      search.fetchHere(dispatch);
      return;
    }
    if (search.isBackground() && setback != Setback.SILENT && setback != Setback.REROUTED) {
      return;
    }
    Prospects here = search.pooled.fetcher().prospects();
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
        Retry retry = Retry.here(search);
        if (!here.mayServeRetry(nowNanos)
            && isFetchedInThisZoneAlone(search)
            && retryAtPeer(search, nowNanos, dispatch)) {
          return;
        }
        if (!retry(retry, nowNanos, dispatch) && !retryForCause(retry, error, dispatch)) {
          dispatch.fail(search, error);
        }
      }
      case OVERDUE -> {
        // If fetches are slow here too, the trouble is the backend's, and more would add to it.
        if (here.mayServeRetry(nowNanos)) {
          if (here.answersNextWithin(search.quickNanos()) && client.mayRepeat(nowNanos)) {
            var unused = retry(Retry.here(search), nowNanos, dispatch);
          }
        } else if (isFetchedInThisZoneAlone(search)) {
          retryAtPeer(search, nowNanos, dispatch);
        }
      }
    }
  }

  /** Has a peer fetch for a search that its first fetch may not serve, and returns whether so. */
  boolean retryAtPeer(Search search, long nowNanos, Dispatch dispatch) {
    if (search.isBackground() || search.pooled.fetcher().prospects().isSparing(search.key)) {
      return false;
    }
    Retry retry = Retry.atPeerOf(members.self, search);
    return search.waiting(nowNanos)
        && retrierFor(retry) != null
        && retry(retry, nowNanos, dispatch);
  }

  /** Returns the best server that a retry has not left: in another zone, or else the nearest. */
  private @Nullable Peer retrierFor(Search retry) {
    Homes fleet = members.homes().of(retry.pooled, retry.key);
    Peer abroad = abroad(fleet, retry);
    if (abroad != null && !retry.tried().contains(abroad.name)) {
      return abroad;
    }
    Peer near = members.homeOf(retry.key, retry.tried());
    return near != null ? near : fleet.first(retry.key, it -> !retry.tried().contains(it.name));
  }

  /** Returns whether this zone has the key's fleet home, while another zone could fetch it. */
  private boolean isFetchedInThisZoneAlone(Search search) {
    Homes fleet = members.homes().of(search.pooled, search.key);
    Peer first = fleet.first(search.key);
    return first != null && first.zone.equals(members.self.zone) && abroad(fleet, search) != null;
  }

  private @Nullable Peer abroad(Homes fleet, Search search) {
    String zone = members.self.zone;
    return fleet == fleet.cell ? null : fleet.firstOutside(zone, zone, search.key);
  }

  /**
   * A search for which every home's fetch began too early may be served by one that began since.
   */
  void askHomesAgain(Search search, long nowNanos) {
    if (search.waiting(nowNanos) && search.tried().contains(members.self.name)) {
      for (String name : search.tried()) {
        Peer home = members.get(name);
        if (home != null && home.inCell && home.holdsKeys()) {
          var unused = ask(home, Leg.HOME, search, nowNanos);
        }
      }
    }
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

  /** The caller needs its loader's exception, so this retry takes no ticket. */
  private static boolean retryForCause(Retry retry, Failure error, Dispatch dispatch) {
    Search lookup = retry.lookup;
    if (error.kind() != Failure.Kind.BACKEND
        || !lookup.pooled.fetcher().prospects().failsWithCauses()
        || lookup.cameBy() != Leg.START
        || lookup.isRetry()
        || lookup.retried) {
      return false;
    }
    lookup.retried = true;
    dispatch.later(() -> retry.start(dispatch));
    return true;
  }
}
