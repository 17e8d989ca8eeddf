package io.tailblame.internal.peer;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.freshness.Verdict;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The latest verdict on each feed, whether or not its backend is open here. A peer that was away
 * may come back with entries from before any of them. Guarded by the pool's lock.
 *
 * <p>The note has each {@linkplain PooledBackend#id backend's id} and mark (8 bytes each). The next
 * process takes those verdicts as just over, and finds any time that is left in its own proofs.
 */
final class KnownVerdicts {
  /** Bounds those of backends that are not open. */
  private static final int MOST_UNOPENED = 4096;

  private static final long REPEAT_NANOS = StallHistory.TICK_NANOS;

  private record Heard(Verdict verdict, long nanos) {
    Verdict at(long nowNanos) {
      return new Verdict(verdict.mark(), verdict.leftNanos() - (nowNanos - nanos));
    }
  }

  private final DiskTier disks;
  private final Map<Long, Heard> unopened = new LinkedHashMap<>();
  private final Map<Long, Heard> passedOn = new LinkedHashMap<>();
  private BackendTable open = BackendTable.EMPTY;
  private ByteBuffer written;

  KnownVerdicts(DiskTier disks, long nowNanos) {
    this.disks = disks;
    this.written = disks.verdicts.read();
    for (ByteBuffer in = written.duplicate(); in.hasRemaining(); ) {
      hear(in.getLong(), new Verdict(in.getLong(), 0), nowNanos);
    }
  }

  /** Takes the verdicts of the backends that have gone, and tells those that have come. */
  void setBackends(BackendTable all, long nowNanos) {
    BackendTable before = open;
    open = BackendTable.EMPTY;
    before.all.stream()
        .filter(it -> all.get(it.id) != it)
        .forEach(it -> hear(it.id, it.freshness.checks().verdict(nowNanos), nowNanos));
    open = all;
    for (PooledBackend backend : all.all) {
      Heard heard = unopened.remove(backend.id);
      if (heard != null) {
        backend.freshness.hear(heard.at(nowNanos), nowNanos);
      }
    }
    save(nowNanos);
  }

  void hear(long backendId, Verdict verdict, long nowNanos) {
    PooledBackend backend = open.get(backendId);
    Heard before = unopened.get(backendId);
    if (backend != null) {
      backend.freshness.hear(verdict, nowNanos);
    } else if (before == null
        ? isOne(verdict) && unopened.size() < MOST_UNOPENED
        : before.verdict.mark() < verdict.mark()) {
      unopened.put(backendId, new Heard(verdict, nowNanos));
    }
  }

  /**
   * Returns whether to pass on what has been heard of a backend that is not open. A later mark is
   * passed on at once, and a repeat only now and then, so nothing goes round for ever.
   */
  boolean mayPassOn(long subject, Verdict verdict, long nowNanos) {
    Heard last = passedOn.get(subject);
    boolean due =
        last == null
            ? passedOn.size() < MOST_UNOPENED
            : verdict.mark() > last.verdict.mark() || nowNanos - last.nanos > REPEAT_NANOS;
    if (due) {
      passedOn.put(subject, new Heard(verdict, nowNanos));
    }
    return due;
  }

  private static boolean isOne(Verdict verdict) {
    return verdict.mark() != 0 || verdict.leftNanos() > 0;
  }

  /** Returns them by their backends' ids. */
  Map<Long, Verdict> all(long nowNanos) {
    Map<Long, Verdict> known = new LinkedHashMap<>();
    unopened.forEach((id, heard) -> known.put(id, heard.at(nowNanos)));
    open.all.forEach(it -> known.put(it.id, it.freshness.checks().verdict(nowNanos)));
    known.values().removeIf(it -> !isOne(it));
    return known;
  }

  /** Writes the note, if it has changed. */
  void save(long nowNanos) {
    Map<Long, Verdict> known = all(nowNanos);
    ByteBuffer next = ByteBuffer.allocate(known.size() * 2 * Long.BYTES);
    known.forEach((id, verdict) -> next.putLong(id).putLong(verdict.mark()));
    if (!next.flip().equals(written)) {
      boolean taken = disks.verdicts.replace(next.duplicate());
      written = taken ? next : written;
      disks.lineage.noteRecorded(this, taken);
      disks.sync(() -> {});
    }
  }
}
