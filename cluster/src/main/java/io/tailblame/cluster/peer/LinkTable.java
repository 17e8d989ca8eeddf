package io.tailblame.cluster.peer;

import io.tailblame.cluster.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Open links by the name of their other end. A peer has two while one replaces the other, or if it
 * has two addresses; then the newest is used. Any thread may call it.
 */
final class LinkTable {
  private final Map<String, List<Link>> byName = new ConcurrentHashMap<>();

  void add(Link link) {
    byName.merge(
        link.remoteName(),
        List.of(link),
        (older, newest) -> {
          List<Link> all = new ArrayList<>(newest);
          all.addAll(older);
          return all;
        });
  }

  void remove(Link link) {
    byName.computeIfPresent(
        link.remoteName(),
        (name, links) -> {
          List<Link> rest = links.stream().filter(other -> !other.equals(link)).toList();
          return rest.isEmpty() ? null : rest;
        });
  }

  @Nullable Link get(String name) {
    List<Link> links = byName.get(name);
    return links == null ? null : links.get(0);
  }

  Set<String> names() {
    return byName.keySet();
  }
}
