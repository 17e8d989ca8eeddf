package io.tailblame.internal.peer;

import java.util.HashMap;
import java.util.Map;

/** A server of the cell, and what has been heard of it. Guarded by the pool's lock. */
final class Peer {
  /** Keeps the names of cells apart from those of servers, which are on one line. */
  static final String CELL_PREFIX = "cell\n";

  final String name;
  final PeerHealth health = new PeerHealth();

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

  /** When it said that it is not stalling, if that is what it said last. */
  long steadyNanos = Long.MIN_VALUE;

  /** How far it has heard of the drops that this server has for it. */
  final Map<DropLog.Section, DropLog.Cursor> drops = new HashMap<>();

  /**
   * How far it had heard when it stopped serving. It may have handed out the old values of later
   * drops, and its next process cannot say which.
   */
  final Map<DropLog.Section, Long> heardAtStop = new HashMap<>();

  long stoppedNanos;

  /** The id of the last ask that was begun for it. */
  long latestAskId;

  Peer(String name) {
    this.name = name;
  }

  /** Returns whether a name stands for another cell, and not for a server. */
  static boolean isCell(String name) {
    return name.startsWith(CELL_PREFIX);
  }

  boolean isCell() {
    return isCell(name);
  }

  /** Returns whether misses are sent to it. */
  boolean holdsKeys() {
    return health.isPrompt() && phase.holds();
  }

  /** Returns whether it is overdue to hear of a drop, so that its values may be from before it. */
  boolean isBehindOnDrops(PooledBackend backend) {
    return hasSpoken()
        && !drops.isEmpty()
        && drops.entrySet().stream()
            .anyMatch(it -> it.getKey().backendId == backend.nameId && it.getValue().isOverdue());
  }

  /** Returns whether it is overdue to hear of a drop of any backend. */
  boolean isBehindOnDrops() {
    return drops.values().stream().anyMatch(DropLog.Cursor::isOverdue);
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

  /** Format 4 takes drops by {@link PooledBackend#nameId}. */
  boolean knowsFormatFour() {
    return format >= 4;
  }
}
