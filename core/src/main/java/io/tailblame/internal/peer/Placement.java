package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each key's homes among some of a {@link Ranking}'s servers. Any thread may call it. */
final class Placement {
  private final Ranking ranking;

  /** By number, and null for those left out. */
  private final @Nullable Peer[] servers;

  /** How many zones its servers are in, or 0 until that is needed. */
  private volatile int zones;

  Placement(Ranking ranking, Predicate<Peer> included) {
    this(
        ranking,
        ranking.servers.stream().map(it -> included.test(it) ? it : null).toArray(Peer[]::new));
  }

  private Placement(Ranking ranking, @Nullable Peer[] servers) {
    this.ranking = ranking;
    this.servers = servers;
  }

  /** Returns the key's first home, or null if every server is left out. */
  @Nullable Peer first(Key key) {
    return first(key, server -> true);
  }

  /** Returns the first of the key's homes that passes a test. */
  @Nullable Peer first(Key key, Predicate<Peer> wanted) {
    long word = ranking.of(key);
    for (int rank = 0; rank < ranking.depth; rank++) {
      Peer server = servers[ranking.numberAt(rank, word)];
      if (server != null && wanted.test(server)) {
        return server;
      }
    }
    return ranking.depth < servers.length ? bestOfTheRest(key, wanted) : null;
  }

  /** Loads the keys' rankings in one short loop, so that their waits for memory overlap. */
  void warm(Key[] keys, int count) {
    for (int i = 0; i < count; i++) {
      ranking.of(keys[i]);
    }
  }

  /** For when all of a key's best servers are left out, as while a cell grows many times over. */
  private @Nullable Peer bestOfTheRest(Key key, Predicate<Peer> wanted) {
    Peer best = null;
    double highest = -1;
    for (int i = 0; i < servers.length; i++) {
      Peer server = servers[i];
      double score = server == null || !wanted.test(server) ? -1 : ranking.score(i, key);
      if (score > highest) {
        highest = score;
        best = server;
      }
    }
    return best;
  }

  /** Returns the key's first {@code count} homes, or as many as its best servers give. */
  List<Peer> homes(Key key, int count) {
    List<Peer> homes = new ArrayList<>(Math.min(count, ranking.depth));
    long word = ranking.of(key);
    for (int rank = 0; rank < ranking.depth && homes.size() < count; rank++) {
      Peer server = servers[ranking.numberAt(rank, word)];
      if (server != null) {
        homes.add(server);
      }
    }
    return homes;
  }

  /**
   * Returns the servers that should keep a key: its first home, and then those of its spares. No
   * zone has two until every zone has one.
   */
  List<Peer> keepers(Key key, int count) {
    List<Peer> keepers = new ArrayList<>(count);
    Predicate<Peer> another = server -> !keepers.contains(server);
    Predicate<Peer> inAnotherZone = server -> !hasZoneOf(server, keepers);
    while (keepers.size() < count) {
      Peer next = first(key, keepers.size() < zones() ? inAnotherZone : another);
      if (next == null) {
        break;
      }
      keepers.add(next);
    }
    return keepers;
  }

  private static boolean hasZoneOf(Peer server, List<Peer> others) {
    for (int i = 0; i < others.size(); i++) {
      if (others.get(i).zone.equals(server.zone)) {
        return true;
      }
    }
    return false;
  }

  private int zones() {
    int counted = zones;
    if (counted == 0) {
      counted = (int) servers().stream().map(server -> server.zone).distinct().count();
      zones = counted;
    }
    return counted;
  }

  List<Peer> servers() {
    List<Peer> included = new ArrayList<>();
    for (Peer server : servers) {
      if (server != null) {
        included.add(server);
      }
    }
    return included;
  }

  boolean isEmpty() {
    return servers().isEmpty();
  }

  /** Returns it with further servers left out, or itself if all are kept. */
  Placement only(Predicate<Peer> kept) {
    @Nullable Peer[] fewer = null;
    for (int i = 0; i < servers.length; i++) {
      Peer server = servers[i];
      if (server != null && !kept.test(server)) {
        fewer = fewer == null ? servers.clone() : fewer;
        fewer[i] = null;
      }
    }
    return fewer == null ? this : new Placement(ranking, fewer);
  }
}
