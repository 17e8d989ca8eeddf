package io.tailblame.internal.stats;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that one server has counted since it started. Counts only grow, so the difference of any two
 * measurements is exact and one that is lost costs nothing. Immutable.
 *
 * @param nanos when it was taken, on the server's own clock
 * @param pages every page by {@link LatencyScale latency}, with failed ones in the last bucket
 * @param blockedByPeers pages that a peer held up the longest
 * @param blockedOutside pages that something outside the cache held up the longest
 */
public record Measurements(
    long nanos,
    long capacityBytes,
    Counts pages,
    long failedPages,
    Counts blockedByPeers,
    Counts blockedOutside,
    Map<String, BackendMeasurements> backends) {
  /** The most backends that a server may have. */
  public static final int MAX_BACKENDS = 1024;

  /** The longest name of a backend, in bytes of UTF-8. */
  public static final int MAX_NAME_BYTES = 255;

  public Measurements {
    backends = Collections.unmodifiableMap(new TreeMap<>(backends));
  }

  /** Returns a few hundred bytes for each backend, whatever the traffic. */
  public byte[] toBytes() {
    return MeasurementsCodec.encode(this);
  }

  /**
   * Reads what {@link #toBytes} wrote, and keeps the array.
   *
   * @throws IllegalArgumentException if the bytes are damaged or of another format version
   */
  public static Measurements fromBytes(byte[] bytes) {
    return MeasurementsCodec.decode(bytes);
  }
}
