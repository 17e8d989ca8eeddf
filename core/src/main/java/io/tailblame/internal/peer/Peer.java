package io.tailblame.internal.peer;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A server of the cell, and what has been heard of it. Guarded by the pool's lock. */
final class Peer {
  static final long NO_PING = Long.MIN_VALUE;

  final String name;

  // As it last said.
  long run;
  Phase phase = Phase.STARTING;
  long capacityBytes;
  int format;

  /** The ids of its backends, in order, if it is another cell. Any thread may read them. */
  @SuppressWarnings("VolatileArrayField") // The array is replaced whole.
  volatile long[] backendIds = {};

  /** Whether a controller or a peer has said that it is in the cell. */
  boolean expected;

  /** Whether it has given this server every entry that it should. */
  boolean filledUs;

  /** The run of it to which this server has given every entry that it should. */
  long filledRun;

  /** Whether it answers promptly. It is home to no key until it has shown that it does. */
  boolean prompt;

  /** When it last answered. Its own asks do not count: a link can be cut one way. */
  long heardNanos;

  /** When it said that it is not stalling, if that is what it said last. */
  long steadyNanos = Long.MIN_VALUE;

  /** When the ping that it has yet to answer was sent. */
  long pingedNanos = NO_PING;

  /** By backend id, once it has been too slow to fetch for an ask. */
  final Map<Long, LateFetches> lateFetches = new HashMap<>();

  /** By backend id, if it is another cell. */
  final Map<Long, Letdowns> letdowns = new HashMap<>();

  /** How far it has heard of the drops that this server has for it. */
  final Map<DropLog.Section, DropLog.Cursor> drops = new HashMap<>();

  /**
   * How far it had heard when it stopped serving. It may have handed out the old values of later
   * drops, and its next process cannot say which.
   */
  final Map<DropLog.Section, Long> heardAtStop = new HashMap<>();

  long stoppedNanos;

  /** The ask that is being put together for it. */
  @Nullable Ask forming;

  Peer(String name) {
    this.name = name;
  }

  /** Returns whether it stands for one of the {@link OtherCells}, and not for a server. */
  boolean isCell() {
    return OtherCells.isCell(name);
  }

  /** Notes that its fetch for a search has failed, or is too late. */
  void letDown(Search search, long nowNanos) {
    if (isCell()) {
      letdowns.computeIfAbsent(search.pooled.id, id -> new Letdowns()).add(search.key, nowNanos);
    }
  }

  /** Returns whether misses are sent to it. */
  boolean holdsKeys() {
    return prompt && phase.holds();
  }

  /** Returns whether a fetch from this backend that is taking long there may well be lost. */
  boolean wasLateLately(long backendId, long nowNanos) {
    LateFetches late = lateFetches.get(backendId);
    return late != null && late.lately(nowNanos);
  }

  /** Returns whether it is overdue to hear of a drop, so that its values may be from before it. */
  boolean isBehindOnDrops(long backendId) {
    return hasSpoken()
        && !drops.isEmpty()
        && drops.entrySet().stream()
            .anyMatch(
                it ->
                    it.getKey().backendId == backendId && it.getValue().heard < it.getValue().due);
  }

  /** Notes that it is leaving, or has been found to have restarted without a word. */
  void stoppedServing(long nowNanos) {
    stoppedNanos = nowNanos;
    drops.forEach((section, cursor) -> heardAtStop.putIfAbsent(section, cursor.heard));
  }

  /** Returns whether others should pass it the drops that it has not heard from this server. */
  boolean needsDeputies() {
    return hasSpoken() || expected;
  }

  /** Returns whether it has ever given its status. */
  boolean hasSpoken() {
    return format > 0;
  }

  /**
   * Format 3 has a whole {@link Need} in an ask, and versions, encodings and several logs in an
   * {@link Outcome}.
   */
  boolean knowsFormatThree() {
    return format >= 3;
  }
}
