package io.tailblame.internal.peer;

/**
 * What a new process and its fleet need of each other while its code is being compiled. Any thread
 * may call it.
 *
 * <p>A <em>cold</em> server says so in its status. It starts with few of its peers' asks, and is in
 * no hurry to take pages for as long as the warm servers can carry them. See
 * journal/warming-in-the-fleet.md.
 */
public final class Warming {
  /** How soon the fleet needs this server to take pages, from the least urgent on. */
  public enum Need {
    WHEN_WARM,

    /** Most of the warm servers are short of processor time. */
    SOON,

    /** Few servers are warm, or none. A slow page is then better than no page. */
    NOW
  }

  /** With fewer warm servers, each would have over two and a half times its usual pages. */
  private static final double FEWEST_WARM = 0.4;

  /** The cut of a server that keeps up with only half of its asks. */
  private static final int STRAINED_CUT = 2;

  /**
   * Leaves a quarter of the keys, and is undone in a second. It is for a server that has entries
   * which no other has, since their backends bear each second of the wait.
   */
  private static final int MISSED_CUT = 4;

  private final Object lock;
  private final Members members;
  private final Intake intake;

  /** Takes the pool's lock. */
  Warming(Object lock, Members members, Intake intake) {
    this.lock = lock;
    this.members = members;
    this.intake = intake;
  }

  /** Marks this server as cold. Call it before the server has met its peers. */
  public void begin() {
    synchronized (lock) {
      members.self.cold = true;
    }
  }

  /** Tells the fleet that this server carries its share. */
  public void end() {
    synchronized (lock) {
      members.self.cold = false;
      members.tellAll();
    }
  }

  /** Returns {@link Need#WHEN_WARM} until this server has looked for its peers. */
  public Need need() {
    synchronized (lock) {
      if (members.self.phase == Phase.STARTING) {
        return Need.WHEN_WARM;
      }
      int servers = 1;
      int warm = 0;
      int strained = 0;
      for (Peer peer : members.peers()) {
        // A cold loop may be late for a pong, so a peer counts for as long as it has a link.
        servers += peer.canBeRanked() ? 1 : 0;
        if (peer.canBeRanked() && peer.phase.holds() && !peer.cold) {
          warm++;
          strained += peer.cut >= STRAINED_CUT ? 1 : 0;
        }
      }
      if (warm < FEWEST_WARM * servers) {
        return Need.NOW;
      }
      return 2 * strained > warm ? Need.SOON : Need.WHEN_WARM;
    }
  }

  /** Returns whether its loop keeps up with all its peers' asks. */
  public boolean takesAllAsks() {
    synchronized (lock) {
      return intake.isWhole();
    }
  }

  /**
   * Notes that this server is about to be asked for its keys, and whether it came back with them.
   */
  void beginServing(boolean keptEntries) {
    if (members.self.cold && need() != Need.NOW) {
      intake.beginAt(keptEntries && mayHaveLostSpares() ? MISSED_CUT : Intake.DEEPEST);
    }
  }

  /** Returns whether a server that may keep this one's spares has been away too. */
  private boolean mayHaveLostSpares() {
    return members.peers().stream()
        .anyMatch(
            peer -> peer.cold && !(members.hasOtherCells() && peer.zone.equals(members.self.zone)));
  }
}
