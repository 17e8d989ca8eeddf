package io.tailblame.lab.sim;

import io.tailblame.store.Usage;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Writes a row of CSV for each backend at intervals: what it held, and what that did to it. */
final class Trace {
  private static final String HEADER =
      "time_s,backend,share,held,copies,lookups_per_s,hit_ratio,fetches_per_s,slowdown,"
          + "utilisation,slow_pages_blocked";

  private record Totals(long lookups, long misses, long fetches, long offeredNanos, long blocked) {
    static Totals of(SimBackend b) {
      return new Totals(b.lookups, b.misses, b.fetches, b.offeredNanos(), b.slowPagesBlocked);
    }
  }

  private final World world;
  private final SimBackend[] backends;
  private final List<SimServer> servers;
  private final PrintWriter out;
  private final long periodNanos;
  private final Totals[] before;

  Trace(World world, SimBackend[] backends, List<SimServer> servers, PrintWriter out, long period) {
    this.world = world;
    this.backends = backends;
    this.servers = servers;
    this.out = out;
    this.periodNanos = period;
    before = List.of(backends).stream().map(Totals::of).toArray(Totals[]::new);
  }

  void start() {
    out.println(HEADER);
    world.outside.repeat(periodNanos, periodNanos, this::writeRows);
  }

  private void writeRows() {
    if (world.nanos() > world.scenario.endNanos()) {
      return;
    }
    List<Map<String, Usage>> usages =
        servers.stream().map(SimServer::usage).filter(usage -> !usage.isEmpty()).toList();
    double seconds = periodNanos / 1e9;
    for (int i = 0; i < backends.length; i++) {
      String name = backends[i].spec.name();
      Totals now = Totals.of(backends[i]);
      double lookups = (double) (now.lookups() - before[i].lookups());
      out.printf(
          Locale.ROOT,
          "%.1f,%s,%.5f,%.5f,%.5f,%.0f,%.4f,%.0f,%.2f,%.3f,%d%n",
          world.nanos() / 1e9,
          name,
          partOfCache(usages, name, Usage::targetBytes),
          partOfCache(usages, name, Usage::heldBytes),
          partOfCache(usages, name, Usage::copyBytes),
          lookups / seconds,
          1 - (now.misses() - before[i].misses()) / Math.max(1, lookups),
          (now.fetches() - before[i].fetches()) / seconds,
          world.timeline.slowdown(i, world.nanos()),
          (now.offeredNanos() - before[i].offeredNanos())
              / ((double) periodNanos * backends[i].spec.workers()),
          now.blocked() - before[i].blocked());
      before[i] = now;
    }
    out.flush();
  }

  private double partOfCache(
      List<Map<String, Usage>> usages, String backend, ToLongFunction<Usage> bytes) {
    return usages.stream().map(usage -> usage.get(backend)).mapToLong(bytes).average().orElse(0)
        / world.scenario.cacheBytes();
  }
}
