package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a long {@link Round}, which are checked against the drops that arrive while it waits.
 * A drop would otherwise have only 2 s less the round's deadline in which to reach every server.
 */
final class TakenKeys {
  /** A drop arrives in time for any round that is this short. */
  private static final long SHORT_ROUND_NANOS = MILLISECONDS.toNanos(500);

  private final long beganNanos;
  private final Map<Backend, List<Key>> keys = new HashMap<>(2);

  private TakenKeys(long beganNanos) {
    this.beganNanos = beganNanos;
  }

  /** Returns null for a round that needs no check. */
  static @Nullable TakenKeys of(long beganNanos, long endsNanos) {
    return endsNanos - beganNanos > SHORT_ROUND_NANOS ? new TakenKeys(beganNanos) : null;
  }

  void add(Backend backend, Key key) {
    keys.computeIfAbsent(backend, unused -> new ArrayList<>()).add(key);
  }

  /** Returns until when the drops that have arrived so far let their values be served. */
  long undroppedUntilNanos() {
    long untilNanos = Long.MAX_VALUE;
    for (Map.Entry<Backend, List<Key>> each : keys.entrySet()) {
      long nanos = each.getKey().freshness.undroppedUntilNanos(each.getValue(), beganNanos);
      untilNanos = Math.min(untilNanos, nanos);
    }
    return Math.max(untilNanos, beganNanos + SHORT_ROUND_NANOS);
  }
}
