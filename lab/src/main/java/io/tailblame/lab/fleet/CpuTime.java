package io.tailblame.lab.fleet;

import java.util.EnumMap;
import java.util.Map;

/**
 * What some processes have used.
 *
 * @param cpuNanos processor time, for each role that has a process among them
 * @param compilingNanos the part of the servers' time that went to the JIT compilers
 */
public record CpuTime(Map<Role, Long> cpuNanos, long compilingNanos) {
  public static final CpuTime NONE = new CpuTime(Map.of(), 0);

  public CpuTime plus(CpuTime other) {
    return plus(other, 1);
  }

  public CpuTime minus(CpuTime earlier) {
    return plus(earlier, -1);
  }

  private CpuTime plus(CpuTime other, int sign) {
    Map<Role, Long> sum = new EnumMap<>(Role.class);
    sum.putAll(cpuNanos);
    other.cpuNanos.forEach((role, nanos) -> sum.merge(role, sign * nanos, Long::sum));
    return new CpuTime(sum, compilingNanos + sign * other.compilingNanos);
  }

  /** Returns the time of the cache's own processes. */
  public long cacheNanos() {
    return cpuNanos.entrySet().stream()
        .filter(used -> used.getKey().isCache())
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
