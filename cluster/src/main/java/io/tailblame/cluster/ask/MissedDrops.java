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

  /** They are repeated all at once, so they must be far less than a link may hold. */
  private static final int MOST_BYTES = 1 << 20;

  /** A report may be this old, and a drop that was sent as it left may have gone unread. */
  private static final long SLACK_NANOS = SECONDS.toNanos(5);

  /** The reports of a process that has ended may be read for a moment after its successor's. */
  private static final long OVERLAP_NANOS = SECONDS.toNanos(3);

  private static final long FORGOTTEN_NANOS = HOURS.toNanos(1);

  private record Made(DropQuestion drop, long nanos) {
    long bytes() {
      return drop.keys().stream().mapToLong(key -> Integer.BYTES + key.length()).sum();
    }
  }

  /** A server that moves leaves a cache on its last machine, which has heard nothing since. */
  private record Keeper(String name, String machine) {
    static Keeper at(Link link) {
      return new Keeper(link.remoteName(), link.remoteMachine());
    }
  }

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

  /** When each server with no peers last reported, having read what was repeated to it. */
  private final Map<Keeper, Long> caughtUpNanos = new HashMap<>();

  private long recentBytes;

  public MissedDrops(Asker asker) {
    this.asker = asker;
  }

  /** Takes a drop that the linked servers are about to be asked to make. */
  public synchronized void add(DropQuestion drop, long nowNanos) {
    recent.add(new Made(drop, nowNanos));
    recentBytes += recent.getLast().bytes();
    while (recent.size() > MOST_REMEMBERED || recentBytes > MOST_BYTES) {
      Made oldest = recent.remove();
      recentBytes -= oldest.bytes();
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
      boolean isOnlyProcess = runs.values().stream().allMatch(each -> each.server.equals(server));
      Long since = isOnlyProcess ? caughtUpNanos.get(Keeper.at(link)) : null;
      repeatSince(since == null ? Long.MIN_VALUE : since - SLACK_NANOS, link);
    } else if (run.hasNoPeers() && nowNanos - run.firstNanos >= SLACK_NANOS) {
      caughtUpNanos.put(Keeper.at(link), nowNanos);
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
    if (runs != null && runs.remove(link) != null && runs.isEmpty()) {
      linked.remove(link.remoteName());
    }
  }

  public synchronized void forgetOld(long nowNanos) {
    caughtUpNanos.values().removeIf(nanos -> nowNanos - nanos > FORGOTTEN_NANOS);
  }
}
