package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Reread;
import io.tailblame.audit.History.Use;
import io.tailblame.audit.Key;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;

/** Reads the hottest keys from every server, while there is no load and no fault. */
final class ReadBack {
  private static final int PAGE_KEYS = 50;
  private static final int WARMING_READS = 5;
  private static final int MOST_LOOKS = 5;
  private static final int PAST_LEASE_MS = 2500;

  private record Still<T>(long fetchedBefore, T result, long fetchedAfter) {}

  private record Place(Server server, Client client, Backend backend) {}

  private final Map<Server, Client> clients = new LinkedHashMap<>();
  private final MixedFleet fleet;
  private final History history;

  ReadBack(MixedFleet fleet, History history) {
    fleet.servers.forEach(server -> clients.put(server, fleet.client(server)));
    this.fleet = fleet;
    this.history = history;
  }

  /** Reads the written keys and the large values, and sees whether the feeds renew entries. */
  void run(String after) throws Exception {
    Threads.sleep(PageJudge.STALE_MS);
    for (Place place : places(Backend.STEADY)) {
      int written = Math.min(place.backend().keys, Load.WRITTEN_KEYS);
      for (int from = 1; from < written; from += PAGE_KEYS) {
        read(place.client(), Key.range(place.backend(), from, PAGE_KEYS));
      }
    }
    List<Backend> fed =
        Backend.STEADY.stream().filter(backend -> backend != Backend.RATES).toList();
    history.rereads.addAll(across(after, fed, () -> Threads.sleep(PAST_LEASE_MS)));
    for (Key key : Key.range(Backend.MEDIA, 1, Backend.MEDIA.keys)) {
      clients.values().forEach(client -> read(client, List.of(key)));
    }
  }

  /** Has every server cache the hottest keys, and says what is left of them after the wait. */
  List<Reread> across(String what, List<Backend> backends, Task wait) throws Exception {
    return across(what, backends, List.of(), wait);
  }

  /** The wait changes those other keys, which servers may then fetch again at any time. */
  List<Reread> across(String what, List<Backend> backends, List<Key> changed, Task wait)
      throws Exception {
    Map<Place, Long> held = new HashMap<>();
    // In turn, since pipelined misses share one fetch, and an entry read once is soon evicted.
    for (int times = 0; times < WARMING_READS; times++) {
      places(backends).forEach(place -> held.put(place, hits(place)));
    }
    wait.run();
    List<Reread> rereads = new ArrayList<>();
    for (Place place : places(backends)) {
      Backend backend = place.backend();
      Still<FetchedKeys> start =
          changed.isEmpty() ? null : still(backend, () -> new FetchedKeys(fleet, history, backend));
      long fetchedBefore = start == null ? fetched(backend) : start.fetchedBefore();
      long expiredBefore = expired(place);
      long hits = hits(place);
      long fetched;
      if (start == null) {
        fetched = fetched(backend) - fetchedBefore;
      } else {
        Still<List<Key>> end = still(backend, start.result()::keys);
        long counted = end.fetchedAfter() - fetchedBefore;
        fetched = ofUnchangedKeys(counted, end.result(), changed, clients.size());
      }
      rereads.add(
          new Reread(
              place.server().child().name,
              place.backend(),
              what,
              PAGE_KEYS,
              Objects.requireNonNull(held.get(place)),
              hits,
              fetched,
              expired(place) - expiredBefore));
    }
    return rereads;
  }

  /**
   * Takes the fetches that servers counted, and those that the backend saw within that time. Each
   * server is excused one of each changed key, if the backend saw it.
   */
  static long ofUnchangedKeys(long counted, List<Key> seen, List<Key> changed, int servers) {
    long excused =
        changed.stream()
            .mapToLong(key -> Math.min(servers, Collections.frequency(seen, key)))
            .sum();
    return Math.max(counted, seen.size()) - excused;
  }

  /**
   * Looks at a backend's record between two counts of its fetches. It looks again if they differ,
   * since a fetch that falls between the count and the record cannot be excused.
   */
  private <T> Still<T> still(Backend backend, Callable<T> look) throws Exception {
    for (int looks = 1; ; looks++) {
      Still<T> still = new Still<>(fetched(backend), look.call(), fetched(backend));
      if (still.fetchedBefore() == still.fetchedAfter() || looks == MOST_LOOKS) {
        return still;
      }
    }
  }

  private List<Place> places(List<Backend> backends) {
    List<Place> places = new ArrayList<>();
    for (Backend backend : backends) {
      clients.forEach((server, client) -> places.add(new Place(server, client, backend)));
    }
    return places;
  }

  /** Reads the hottest keys, and counts those that the server itself had. */
  private long hits(Place place) {
    long before = use(place).hits();
    read(place.client(), Key.range(place.backend(), 1, PAGE_KEYS));
    return use(place).hits() - before;
  }

  private long fetched(Backend backend) {
    return places(List.of(backend)).stream().map(ReadBack::use).mapToLong(Use::fetches).sum();
  }

  private static long expired(Place place) {
    return (long) place.server().http().meter("tailblame_expired_total", place.backend());
  }

  private static Use use(Place place) {
    return place.client().info().map(info -> info.uses().get(place.backend().label)).orElseThrow();
  }

  private void read(Client client, List<Key> keys) {
    history.pages.addAll(client.read(Read.FINAL, List.of(keys)));
  }
}
