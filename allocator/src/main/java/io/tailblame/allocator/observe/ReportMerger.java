package io.tailblame.allocator.observe;

import io.tailblame.internal.stats.Measurements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges servers' cumulative reports into observations of the fleet.
 *
 * <p>A server's rates come from two of its reports and its own clock, so a report that is lost,
 * late or out of step with the controller biases nothing. A server with no new report is taken to
 * go on as before for a few seconds. After that it is unheard: it lowers the coverage by the pages
 * that it last served, and the rest stand in for it. But if a new server has appeared since it fell
 * silent, that one is taken to have replaced it, or their pages would be counted twice.
 *
 * <p>One thread at a time. Every time is on the caller's clock.
 */
public final class ReportMerger {
  private static final long CARRIED_NANOS = 3_500_000_000L;
  private static final long FORGOTTEN_NANOS = 600_000_000_000L;

  /** A shorter stretch has too few events to give a rate, so it waits for the next report. */
  private static final long SHORTEST_NANOS = 50_000_000L;

  private record Silent(String name, long receivedNanos, double pagesPerSecond) {}

  private static final class Server {
    long appearedNanos;
    long incarnation;
    long sequence;
    long receivedNanos;
    long measuredNanos;
    double pagesPerSecond;
    Measurements newest;

    /** The stretch that was last observed; or only its end, for a server that just appeared. */
    @Nullable Measurements from;

    Measurements to;

    Server(Measurements first, long nowNanos) {
      appearedNanos = nowNanos;
      newest = first;
      to = first;
    }

    boolean isSilent(long nowNanos) {
      return nowNanos - receivedNanos > CARRIED_NANOS;
    }

    boolean hasNewStretch() {
      return newest.nanos() - to.nanos() >= SHORTEST_NANOS;
    }
  }

  private final Map<String, Server> servers = new TreeMap<>();

  /** When each server that only another controller has heard was last heard. */
  private final Map<String, Long> expected = new TreeMap<>();

  private final Set<String> replaced = new HashSet<>();
  private long observedNanos = -1;

  /**
   * Takes a report, unless a later one from the same incarnation came first.
   *
   * @param incarnation differs each time the server starts; it need not grow
   * @param ageNanos how long ago the report was measured, as far as the caller can tell
   * @return whether it was taken
   */
  public boolean accept(
      String server,
      long incarnation,
      long sequence,
      Measurements measurements,
      long ageNanos,
      long nowNanos) {
    Server known = servers.get(server);
    if (known == null) {
      known = new Server(measurements, nowNanos);
      servers.put(server, known);
      known.appearedNanos = expected.remove(server) == null ? nowNanos : Long.MIN_VALUE;
    } else if (known.incarnation != incarnation) {
      known.from = null;
      known.to = measurements;
    } else if (sequence <= known.sequence) {
      return false;
    }
    known.incarnation = incarnation;
    known.sequence = sequence;
    known.newest = measurements;
    if (known.hasNewStretch()) {
      known.from = null; // It will not be needed again, and is a third of a controller's memory.
    }
    known.receivedNanos = nowNanos;
    known.measuredNanos = nowNanos - Math.max(0, ageNanos);
    if (observedNanos < 0) {
      observedNanos = nowNanos;
    }
    return true;
  }

  /** Stops counting a server that has left. One that is silent for ten minutes goes by itself. */
  public void forget(String server) {
    servers.remove(server);
    expected.remove(server);
  }

  /**
   * Takes the servers that another controller counted, and when it last heard each. They are
   * unheard until they report, and replace nobody. Any other silent server had been replaced.
   */
  public void expect(Map<String, Long> heardNanos, long nowNanos) {
    servers.keySet().removeIf(name -> !hears(name, nowNanos) && !heardNanos.containsKey(name));
    expected.clear();
    heardNanos.forEach(
        (name, nanos) -> {
          Server known = servers.get(name);
          if (known == null) {
            expected.put(name, nanos);
          } else {
            known.appearedNanos = Long.MIN_VALUE;
          }
        });
  }

  /** Returns whether a server counts as part of the fleet, heard or not. */
  public boolean counts(String server) {
    return (servers.containsKey(server) || expected.containsKey(server))
        && !replaced.contains(server);
  }

  /** Returns whether a server's reports are recent enough to be in an observation. */
  public boolean hears(String server, long nowNanos) {
    Server known = servers.get(server);
    return known != null && !known.isSilent(nowNanos);
  }

  /** Returns the fleet since the last call. */
  public Observation observe(long nowNanos) {
    long sinceNanos = observedNanos < 0 ? 0 : nowNanos - observedNanos;
    observedNanos = nowNanos;
    servers.values().removeIf(server -> nowNanos - server.receivedNanos > FORGOTTEN_NANOS);
    expected.values().removeIf(nanos -> nowNanos - nanos > FORGOTTEN_NANOS);
    var sum = new FleetSum();
    List<Silent> silent = new ArrayList<>();
    expected.forEach((name, nanos) -> silent.add(new Silent(name, nanos, 0)));
    for (Map.Entry<String, Server> entry : servers.entrySet()) {
      Server server = entry.getValue();
      boolean isNew = server.hasNewStretch();
      if (isNew) {
        server.from = server.to;
        server.to = server.newest;
      }
      if (server.from != null && (isNew || !server.isSilent(nowNanos))) {
        long newNanos =
            isNew ? Math.min(CARRIED_NANOS, server.to.nanos() - server.from.nanos()) : 0;
        server.pagesPerSecond =
            sum.add(
                entry.getKey(), server.from, server.to, nowNanos - server.measuredNanos, newNanos);
      } else if (server.isSilent(nowNanos)) {
        silent.add(new Silent(entry.getKey(), server.receivedNanos, server.pagesPerSecond));
      } else {
        sum.addUnheard(server.pagesPerSecond);
      }
    }
    addUnlessReplaced(silent, sum, nowNanos);
    return sum.finish(sinceNanos / 1e9);
  }

  /** Pairs the latest to fall silent with the latest to appear, and so on back. */
  private void addUnlessReplaced(List<Silent> silent, FleetSum sum, long nowNanos) {
    replaced.clear();
    if (silent.isEmpty()) {
      return;
    }
    long[] appeared =
        servers.values().stream()
            .filter(server -> !server.isSilent(nowNanos))
            .mapToLong(server -> server.appearedNanos)
            .sorted()
            .toArray();
    int unpaired = appeared.length;
    silent.sort(Comparator.comparingLong(Silent::receivedNanos).reversed());
    for (Silent server : silent) {
      if (unpaired > 0 && appeared[unpaired - 1] > server.receivedNanos) {
        unpaired--;
        replaced.add(server.name);
      } else {
        sum.addUnheard(server.pagesPerSecond);
      }
    }
  }
}
