package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the processes that report under one name. They miss their peers' drops, so each is told of
 * the other. Thread-safe.
 */
public final class SharedNames {
  /** A running process's latest report may be this old. */
  private static final long SLACK_NANOS = SECONDS.toNanos(5);

  /** The reports of a process that has ended may be read for a moment after its successor's. */
  private static final long OVERLAP_NANOS = SECONDS.toNanos(3);

  /** The process at the other end of a link, and when its first and its latest report came. */
  private record Run(ServerId server, long firstNanos, long lastNanos) {
    boolean overlaps(Run other) {
      long nanos = Math.min(lastNanos, other.lastNanos) - Math.max(firstNanos, other.firstNanos);
      return nanos >= OVERLAP_NANOS
          && lastNanos - other.lastNanos < SLACK_NANOS
          && !server.equals(other.server);
    }
  }

  private final Asker asker;
  private final Map<String, Map<Link, Run>> linked = new HashMap<>();

  public SharedNames(Asker asker) {
    this.asker = asker;
  }

  public synchronized void reported(ServerId server, Link link, long nowNanos) {
    Map<Link, Run> runs = linked.computeIfAbsent(link.remoteName(), name -> new HashMap<>(2));
    Run before = runs.get(link);
    Run run = new Run(server, before == null ? nowNanos : before.firstNanos, nowNanos);
    runs.put(link, run);
    if (runs.size() > 1 && runs.values().stream().anyMatch(run::overlaps)) {
      asker.tell(new NamesakeNotice(), link);
    }
  }

  public synchronized void closed(Link link) {
    Map<Link, Run> runs = linked.get(link.remoteName());
    if (runs != null && runs.remove(link) != null && runs.isEmpty()) {
      linked.remove(link.remoteName());
    }
  }
}
