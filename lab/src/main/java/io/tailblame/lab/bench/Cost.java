package io.tailblame.lab.bench;

import io.tailblame.lab.fleet.CpuTime;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reports what the processes used while pages were scored. */
final class Cost {
  /** Above this share of the cache's time, compiling distorts the cost of a lookup. */
  private static final double MAX_COMPILING_SHARE = 0.1;

  private final CpuTime usage;
  private final double nanos;
  private final double lookups;

  Cost(CpuTime usage, long durationNanos, double lookupsPerSecond) {
    this.usage = usage;
    this.nanos = (double) durationNanos;
    this.lookups = Math.max(1, lookupsPerSecond * durationNanos / 1e9);
  }

  Map<String, Object> figures() {
    Map<String, Double> cores = new LinkedHashMap<>();
    usage.cpuNanos().forEach((role, used) -> cores.put(role.label(), hundredths(used / nanos)));
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("cores", cores);
    figures.put("cpu_us_per_lookup", hundredths(usage.cacheNanos() / 1e3 / lookups));
    // A JVM with spare compiler threads ends them, and their time then drops out of the count.
    long compilingNanos = Math.max(0, usage.compilingNanos());
    figures.put("jit_us_per_lookup", hundredths(compilingNanos / 1e3 / lookups));
    return figures;
  }

  boolean stillCompiling() {
    return usage.compilingNanos() > MAX_COMPILING_SHARE * usage.cacheNanos();
  }

  private static double hundredths(double figure) {
    return Math.round(100 * figure) / 100.0;
  }
}
