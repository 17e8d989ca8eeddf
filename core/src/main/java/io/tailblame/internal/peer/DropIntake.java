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

  /** It holds this much of the drops that came early, and has the rest sent again. */
  private static final int MAX_EARLY_BYTES = 2 * DropLog.STREAM_BYTES;

  private static final int MAX_EARLY_RUNS = 1024;

  /** A stream was found to go past what had been heard of it. */
  private record Lack(long nanos, long heard, boolean asked) {}

  private final DropLog log;
  private final KeptDrops kept;
  private final Map<Long, Lack> lacks = new HashMap<>();

  /** Runs whose frames overtook an earlier frame, oldest first. */
  private final List<DropRun> early = new ArrayList<>();

  private int earlyBytes;

  DropIntake(DropLog log, KeptDrops kept) {
    this.kept = kept;
    this.log = log;
  }

  /** A run that comes early ends its values at once, but is logged only when its turn comes. */
  void take(DropRun run, BackendTable backends, long nowNanos) {
    if (!isInOrder(run)) {
      apply(run, run.after(), backends);
      early.add(run);
      earlyBytes += DropLog.heapBytes(run);
      while (earlyBytes > MAX_EARLY_BYTES || early.size() > MAX_EARLY_RUNS) {
        takeEarly(0);
      }
      return;
    }
    for (DropRun next = run; next != null; next = nextInOrder(run.streamId())) {
      long heard = log.heard(next.streamId());
      if (next.through() > heard) {
        apply(next, heard, backends); // Its backend may have opened since it came.
        log.add(next, nowNanos);
        kept.add(next, nowNanos);
      }
    }
  }

  private static void apply(DropRun run, long heard, BackendTable backends) {
    PooledBackend backend = backends.forDrops(run.backendId());
    if (backend != null) {
      run.applyTo(backend.freshness, heard);
    }
  }

  private boolean isInOrder(DropRun run) {
    return run.followsLoss() || run.after() <= log.heard(run.streamId());
  }

  private @Nullable DropRun nextInOrder(long streamId) {
    for (int i = 0; i < early.size(); i++) {
      if (early.get(i).streamId() == streamId && isInOrder(early.get(i))) {
        return takeEarly(i);
      }
    }
    return null;
  }

  private DropRun takeEarly(int index) {
    DropRun run = early.remove(index);
    earlyBytes -= DropLog.heapBytes(run);
    return run;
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
