package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a server take only the asks that its loop keeps up with. Guarded by the pool's lock.
 *
 * <p>A page waits for the slowest of its asks, so one slow server would slow most of the fleet's
 * pages. Each server therefore says for what part of its keys it wants to be asked, and {@link
 * Homes} sends the other keys to a stand-in. The part is a <em>cut</em>, from none to {@link
 * #DEEPEST}: each step leaves 0.71 of the keys. Every server orders the keys alike, so a key still
 * has one fetcher, and no key moves between two servers that are equally slow.
 *
 * <p>The server times its own loop, and deepens its cut while asks keep having to wait for that.
 * The cause may be too much work, code that is not compiled yet, or a host that withholds its
 * cores. It still answers whatever it is asked.
 *
 * <p>A server cannot see that the network stalls on the way to it. So an asker gives the deepest
 * cut to a peer that has none and {@linkplain Relapses keeps falling silent}. The stand-ins then
 * ask that peer by their own ways, so its keys are not fetched again. See journal/intake.md.
 */
final class Intake {
  static final int WHOLE = 0;

  /** Leaves one key in 64, whose asks bring the askers news of a change. */
  static final int DEEPEST = 12;

  private static final Logger LOG = LoggerFactory.getLogger(Intake.class);

  /** A smaller fleet has too few spares, and too few servers, to stand in for one. */
  private static final int FEWEST_SERVERS = 6;

  private static final long PROBE_NANOS = MILLISECONDS.toNanos(10);

  /** With fewer asks in a tick, probes would cost more than the asks do. */
  private static final int FEWEST_ASKS = 8;

  /** A tick is late if an ask that came at a random moment of it would have waited this long. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(1);

  /** A late tick halves the part, and one that is this many times as late quarters it. */
  private static final int VERY_LATE = 6;

  /** Is a bit for each of the last three ticks. One pause makes only one of them late. */
  private static final int RECENT_TICKS = 0b111;

  // News may be lost, so a cut is repeated to those who ask, and lapses if it is not.
  private static final long REPEAT_NANOS = SECONDS.toNanos(1);
  private static final long LAPSE_NANOS = SECONDS.toNanos(5);

  private static final int PLACE_BITS = 16;

  /** For each cut, the first place that it leaves out. */
  private static final int[] PLACES_TAKEN = new int[DEEPEST + 1];

  static {
    for (int cut = WHOLE; cut <= DEEPEST; cut++) {
      PLACES_TAKEN[cut] = (int) StrictMath.pow(2, PLACE_BITS - cut / 2.0);
    }
  }

  private final Members members;
  private final LongConsumer probeIn;

  /** When each peer that has a cut last said so, or was given it. */
  private final Map<Peer, Long> cutPeers = new LinkedHashMap<>();

  private int asks;
  private boolean wantsProbes;
  private boolean probing;
  private long probeDueNanos;
  private double meanWaitNanos;
  private int lateTicks;
  private boolean warned;

  /** Takes, as {@code probeIn}, what calls {@link #probe} on the loop after a delay. */
  Intake(Members members, LongConsumer probeIn) {
    this.members = members;
    this.probeIn = probeIn;
  }

  /** Returns whether a server wants to be asked for a key. Any thread may call it. */
  static boolean takes(Peer server, Key key) {
    int cut = server.cut;
    // The lowest bits of the hash give a key's reach.
    return cut == WHOLE || (int) key.hash() >>> PLACE_BITS < PLACES_TAKEN[cut];
  }

  boolean isWhole() {
    return members.self.cut == WHOLE;
  }

  /** Starts from a cut, as a new process should. A prompt loop undoes the deepest in 3 s. */
  void beginAt(int cut) {
    members.self.cut = mayCut() ? cut : WHOLE;
  }

  /** Notes an ask, and tells its sender of this server's cut if it may not know. */
  void askedBy(@Nullable Peer asker, long nowNanos) {
    asks++;
    if (asker == null) {
      return;
    }
    int cut = members.self.cut;
    if (cut != asker.toldCut || (cut != WHOLE && nowNanos - asker.toldCutNanos > REPEAT_NANOS)) {
      asker.toldCut = cut;
      asker.toldCutNanos = nowNanos;
      members.tell(asker);
    }
  }

  /** Takes the cut in a peer's status, which also ends each silence. */
  void heard(Peer peer, int cut, long nowNanos) {
    if (peer.avoided) {
      return;
    }
    if (cut == WHOLE && peer.isCurrent() && peer.relapses.areMany(nowNanos) && mayAvoidOneMore()) {
      peer.relapses.excuseUntil(nowNanos + LAPSE_NANOS);
      peer.avoided = true;
    }
    peer.cut = peer.avoided ? DEEPEST : cut;
    if (peer.takesAllAsks()) {
      cutPeers.remove(peer);
    } else {
      cutPeers.put(peer, nowNanos);
    }
  }

  /** If many peers seem to stall, or its own loop does, the trouble is probably this server's. */
  private boolean mayAvoidOneMore() {
    long avoided = cutPeers.keySet().stream().filter(peer -> peer.avoided).count();
    return isWhole() && avoided < (members.peers().size() + 1) / FEWEST_SERVERS;
  }

  /** A stall catches asks in proportion to its length, and each waits for half of it. */
  void probe(long nowNanos) {
    double lateNanos = Math.max(0, nowNanos - probeDueNanos);
    meanWaitNanos += lateNanos / StallHistory.TICK_NANOS * lateNanos / 2;
    probing = false;
    keepProbing(nowNanos);
  }

  void tick(long nowNanos) {
    cutPeers.forEach(
        (peer, heardNanos) -> {
          if (nowNanos - heardNanos > LAPSE_NANOS) {
            peer.cut = WHOLE;
            peer.avoided = false;
          }
        });
    cutPeers.keySet().removeIf(Peer::takesAllAsks);

    members.self.cut = mayCut() ? nextCut(members.self.cut) : WHOLE;
    logChange();
    wantsProbes = mayCut() && (asks >= FEWEST_ASKS || !isWhole());
    asks = 0;
    meanWaitNanos = 0;
    keepProbing(nowNanos);
  }

  private int nextCut(int cut) {
    boolean late = meanWaitNanos > LATE_NANOS;
    lateTicks = (lateTicks << 1 | (late ? 1 : 0)) & RECENT_TICKS;
    if (Integer.bitCount(lateTicks) < 2) {
      return late ? cut : Math.max(WHOLE, cut - 1);
    }
    int steps = meanWaitNanos > VERY_LATE * LATE_NANOS ? 4 : 2;
    return late ? Math.min(DEEPEST, cut + steps) : cut;
  }

  private boolean mayCut() {
    return members.peers().size() + 1 >= FEWEST_SERVERS;
  }

  private void keepProbing(long nowNanos) {
    if (wantsProbes && !probing) {
      probing = true;
      probeDueNanos = nowNanos + PROBE_NANOS;
      probeIn.accept(PROBE_NANOS);
    }
  }

  private void logChange() {
    if (!warned && members.self.cut == DEEPEST && Integer.bitCount(lateTicks) > 1) {
      warned = true;
      LOG.info("This server is short of processor time, so its peers ask others for its keys");
    } else if (warned && isWhole()) {
      warned = false;
      LOG.info("This server's peers ask it for all its keys again");
    }
  }
}
