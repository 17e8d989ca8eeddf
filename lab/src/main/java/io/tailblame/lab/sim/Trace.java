package io.tailblame.lab.sim;

import io.tailblame.internal.store.Usage;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Writes a row of CSV for each backend at intervals: what it held, and what that did to it. */
final class Trace {
  private static final String HEADER =
      "time_s,backend,share,held,copies,lookups_per_s,hit_ratio,fetches_per_s,slowdown,"
          + "utilisation,slow_pages_blocked";

  private record Totals(long lookups, long misses, long fetches, long offeredNanos, long blocked) {}

  private final World world;
  private final List<SimBackend> backends;
  private final List<SimServer> servers;
  private final PrintWriter out;
  private final long periodNanos;
  private final Totals[] before;

  Trace(
      World world,
      List<SimBackend> backends,
      List<SimServer> servers,
      PrintWriter out,
      long periodNanos) {
    this.world = world;
    this.backends = backends;
    this.servers = servers;
    this.out = out;
    this.periodNanos = periodNanos;
    before = new Totals[backends.size()];
    Arrays.fill(before, new Totals(0, 0, 0, 0, 0));
  }

  void start(Host observer) {
    out.println(HEADER);
    observer.repeat(periodNanos, periodNanos, () -> writeRows(observer.nanos()));
  }

  private void writeRows(long nanos) {
    if (nanos > world.scenario.endNanos()) {
      return;
    }
    List<Map<String, Usage>> usages =
        servers.stream().map(SimServer::usage).filter(usage -> !usage.isEmpty()).toList();
    double seconds = periodNanos / 1e9;
    for (SimBackend backend : backends) {
      String name = backend.spec.name();
      Totals then = before[backend.index];
      Totals now = totals(backend);
      double lookups = (double) (now.lookups() - then.lookups());
      out.printf(
          Locale.ROOT,
          "%.1f,%s,%.5f,%.5f,%.5f,%.0f,%.4f,%.0f,%.2f,%.3f,%d%n",
          nanos / 1e9,
          name,
          partOfCache(usages, name, Usage::targetBytes),
          partOfCache(usages, name, Usage::heldBytes),
          partOfCache(usages, name, Usage::copyBytes),
          lookups / seconds,
          1 - (now.misses() - then.misses()) / Math.max(1, lookups),
          (now.fetches() - then.fetches()) / seconds,
          world.timeline.slowdown(backend.index, nanos),
          (now.offeredNanos() - then.offeredNanos())
              / ((double) periodNanos * backend.spec.workers()),
          now.blocked() - then.blocked());
      before[backend.index] = now;
    }
    out.flush();
  }

  private Totals totals(SimBackend backend) {
    int index = backend.index;
    return new Totals(
        servers.stream().mapToLong(server -> server.tally.lookups[index]).sum(),
        servers.stream().mapToLong(server -> server.tally.misses[index]).sum(),
        backend.fetches(),
        backend.offeredNanos(),
        servers.stream().mapToLong(server -> server.tally.slowPagesBlocked[index]).sum());
  }

  private double partOfCache(
      List<Map<String, Usage>> usages, String backend, ToLongFunction<Usage> bytes) {
    return usages.stream().map(usage -> usage.get(backend)).mapToLong(bytes).average().orElse(0)
        / world.scenario.cacheBytes();
  }
}
