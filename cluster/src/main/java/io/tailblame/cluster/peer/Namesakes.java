package io.tailblame.cluster.peer;

import io.netty.buffer.Unpooled;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds two running processes that have one name, and tells both. Only the links' loop may call it.
 *
 * <p>Each hello has its process's random number. A restart also leaves links to two processes for a
 * while, so such links are probed, and count only if both processes answer. Any other frame could
 * have been on its way since before its process ended.
 */
final class Namesakes {
  /** Is never 0, which release 0.9.0 gives. */
  final long process = new SecureRandom().nextLong() | 1;

  /** The process at the other end of a link. */
  private static final class End {
    final long process;
    boolean answered;

    End(long process) {
      this.process = process;
    }
  }

  private final String self;
  private final Introductions.Sender sender;
  private final Runnable foundOwn;

  private final Map<String, Map<PeerLink, End>> endsByName = new HashMap<>();

  /** The names that two processes have given. */
  private final Set<String> doubted = new HashSet<>();

  /** Takes what to run when this server has a link with a namesake of its own. */
  Namesakes(String self, Introductions.Sender sender, Runnable foundOwn) {
    this.self = self;
    this.sender = sender;
    this.foundOwn = foundOwn;
  }

  void add(PeerLink link, long itsProcess) {
    String name = link.peer.name;
    endsByName.computeIfAbsent(name, unused -> new HashMap<>(2)).put(link, new End(itsProcess));
    if (clashes(name, end -> true)) {
      doubted.add(name);
    }
  }

  void remove(PeerLink link) {
    endsByName.computeIfPresent(
        link.peer.name,
        (name, ends) -> {
          ends.remove(link);
          return ends.isEmpty() ? null : ends;
        });
  }

  /** Takes an echo. Only the probes that test a link have the number 0. */
  void echoed(PeerLink link, long number) {
    End end =
        number == 0 && doubted.contains(link.peer.name) ? endsOf(link.peer.name).get(link) : null;
    if (end != null) {
      end.answered = true;
    }
  }

  /** Is called once a second. */
  void tick() {
    doubted.forEach(this::review);
    doubted.removeIf(name -> !clashes(name, end -> true));
  }

  private void review(String name) {
    boolean proved = clashes(name, end -> end.answered);
    endsOf(name)
        .forEach(
            (link, end) -> {
              end.answered = false;
              sender.send(link, Records.PROBE, 0, Unpooled.EMPTY_BUFFER);
              if (proved && link.link.format() >= Records.FORMAT) {
                sender.send(link, Records.NAMESAKE, 0, Unpooled.EMPTY_BUFFER);
              }
            });
    if (proved && name.equals(self)) {
      foundOwn.run();
    }
  }

  private Map<PeerLink, End> endsOf(String name) {
    return endsByName.getOrDefault(name, Map.of());
  }

  private boolean clashes(String name, Predicate<End> counts) {
    Set<Long> processes = new HashSet<>(name.equals(self) ? Set.of(process) : Set.of());
    endsOf(name).values().stream().filter(counts).forEach(end -> processes.add(end.process));
    return processes.size() > 1;
  }
}
