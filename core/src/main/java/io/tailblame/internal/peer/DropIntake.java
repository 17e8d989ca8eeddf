package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.freshness.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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

  /** What such a run takes of the heap, beyond its drops. */
  private static final int RUN_BYTES = 256;

  /** A stream was found to go past what had been heard of it. */
  private record Lack(long nanos, long heard, boolean asked) {}

  /**
   * What was new of a run, and the log's positions before and after it.
   *
   * @param cameEarly whether it is of an earlier frame
   */
  record Logged(DropRun run, long before, long after, boolean cameEarly) {}

  private final DropLog log;
  private final KeptDrops kept;
  private final Map<Long, Lack> lacks = new HashMap<>();

  /** Runs whose frames overtook an earlier frame, by their streams and then in order. */
  private final Map<Long, NavigableMap<Long, DropRun>> early = new LinkedHashMap<>();

  private int earlyBytes;

  DropIntake(DropLog log, KeptDrops kept) {
    this.kept = kept;
    this.log = log;
  }

  /** Returns the runs that were logged, which are kept by then. */
  List<Logged> take(List<DropRun> runs, BackendTable backends, long nowNanos) {
    List<Logged> logged = new ArrayList<>(runs.size());
    List<DropRun> toKeep = new ArrayList<>(runs.size());
    for (DropRun run : runs) {
      if (!isInOrder(run)) {
        holdEarly(run, backends);
        continue;
      }
      boolean cameEarly = false;
      for (DropRun next = run; next != null; next = nextInOrder(run.streamId())) {
        long heard = log.heard(next.streamId());
        if (next.through() > heard) {
          long before = log.position();
          apply(next, heard, backends); // Its backend may have opened since it came.
          log.add(next, nowNanos);
          toKeep.add(next);
          logged.add(new Logged(next.since(heard), before, log.position(), cameEarly));
        }
        cameEarly = true;
      }
    }
    kept.add(toKeep, nowNanos);
    return logged;
  }

  /** A run that comes early ends its values at once, but is logged only when its turn comes. */
  private void holdEarly(DropRun run, BackendTable backends) {
    NavigableMap<Long, DropRun> runs = early.computeIfAbsent(run.streamId(), id -> new TreeMap<>());
    DropRun twin = runs.get(run.after());
    if (twin != null && twin.through() >= run.through()) {
      return;
    }
    apply(run, run.after(), backends);
    runs.put(run.after(), run);
    earlyBytes += heapBytes(run) - (twin == null ? 0 : heapBytes(twin));
    while (earlyBytes > MAX_EARLY_BYTES) {
      // A stream's latest drops are the likeliest to be in their sender's log still.
      forget(early.values().iterator().next().lastEntry().getValue());
    }
  }

  private static int heapBytes(DropRun run) {
    return RUN_BYTES + DropLog.heapBytes(run);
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
    NavigableMap<Long, DropRun> runs = early.isEmpty() ? null : early.get(streamId);
    DropRun first = runs == null ? null : runs.firstEntry().getValue();
    if (first == null || !isInOrder(first)) {
      return null;
    }
    forget(first);
    return first;
  }

  private void forget(DropRun run) {
    early.computeIfPresent(
        run.streamId(),
        (id, runs) -> {
          runs.remove(run.after());
          return runs.isEmpty() ? null : runs;
        });
    earlyBytes -= heapBytes(run);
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
