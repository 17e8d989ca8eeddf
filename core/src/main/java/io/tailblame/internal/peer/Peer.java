package io.tailblame.internal.peer;

import java.util.Arrays;

/**
 * A server of the fleet, and what has been heard of it. Guarded by the pool's lock. {@link Homes}
 * reads its place and its backends with no lock, and is replaced whenever those change.
 */
final class Peer {
  final String name;
  final PeerHealth health = new PeerHealth();
  final Hearing hearing = new Hearing();
  final Relapses relapses = new Relapses();
  final PeerClock clock = new PeerClock();

  /** Whether it is of this server's cell. */
  boolean inCell = true;

  /** Names the servers that may be lost, or cut off, together with it. */
  String zone = "";

  // As it last said.
  long run;
  Phase phase = Phase.STARTING;
  long capacityBytes;
  int format;
  boolean cold;

  /** The ids of the backends that it pools, in order. */
  @SuppressWarnings("VolatileArrayField") // The array is replaced whole.
  volatile long[] backendIds = {};

  /** Whether it has given this server every entry that it should. */
  boolean filledUs;

  /** The run of it to which this server has given every entry that it should. */
  long filledRun;

  /** When it said that it is not stalling, if that is what it said last. */
  long steadyNanos = Long.MIN_VALUE;

  /** How few of its keys it wants to be asked for: see {@link Intake}. */
  volatile int cut = Intake.WHOLE;

  /** Whether it has that cut only here, because the way to it keeps stalling. */
  volatile boolean avoided;

  // What it was last told of this server's cut, in answer to an ask.
  int toldCut = Intake.WHOLE;
  long toldCutNanos;

  /** The id of the last ask that was begun for it. */
  long latestAskId;

  Peer(String name) {
    this.name = name;
  }

  /** Returns whether misses are sent to it. */
  boolean holdsKeys() {
    return health.isPrompt() && phase.holds() && canBeRanked();
  }

  boolean takesAllAsks() {
    return cut == Intake.WHOLE;
  }

  /** Returns whether entries are placed on it. */
  boolean receivesKeys() {
    return health.isPrompt() && phase.receives() && canBeRanked();
  }

  /** Returns whether it has given its status. */
  boolean canBeRanked() {
    return format > 0;
  }

  /** Returns whether it has said that it knows this release's messages, as 0.9.0 does not. */
  boolean isCurrent() {
    return format >= PeerStatus.FORMAT;
  }

  /** Returns whether it has entries yet to give this server. */
  boolean owesEntries() {
    return !filledUs && phase == Phase.SERVING && health.isPrompt() && canBeRanked();
  }

  boolean has(long backendId) {
    return Arrays.binarySearch(backendIds, backendId) >= 0;
  }
}
