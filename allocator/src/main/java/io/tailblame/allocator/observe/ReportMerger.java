package io.tailblame.allocator.observe;

import io.tailblame.internal.stats.Measurements;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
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

  private static final class Server {
    final long appearedNanos;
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
    var sum = new FleetSum();
    List<Server> silent = new ArrayList<>();
    for (Map.Entry<String, Server> entry : servers.entrySet()) {
      Server server = entry.getValue();
      boolean isNew = server.hasNewStretch();
      if (isNew) {
        server.from = server.to;
        server.to = server.newest;
      }
      if (server.from != null && (isNew || !server.isSilent(nowNanos))) {
        server.pagesPerSecond =
            sum.add(entry.getKey(), server.from, server.to, nowNanos - server.measuredNanos);
      } else if (server.isSilent(nowNanos)) {
        silent.add(server);
      } else {
        sum.addUnheard(server.pagesPerSecond);
      }
    }
    addUnlessReplaced(silent, sum, nowNanos);
    return sum.finish(sinceNanos / 1e9);
  }

  /** Pairs the latest to fall silent with the latest to appear, and so on back. */
  private void addUnlessReplaced(List<Server> silent, FleetSum sum, long nowNanos) {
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
    silent.sort(Comparator.<Server>comparingLong(server -> server.receivedNanos).reversed());
    for (Server server : silent) {
      if (unpaired > 0 && appeared[unpaired - 1] > server.receivedNanos) {
        unpaired--;
      } else {
        sum.addUnheard(server.pagesPerSecond);
      }
    }
  }
}
