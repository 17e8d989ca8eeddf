package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.store.Note;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The changes to groups that one backend's values on disk have not been swept for. It is dated by
 * those values' stamps, and is kept as a {@link GroupLog}. One thread at a time may change it, and
 * any thread may read it, with no lock.
 *
 * <p>A sweep removes the values that the changes so far have ended, and those changes are then let
 * go. So the table stays small, and never has to end a value whose group has not changed.
 */
final class DiskGroups {
  private static final int NO_SWEEP = -1;

  /** The changes since the sweep that is under way began, and those from before. */
  private record Tables(LatestTimes recent, LatestTimes swept) {}

  private final Allowance allowance;
  private final Note log;
  private volatile Tables tables;
  private int changes;
  private int sweptBytes = NO_SWEEP;

  /** Whether the log had no room for a change that is in {@code recent}, or in {@code swept}. */
  private boolean recentUnlogged;

  private boolean sweptUnlogged;

  /** Starts with the changes that the last process left. */
  DiskGroups(Note log, Allowance allowance) {
    this.allowance = allowance;
    this.log = log;
    tables = new Tables(new LatestTimes(allowance), new LatestTimes(allowance));
    for (ByteBuffer in = log.read(); in.hasRemaining(); changes++) {
      tables.recent.put(in.getLong(), in.getLong());
    }
  }

  /** Returns the latest stamp that a change to the key's groups has ended. */
  long endedUpTo(Key key) {
    Tables now = tables;
    return Math.max(endedUpTo(key, now.recent), endedUpTo(key, now.swept));
  }

  private static long endedUpTo(Key key, LatestTimes table) {
    return table.newestNanos() == LatestTimes.NEVER
        ? LatestTimes.NEVER
        : WildcardHashes.latestFor(key, table::get);
  }

  /** Ends these groups' values, up to a stamp. */
  void add(List<Key> wildcards, long stamp) {
    wildcards.forEach(wildcard -> tables.recent.put(WildcardHashes.of(wildcard), stamp));
    changes += wildcards.size();
    recentUnlogged |= !log.append(GroupLog.write(wildcards, stamp));
  }

  /** Returns whether the next process would learn of every change. */
  boolean areAllLogged() {
    return !recentUnlogged && !sweptUnlogged;
  }

  /** Returns how many changes a sweep that began now would let go, or 0 if one is under way. */
  int awaitingSweep() {
    return sweptBytes == NO_SWEEP ? changes : 0;
  }

  void beginSweep() {
    tables.swept.close();
    tables = new Tables(new LatestTimes(allowance), tables.recent);
    changes = 0;
    sweptBytes = log.length();
    sweptUnlogged = recentUnlogged;
    recentUnlogged = false;
  }

  void endSweep() {
    LatestTimes swept = tables.swept;
    tables = new Tables(tables.recent, new LatestTimes(allowance));
    swept.close(); // A reader that still has it gets too late an answer, which costs one hit.
    boolean unused = log.replace(log.read().position(sweptBytes));
    sweptBytes = NO_SWEEP;
    sweptUnlogged = false;
  }

  void close() {
    tables.recent.close();
    tables.swept.close();
  }
}
