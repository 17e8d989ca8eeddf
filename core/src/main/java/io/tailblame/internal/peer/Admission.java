package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.peer.Inquiry.Proof;
import io.tailblame.internal.peer.Inquiry.Result;
import io.tailblame.time.Clock;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the answers of the {@link RollCall} when this server may rely on what it holds, and
 * when its disk may confirm a drop. Guarded by the pool's lock. See docs/internals/drops.md.
 *
 * <pre>
 *   a start, or a lease runs out       a proof, if it was a member
 * --------------------------------> AWAY ---------------------------------> MEMBER
 *                                    | gives up, or was no member             ^
 *                                    '-------------> NEWCOMER ----------------'
 *                                                              a peer lists it
 * </pre>
 *
 * <p>A server that is away vouches for nobody, and leaves its saved roll as it is. Only a member
 * has a {@link DiskLease}.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);

  /** After a pause, a server waits this long for its peers, and then ends its entries. */
  private static final long WAKING_PATIENCE_NANOS = SECONDS.toNanos(10);

  /** A server with no disk gives its entries up if a peer is still missing after this long. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(60);

  /** It waits this much longer for each hundred peers, whose links take a while to form. */
  private static final long PATIENCE_A_HUNDRED_NANOS = SECONDS.toNanos(10);

  /** Machines take longer to come back than processes do, and a disk has far more to lose. */
  private static final long DISK_PATIENCE_NANOS = MINUTES.toNanos(Roll.DISK_MINUTES);

  private static final long NEVER = Long.MAX_VALUE;

  private final Members members;
  private final DiskTier disks;
  private final DropLog log;
  private final Roll roll;
  private final UnreadDrops unread;
  private final DiskLease lease;
  private final LongConsumer endValues;

  /** It goes by the roll while this server is away. Otherwise it follows a short pause. */
  private @Nullable Inquiry inquiry;

  /** The peers that it had when it was last running and up to date. */
  private Collection<Peer> lastPeers = List.of();

  /** Those of them that were running. It was cut off from the rest before any pause. */
  private List<Peer> lastRunning = List.of();

  private long wokeNanos;

  /** When the drops that peers of release 0.9.0 made before then will have come. */
  private long oldPeersHeardNanos = NEVER;

  /** A server that woke and got no proof must be none for the peers that were paused with it. */
  private long vouchesAfterNanos = Long.MIN_VALUE;

  /** When it last became away. Earlier answers may be out of date. */
  private long awayNanos;

  /** Whether it has lost no drop that it recorded, or has since made up for that. */
  private boolean whole;

  /** The peers that vouch and have listed it since, until it is a member. */
  private final Set<String> listers = new HashSet<>();

  private boolean listedByAMember;

  /** Takes what ends every value that is from before an instant. */
  Admission(
      Members members,
      DiskTier disks,
      DropLog log,
      Roll roll,
      UnreadDrops unread,
      LongConsumer endValues,
      Clock clock) {
    this.endValues = endValues;
    this.members = members;
    this.disks = disks;
    this.log = log;
    this.roll = roll;
    this.unread = unread;
    this.lease = new DiskLease(clock);
    this.whole = disks.lineage.wasUnbroken() || !disks.quarantine.isClosed();
    disks.noteInFleet(lease::isHeld);
    becomeAway(clock.nanos());
    settle(clock.nanos());
  }

  private void becomeAway(long nowNanos) {
    lease.revoke(nowNanos);
    awayNanos = nowNanos;
    listers.clear();
    listedByAMember = false;
    callRoll(nowNanos);
  }

  private void callRoll(long nowNanos) {
    inquiry = Inquiry.byRoll(roll.saved(), members.self.name, disks.hasDisk(), whole, nowNanos);
  }

  boolean isAway() {
    return inquiry != null && inquiry.byRoll;
  }

  /** Returns whether it has no need of answers. */
  boolean isSettled() {
    return inquiry == null && roll.isAdmitted();
  }

  /** Returns whether a peer's answer to a question of that time is too old to go by. */
  boolean isOutOfDate(long askedNanos) {
    return (isAway() || !roll.isAdmitted()) && askedNanos < awayNanos;
  }

  @Nullable Inquiry inquiry() {
    return inquiry;
  }

  Standing standingFor(String peer, long nowNanos) {
    // A server whose peers may soon let it go must be nobody's only way into the fleet.
    boolean leaving = disks.hasDisk() && members.self.phase == Phase.LEAVING;
    boolean present = !isAway() && !hasLapsed(nowNanos) && !leaving;
    return new Standing(
        disks.lineage.name(),
        disks.hasDisk(),
        present && !unread.areLikely(nowNanos) && nowNanos >= vouchesAfterNanos,
        roll.lists(peer),
        present && roll.isAdmitted());
  }

  private boolean hasLapsed(long nowNanos) {
    return disks.hasDisk() && lease.hasRunOut(nowNanos);
  }

  void tick(long nowNanos) {
    if (members.self.phase != Phase.LEAVING) {
      lease.extend(nowNanos);
    }
    if (inquiry != null) {
      inquiry.tick();
    }
    if (!unread.areLikely(nowNanos)) {
      lastRunning = members.peers().stream().filter(it -> Roll.isRunning(it, nowNanos)).toList();
    }
  }

  /** Takes the answer to a question that was asked at that time. */
  void take(Peer peer, Standing standing, @Nullable Proof proof, long askedNanos) {
    if (inquiry != null && askedNanos >= inquiry.beganNanos) {
      inquiry.take(peer, standing, proof);
    }
    if (!isSettled() && askedNanos >= awayNanos && standing.vouches() && standing.listsYou()) {
      listers.add(peer.name);
      listedByAMember |= standing.isListed();
    }
  }

  /**
   * Release 0.9.0 can give a woken server no proof. But its answer shows that the links are back,
   * and a drop then comes within the usual bound.
   */
  void takeOldAnswer(long askedNanos, long nowNanos) {
    if (askedNanos >= wokeNanos && oldPeersHeardNanos == NEVER) {
      oldPeersHeardNanos = nowNanos + Lease.USUAL_BOUND_NANOS;
    }
  }

  /** Acts on any pause, and on the answers so far. */
  void review(long nowNanos) {
    heedPauses(nowNanos);
    settle(nowNanos);
    if (unread.isBehind() && !unread.wokeLately(nowNanos)) {
      goOnWithNoProof(nowNanos);
    }
    if (isAway()) {
      return;
    }
    if (!roll.isAdmitted() && mayJoin(nowNanos)) {
      roll.admit();
    }
    if (roll.isAdmitted() || !roll.isEmpty()) {
      roll.save(nowNanos);
    }
    if (roll.isAdmitted()) {
      lease.grant();
    }
  }

  /** What was heard before a pause does not count after it. */
  private void heedPauses(long nowNanos) {
    boolean woke = unread.tick(nowNanos, !members.peers().isEmpty());
    if (woke) {
      wokeNanos = nowNanos;
      oldPeersHeardNanos = NEVER;
    }
    if (hasLapsed(nowNanos)) {
      becomeAway(nowNanos);
    } else if (woke && isAway()) {
      callRoll(nowNanos);
    } else if (woke) {
      inquiry = Inquiry.among(lastPeers, members.self.name, nowNanos);
    } else if (!unread.areLikely(nowNanos)) {
      inquiry = isAway() ? inquiry : null;
      lastPeers = members.peers();
    }
  }

  /**
   * No peer has vouched for a server that woke. If it has heard all those that were running before,
   * it is cut off from no more of the fleet than it was. Otherwise it may lack a drop.
   */
  private void goOnWithNoProof(long nowNanos) {
    if (oldPeersHeardNanos != NEVER) {
      if (nowNanos >= oldPeersHeardNanos) {
        unread.caughtUp();
      }
    } else if (inquiry != null && lastRunning.stream().allMatch(inquiry::isDoneWith)) {
      unread.caughtUp();
    } else if (!disks.quarantine.isClosed()
        && (inquiry == null || nowNanos - wokeNanos > WAKING_PATIENCE_NANOS)) {
      // In quarantine it waits on, since this would end the values there too.
      endValuesAfterPause(nowNanos);
      unread.caughtUp();
    }
  }

  private void endValuesAfterPause(long nowNanos) {
    LOG.warn(
        "This server was paused, and no peer has shown that it missed no drop. Its entries will"
            + " be fetched again as they are used");
    endValues.accept(nowNanos);
    vouchesAfterNanos = nowNanos + WAKING_PATIENCE_NANOS;
  }

  private void settle(long nowNanos) {
    Result result = inquiry == null ? Result.UNSETTLED : inquiry.settle(log);
    if (result == Result.PROVED) {
      inquiry = null;
      whole = true;
      unread.caughtUp();
      disks.quarantine.open();
    } else if (result == Result.BROKEN || nowNanos - awayNanos > patienceNanos()) {
      giveUp();
    }
  }

  private long patienceNanos() {
    return disks.hasDisk()
        ? DISK_PATIENCE_NANOS
        : PATIENCE_NANOS + roll.size() / 100 * PATIENCE_A_HUNDRED_NANOS;
  }

  /** Takes the news that a server which is away will get no proof. */
  void giveUp() {
    if (isAway()) {
      inquiry = null;
      whole = true;
      if (disks.quarantine.isClosed()) {
        disks.quarantine.giveUp();
      } else {
        disks.lineage.renew();
      }
      roll.startAfresh();
    }
  }

  /**
   * Newcomers may start a fleet, but not while most of the servers in their file are unmet. One
   * that no peer will list takes itself for the whole fleet in the end.
   */
  private boolean mayJoin(long nowNanos) {
    boolean startsAFleet =
        listers.isEmpty()
            ? roll.isEmpty() && members.peers().isEmpty() && !disks.expectsPeers.getAsBoolean()
            : 2 * (listers.size() + 1) >= disks.serversInFile;
    return listedByAMember || startsAFleet || nowNanos - awayNanos > DISK_PATIENCE_NANOS;
  }
}
