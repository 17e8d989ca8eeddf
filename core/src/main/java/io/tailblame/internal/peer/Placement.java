package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each key's homes among some of a {@link Ranking}'s servers. Immutable. */
final class Placement {
  private final Ranking ranking;

  /** By number, and null for those left out. */
  private final @Nullable Peer[] servers;

  Placement(Ranking ranking, Predicate<Peer> included) {
    this.ranking = ranking;
    this.servers = new Peer[ranking.servers.size()];
    for (int i = 0; i < servers.length; i++) {
      Peer server = ranking.servers.get(i);
      servers[i] = included.test(server) ? server : null;
    }
  }

  /** Returns the key's first home, or null if every server is left out. */
  @Nullable Peer first(Key key) {
    long ranked = ranking.of(key);
    for (int left = ranking.depth; left > 0; left--, ranked >>>= Byte.SIZE) {
      Peer server = servers[(int) ranked & 0xff];
      if (server != null) {
        return server;
      }
    }
    return ranking.depth < servers.length ? bestOfTheRest(key) : null;
  }

  /** Loads the keys' rankings in one short loop, so that their waits for memory overlap. */
  void warm(Key[] keys, int count) {
    for (int i = 0; i < count; i++) {
      ranking.of(keys[i]);
    }
  }

  /** For when all of a key's best servers are left out, as while a cell grows many times over. */
  private @Nullable Peer bestOfTheRest(Key key) {
    Peer best = null;
    double highest = -1;
    for (int i = 0; i < servers.length; i++) {
      double score = servers[i] == null ? -1 : ranking.score(i, key);
      if (score > highest) {
        highest = score;
        best = servers[i];
      }
    }
    return best;
  }

  /** Returns the key's first {@code count} homes, or as many as it has. */
  List<Peer> homes(Key key, int count) {
    List<Peer> homes = new ArrayList<>(count);
    long ranked = ranking.of(key);
    for (int left = ranking.depth;
        left > 0 && homes.size() < count;
        left--, ranked >>>= Byte.SIZE) {
      Peer server = servers[(int) ranked & 0xff];
      if (server != null) {
        homes.add(server);
      }
    }
    return homes;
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

  /** Returns it with further servers left out. */
  Placement only(Predicate<Peer> kept) {
    List<Peer> included = servers();
    return new Placement(ranking, server -> included.contains(server) && kept.test(server));
  }
}
