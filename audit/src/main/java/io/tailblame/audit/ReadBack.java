package io.tailblame.audit;

import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Reread;
import io.tailblame.audit.History.Use;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the hottest keys from every server, while there is no load and no fault. */
final class ReadBack {
  private static final int PAGE_KEYS = 50;
  private static final int WARMING_READS = 5;
  private static final int PAST_LEASE_MS = 2500;

  private record Place(Server server, Client client, Backend backend) {}

  private final Map<Server, Client> clients = new LinkedHashMap<>();
  private final Fleet fleet;
  private final History history;

  ReadBack(Fleet fleet, History history) {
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
      var seen = changed.isEmpty() ? null : new FetchedKeys(fleet, history, place.backend());
      long fetchedBefore = fetched(place.backend());
      long expiredBefore = expired(place);
      long hits = hits(place);
      long fetched = fetched(place.backend()) - fetchedBefore;
      rereads.add(
          new Reread(
              place.server().child().name,
              place.backend(),
              what,
              PAGE_KEYS,
              Objects.requireNonNull(held.get(place)),
              hits,
              seen == null ? fetched : ofUnchangedKeys(fetched, seen.keys(), changed),
              expired(place) - expiredBefore));
    }
    return rereads;
  }

  /**
   * Takes the fetches that servers counted, and those that the backend saw over a slightly longer
   * time. One is left out only if the backend saw that it was of a changed key, and never so as to
   * hide one of a hot key.
   */
  static long ofUnchangedKeys(long counted, List<Key> seen, List<Key> changed) {
    long ofChanged = seen.stream().filter(changed::contains).count();
    long ofHottest = seen.stream().filter(key -> key.rank() <= PAGE_KEYS).count();
    return Math.max(counted - ofChanged, ofHottest);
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
