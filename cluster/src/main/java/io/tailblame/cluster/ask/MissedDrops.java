package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Link;
import io.tailblame.source.Wildcards;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks after the servers that a drop would pass by. Thread-safe.
 *
 * <ul>
 *   <li>A server with no peers hears an operator's drops only from a controller. So when it links,
 *       it is told those that this controller has made since it last reported, or else all of them.
 *   <li>Of two processes with one name, only one is asked. If they have no peers, the other is told
 *       each drop too. Otherwise they miss their peers' drops as well, and each is told that.
 * </ul>
 */
public final class MissedDrops {
  /** Of earlier drops only the backend is remembered, and all its keys are dropped. */
  static final int MOST_REMEMBERED = 256;

  /** A report may be this old, and a drop that was sent as it left may have gone unread. */
  private static final long SLACK_NANOS = SECONDS.toNanos(5);

  /** The reports of a process that has ended may be read for a moment after its successor's. */
  private static final long OVERLAP_NANOS = SECONDS.toNanos(3);

  private static final long FORGOTTEN_NANOS = HOURS.toNanos(1);

  private record Made(DropQuestion drop, long nanos) {}

  /** The process at the other end of a link, and when its first and its latest report came. */
  private record Run(Link link, ServerId server, long firstNanos, long lastNanos) {
    boolean overlaps(Run other) {
      long nanos = Math.min(lastNanos, other.lastNanos) - Math.max(firstNanos, other.firstNanos);
      return nanos >= OVERLAP_NANOS
          && lastNanos - other.lastNanos < SLACK_NANOS
          && !server.equals(other.server);
    }

    boolean hasNoPeers() {
      return server.peerAddress() == null;
    }
  }

  private final Asker asker;
  private final Deque<Made> recent = new ArrayDeque<>();
  private final Map<String, Made> earlier = new HashMap<>();
  private final Map<String, Map<Link, Run>> linked = new HashMap<>();

  /** When each server with no peers last reported, on a link that has closed. */
  private final Map<String, Long> leftNanos = new HashMap<>();

  public MissedDrops(Asker asker) {
    this.asker = asker;
  }

  /** Takes a drop that the linked servers are about to be asked to make. */
  public synchronized void add(DropQuestion drop, long nowNanos) {
    recent.add(new Made(drop, nowNanos));
    if (recent.size() > MOST_REMEMBERED) {
      Made oldest = recent.remove();
      var whole = new DropQuestion(oldest.drop.backend(), List.of(Wildcards.EVERYTHING));
      earlier.put(whole.backend(), new Made(whole, oldest.nanos));
    }
    linked.values().stream()
        .flatMap(runs -> runs.values().stream())
        .filter(run -> run.hasNoPeers() && !asker.asksOn(run.link))
        .forEach(run -> asker.tell(drop, run.link));
  }

  public synchronized void reported(ServerId server, Link link, long nowNanos) {
    Map<Link, Run> runs = linked.computeIfAbsent(link.remoteName(), name -> new HashMap<>(2));
    Run before = runs.get(link);
    Run run = new Run(link, server, before == null ? nowNanos : before.firstNanos, nowNanos);
    runs.put(link, run);
    if (before == null && run.hasNoPeers()) {
      Long left = leftNanos.remove(link.remoteName());
      repeatSince(left == null ? Long.MIN_VALUE : left - SLACK_NANOS, link);
    }
    if (runs.size() > 1 && runs.values().stream().anyMatch(run::overlaps)) {
      asker.tell(new NamesakeNotice(), link);
    }
  }

  private void repeatSince(long nanos, Link link) {
    List<Made> all = new ArrayList<>(earlier.values());
    all.addAll(recent);
    all.stream().filter(made -> made.nanos >= nanos).forEach(made -> asker.tell(made.drop, link));
  }

  public synchronized void closed(Link link) {
    Map<Link, Run> runs = linked.get(link.remoteName());
    Run run = runs == null ? null : runs.remove(link);
    if (runs != null && runs.isEmpty()) {
      linked.remove(link.remoteName());
      // One that was not here for long may not have read what was repeated.
      if (run != null && run.hasNoPeers() && run.lastNanos - run.firstNanos >= SLACK_NANOS) {
        leftNanos.put(link.remoteName(), run.lastNanos);
      }
    }
  }

  public synchronized void forgetOld(long nowNanos) {
    leftNanos.values().removeIf(nanos -> nowNanos - nanos > FORGOTTEN_NANOS);
  }
}
