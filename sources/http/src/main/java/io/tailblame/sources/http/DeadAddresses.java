package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The addresses that have lately taken no connection. Any thread may call it.
 *
 * <p>A silent one would delay every new connection, so it is tried last.
 */
final class DeadAddresses {
  private static final long REMEMBER_NANOS = SECONDS.toNanos(60);

  private final Map<InetAddress, Long> failedNanos = new ConcurrentHashMap<>();

  void add(InetAddress address, long nowNanos) {
    failedNanos.put(address, nowNanos);
  }

  /** Returns the addresses in their order, but for those that failed: the latest of them last. */
  List<InetAddress> putLast(List<InetAddress> addresses, long nowNanos) {
    failedNanos.values().removeIf(nanos -> nowNanos - nanos > REMEMBER_NANOS);
    Map<InetAddress, Long> failed = Map.copyOf(failedNanos);
    return addresses.stream()
        .sorted(Comparator.comparingLong(address -> failed.getOrDefault(address, Long.MIN_VALUE)))
        .toList();
  }
}
