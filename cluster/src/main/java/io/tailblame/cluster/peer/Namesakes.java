package io.tailblame.cluster.peer;

import io.netty.buffer.Unpooled;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds two running processes that have one name, and tells both. Only the links' loop may call it.
 *
 * <p>Each hello has its process's random number. A restart also leaves links to two processes for a
 * while, so such links are probed, and count only if both processes are heard after that.
 */
final class Namesakes {
  /** Is never 0, which release 0.9.0 gives. */
  final long process = new SecureRandom().nextLong() | 1;

  private final String self;
  private final Introductions.Sender sender;
  private final Runnable foundOwn;

  /** The process at the other end of each link, by its name. */
  private final Map<String, Map<PeerLink, Long>> processes = new HashMap<>();

  /** For each name that two processes have given, when its links were last probed. */
  private final Map<String, Long> probedNanos = new HashMap<>();

  /** Takes what to run when this server has a link with a namesake of its own. */
  Namesakes(String self, Introductions.Sender sender, Runnable foundOwn) {
    this.self = self;
    this.sender = sender;
    this.foundOwn = foundOwn;
  }

  void add(PeerLink link, long itsProcess) {
    String name = link.peer.name;
    processes.computeIfAbsent(name, unused -> new HashMap<>(2)).put(link, itsProcess);
    if (clashesSince(name, Long.MIN_VALUE)) {
      probedNanos.put(name, Long.MAX_VALUE);
    }
  }

  void remove(PeerLink link) {
    processes.computeIfPresent(
        link.peer.name,
        (name, links) -> {
          links.remove(link);
          return links.isEmpty() ? null : links;
        });
  }

  /** Is called once a second. */
  void tick(long nowNanos) {
    probedNanos.keySet().removeIf(name -> !clashesSince(name, Long.MIN_VALUE));
    for (String name : List.copyOf(probedNanos.keySet())) {
      Long lastNanos = probedNanos.put(name, nowNanos);
      boolean proved = lastNanos != null && clashesSince(name, lastNanos);
      for (PeerLink link : linksOf(name).keySet()) {
        sender.send(link, Records.PROBE, 0, Unpooled.EMPTY_BUFFER);
        if (proved && link.link.format() >= Records.FORMAT) {
          sender.send(link, Records.NAMESAKE, 0, Unpooled.EMPTY_BUFFER);
        }
      }
      if (proved && name.equals(self)) {
        foundOwn.run();
      }
    }
  }

  private Map<PeerLink, Long> linksOf(String name) {
    return processes.getOrDefault(name, Map.of());
  }

  /** Returns whether two processes of this name have been heard since an instant. */
  private boolean clashesSince(String name, long nanos) {
    Set<Long> heard = new HashSet<>(name.equals(self) ? Set.of(process) : Set.of());
    linksOf(name)
        .forEach(
            (link, itsProcess) -> {
              if (link.heardNanos > nanos) {
                heard.add(itsProcess);
              }
            });
    return heard.size() > 1;
  }
}
