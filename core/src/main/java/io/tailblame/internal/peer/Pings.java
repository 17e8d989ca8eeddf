package io.tailblame.internal.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses whom a server pings on each tick, from a budget that is the same in a fleet of any size.
 * Guarded by the pool's lock. See journal/upkeep.md.
 *
 * <p>Peers that need a ping wait in one of three lines: the silent, the slow, and the prompt ones
 * that are being followed. Each line has its own budget, so a lost zone does not delay a live peer.
 * Beyond those, one peer is probed on every other tick, if it has answered nothing for a while. A
 * busy server's asks so stand in for all its probes.
 *
 * <p>Only good news makes pings go faster. Each peer that turns prompt earns one for the next in
 * line, so a network that has healed is swept at the pace of its round trips, and a full one is not
 * filled further.
 */
final class Pings {
  /** How many peers of each line are pinged on a tick, and how many are looked at. */
  private static final int PINGS_A_LINE = 8;

  private static final int LOOKS_A_LINE = 64;

  /**
   * A server whose own ticks come late, or half of whose pongs do, doubts itself and its network
   * before its peers. More pings would only make both slower.
   */
  private static final int PINGS_IN_TROUBLE = 1;

  private static final int TICKS_A_PROBE = 2;

  /** What the pings are for. */
  interface Pinger {
    void ping(Peer peer, long nowNanos);

    /** Returns whether a prompt peer's status is about to change. */
    boolean isOnTheMove(Peer peer);

    /** Takes a peer that has left its pings unanswered for too long. */
    void lapsed(Peer peer, long nowNanos);
  }

  private final Pinger pinger;
  private final Random random;
  private final Set<Peer> silent = new LinkedHashSet<>();
  private final Set<Peer> slow = new LinkedHashSet<>();
  private final Set<Peer> followed = new LinkedHashSet<>();

  /** Those that may owe a pong. */
  private final Set<Peer> awaited = new LinkedHashSet<>();

  private List<Peer> all = List.of();

  /** A bit for each of the latest pongs, set if it was late. */
  private int latePongs;

  private int nextProbed;
  private int ticks;

  Pings(Pinger pinger, long seed) {
    this.pinger = pinger;
    random = new Random(seed);
  }

  /** Shuffles them, so that servers do not probe in step. */
  void setPeers(Collection<Peer> peers) {
    all = new ArrayList<>(peers);
    Collections.shuffle(all, random);
  }

  void forget(Peer peer) {
    List.of(silent, slow, followed, awaited).forEach(line -> line.remove(peer));
  }

  /** Puts a peer in the line that suits its health, if any. It keeps its place if it is there. */
  void lineUp(Peer peer) {
    PeerHealth health = peer.health;
    keep(silent, peer, !health.answers());
    keep(slow, peer, health.answers() && !health.isPrompt());
    keep(followed, peer, health.isPrompt() && (health.isDoubted() || pinger.isOnTheMove(peer)));
  }

  private static void keep(Set<Peer> line, Peer peer, boolean belongs) {
    if (belongs) {
      line.add(peer);
    } else {
      line.remove(peer);
    }
  }

  void pinged(Peer peer) {
    awaited.add(peer);
    lineUp(peer);
  }

  void ponged(boolean late) {
    latePongs = (latePongs << 1) | (late ? 1 : 0);
  }

  /** Spends the ping that a peer has earned by turning prompt. */
  void pingNext(long nowNanos) {
    Set<Peer> line = slow.isEmpty() ? silent : slow;
    serve(line, 1, peer -> peer.health.mayBePingedAgain(nowNanos), nowNanos);
  }

  void tick(boolean steady, long nowNanos) {
    int budget =
        steady && Integer.bitCount(latePongs) < Integer.SIZE / 2 ? PINGS_A_LINE : PINGS_IN_TROUBLE;
    findLapses(nowNanos);
    serve(silent, budget, peer -> true, nowNanos);
    serve(slow, budget, peer -> peer.health.hasBackedOff(nowNanos), nowNanos);
    int left =
        serve(followed, budget, peer -> isFollowed(peer) && !peer.health.owesPong(), nowNanos);
    serve(
        followed,
        left,
        peer -> isFollowed(peer) && peer.health.mayBePingedAgain(nowNanos),
        nowNanos);
    if (++ticks % TICKS_A_PROBE == 0) {
      probe(nowNanos);
    }
  }

  private void probe(long nowNanos) {
    for (int looks = Math.min(LOOKS_A_LINE, all.size()); looks > 0; looks--) {
      Peer peer = all.get(Math.floorMod(nextProbed++, all.size()));
      if (peer.health.needsProbe(peer.hearing.metNanos, nowNanos)) {
        peer.health.doubt(nowNanos);
        pinger.ping(peer, nowNanos);
        break;
      }
    }
  }

  private boolean isFollowed(Peer peer) {
    lineUp(peer);
    return followed.contains(peer);
  }

  /**
   * Sends the first peers of a line to its end, and pings those of them that are due.
   *
   * @return what is left of the budget
   */
  private int serve(Set<Peer> line, int budget, Predicate<Peer> due, long nowNanos) {
    int left = budget;
    for (int looks = Math.min(LOOKS_A_LINE, line.size()); looks > 0 && left > 0; looks--) {
      Peer peer = takeFirst(line);
      line.add(peer);
      if (due.test(peer)) {
        left--;
        pinger.ping(peer, nowNanos);
      }
    }
    return left;
  }

  private void findLapses(long nowNanos) {
    for (int looks = Math.min(LOOKS_A_LINE, awaited.size()); looks > 0; looks--) {
      Peer peer = takeFirst(awaited);
      if (peer.health.ignoresUpkeep(nowNanos)) {
        pinger.lapsed(peer, nowNanos);
      } else if (peer.health.owesPong()) {
        awaited.add(peer);
      }
    }
  }

  private static Peer takeFirst(Set<Peer> line) {
    Iterator<Peer> peers = line.iterator();
    Peer first = peers.next();
    peers.remove();
    return first;
  }
}
