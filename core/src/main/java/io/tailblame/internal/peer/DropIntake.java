package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.freshness.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes other servers' drops into the log, each once and in its stream's order, and applies them.
 * Guarded by the pool's lock.
 */
final class DropIntake {
  /** One server is given this long to send what is missing, before all are asked. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private static final int MAX_EARLY_RUNS = 8;

  /** A stream was found to go past what had been heard of it. */
  private record Lack(long nanos, long heard, boolean asked) {}

  private final DropLog log;
  private final KeptDrops kept;
  private final Map<Long, Lack> lacks = new HashMap<>();

  /** Runs whose frames overtook an earlier frame. */
  private final List<DropRun> early = new ArrayList<>();

  DropIntake(DropLog log, KeptDrops kept) {
    this.kept = kept;
    this.log = log;
  }

  void take(DropRun run, BackendTable backends, long nowNanos) {
    early.add(run);
    for (DropRun next = nextInOrder(); next != null; next = nextInOrder()) {
      long heard = log.heard(next.streamId());
      if (next.through() > heard) {
        PooledBackend backend = backends.forDrops(next.backendId());
        if (backend != null) {
          next.applyTo(backend.freshness, heard);
        }
        log.add(next, nowNanos);
        kept.add(next, nowNanos);
      }
    }
    if (early.size() > MAX_EARLY_RUNS) {
      early.remove(0);
    }
  }

  private @Nullable DropRun nextInOrder() {
    for (int i = 0; i < early.size(); i++) {
      DropRun run = early.get(i);
      if (run.followsLoss() || run.after() <= log.heard(run.streamId())) {
        return early.remove(i);
      }
    }
    return null;
  }

  /**
   * Returns whether to ask a server for the rest of a stream. Many servers offer the same drops,
   * and one that has lost some of them is not the first choice.
   */
  boolean asksFor(long streamId, long lostThere, long nowNanos) {
    long heard = log.heard(streamId);
    Lack lack = lacks.get(streamId);
    boolean overdue = lack != null && nowNanos - lack.nanos > PATIENCE_NANOS;
    if (lack == null || (overdue && lack.heard < heard)) {
      lack = new Lack(nowNanos, heard, false);
    } else if (overdue || lack.asked) {
      return overdue;
    }
    boolean asks = heard == 0 || heard >= lostThere;
    lacks.put(streamId, new Lack(lack.nanos, heard, asks));
    return asks;
  }

  void tick(long nowNanos) {
    lacks.values().removeIf(lack -> nowNanos - lack.nanos > Lease.NANOS);
  }
}
