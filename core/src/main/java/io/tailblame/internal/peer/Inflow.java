package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The answers that are on their way to this server, and whether its link has room for more. Guarded
 * by the pool's lock, but for {@link #hasRoomFor}.
 *
 * <p>Peers <em>owe</em> the bytes that have been asked of them, which are guessed from each
 * backend's mean answer. Those bytes, over the rate at which bytes arrive, are the link's
 * <em>queue</em>, in time. A dead peer owes bytes too, so the queue counts only as far as answers
 * bear it out: bytes are still arriving, and most answers are that late. Such a queue does two
 * things.
 *
 * <ul>
 *   <li>It excuses the peers. Asking elsewhere would send each value over the same link twice.
 *   <li>Once it has stood at twice its target, it <em>limits</em> pages: a page may seek its misses
 *       only while the queue is under the target. Each answer lets the next page in, so the link
 *       stays busy at any speed, with nothing to configure.
 * </ul>
 *
 * <p>Slow or distant peers make answers late too. So a limit takes more proof: the queue must have
 * grown while the link delivered with no {@linkplain Lulls lull}, and not because asks {@linkplain
 * PeerClock waited} for the peers. The limit is also a trial. If asking for less idles the link and
 * leaves answers as late, it is lifted at once. Otherwise it ends half a second after the queue
 * last stood. See journal/full-links.md.
 */
final class Inflow {
  /** It is to be sampled at least this often while anything is owed. */
  static final long SAMPLE_NANOS = MILLISECONDS.toNanos(16);

  /** 4 Mbit/s. A trickle under this, such as upkeep, is no sign of a full link. */
  static final double LEAST_BYTES_A_NANO = 0.0005;

  private static final Logger LOG = LoggerFactory.getLogger(Inflow.class);

  /** The longest round trip for which a peer is worth asking. */
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(60);

  /** A late loop lengthens round trips with no queue on the link. It has its own gate. */
  private static final int LATENESSES_A_TRIP = 8;

  /**
   * Asks can queue behind this server's own answers, which refusing its pages does not shorten. By
   * its rate alone it would ask for ever less, and leave its peers the room to keep that queue
   * long. So it may be owed more: this many times what it falls short by while an ask is queued.
   */
  private static final double CLAIM = 4;

  /** The claim is at most this part of the best rate, or it would prolong a sudden jam. */
  private static final double MOST_CLAIMED = 0.35;

  private static final double ROOM_A_RANK = 1.5;
  private static final int MOST_RANKS = 2;

  private static final long STANDING_NANOS = 3 * SAMPLE_NANOS;
  private static final long LIMIT_LASTS_NANOS = MILLISECONDS.toNanos(500);
  private static final long SUSPECT_NANOS = SECONDS.toNanos(3);
  private static final long LONGEST_QUEUE_NANOS = MILLISECONDS.toNanos(500);
  private static final long MEMORY_NANOS = MINUTES.toNanos(1);

  private static final int BACKGROUND_BYTES = 512 << 10;

  // Routes change, so the shortest trip grows by 1 ns in so many with no limit, and at each lull.
  private static final int FORGETTING = 50;
  private static final long FORGOTTEN_A_LULL_NANOS = MILLISECONDS.toNanos(8);

  /** Packets come in bursts, so even a full link has gaps. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(10);

  private final PeerNetwork network;
  private final LongSupplier lateNanos;

  private long owedBytes;

  private final LatestTrips trips = new LatestTrips();

  /** The same trips, less the time that their asks were queued. */
  private final LatestTrips waysBack = new LatestTrips();

  private long overtakenNanos;

  private final Lulls inward = new Lulls();
  private final Lulls outward = new Lulls();
  private long departedBytes;
  private long departedNanos;

  /** The rate at which bytes arrived when the latest limit began. */
  private double fullBytesANano;

  /** The best rate under a limit. It fades. */
  private double bestBytesANano;

  /** How late answers were in the last lull, or the least since. The link did not cause that. */
  private long elsewhereNanos;

  private long shortestTripNanos = TARGET_NANOS;
  private long acknowledgedNanos;
  private long owingFromNanos;

  private long sampledNanos;
  private long sampledBytes;

  // The rate is their ratio. They cover only times when bytes were owed, and fade.
  private double arrivedBytes;
  private double arrivingNanos;

  private long flowedNanos = Long.MIN_VALUE;
  private long stoodNanos;
  private long limitedUntilNanos = Long.MIN_VALUE;
  private long warnsFromNanos = Long.MIN_VALUE;

  /** Is 0 while there is no limit. */
  private double limitBytes;

  private double lastLimitBytes;

  /** What is owed, over the limit. */
  private volatile double fullness;

  /** Takes what tells how late this server's event loop runs. */
  Inflow(PeerNetwork network, LongSupplier lateNanos) {
    this.network = network;
    this.lateNanos = lateNanos;
  }

  /** Returns whether a page of this rank may seek its misses. It takes no lock. */
  boolean hasRoomFor(int rank) {
    double now = fullness;
    return now == 0 || now < Math.pow(ROOM_A_RANK, Math.min(rank, MOST_RANKS));
  }

  boolean isLimited(long nowNanos) {
    return nowNanos < limitedUntilNanos;
  }

  /** Returns whether the link has been full within the last minute. */
  boolean isNarrow(long nowNanos) {
    return nowNanos - MEMORY_NANOS < limitedUntilNanos;
  }

  /** Returns how much may be asked for at once that no page waits for. */
  long backgroundBytes(long nowNanos) {
    if (!isNarrow(nowNanos)) {
      return BACKGROUND_BYTES;
    }
    return isLimited(nowNanos) ? 0 : Math.min(BACKGROUND_BYTES, (long) lastLimitBytes / 4);
  }

  /** Returns when the latest ask that any peer has acknowledged was sent. */
  long overtakenNanos() {
    return overtakenNanos;
  }

  void asked(long bytes, long nowNanos) {
    if (owedBytes == 0) {
      sampledNanos = nowNanos;
      sampledBytes = network.receivedBytes();
      owingFromNanos = nowNanos;
      stoodNanos = 0;
      if (!isLimited(nowNanos)) {
        inward.forget();
        arrivedBytes = 0;
        arrivingNanos = 0;
      }
    }
    owe(bytes, nowNanos);
  }

  /** Notes the first reply to an ask. That of a peer which was silent says nothing of the link. */
  void acknowledged(Ask ask, long queuedNanos, long nowNanos) {
    overtakenNanos = Math.max(overtakenNanos, ask.sentNanos);
    if (ask.awaited) {
      long tripNanos = nowNanos - ask.sentNanos;
      trips.add(ask.peer, tripNanos, nowNanos);
      waysBack.add(ask.peer, tripNanos - queuedNanos, nowNanos);
      long forgottenNanos =
          isLimited(nowNanos) ? 0 : Math.max(0, nowNanos - acknowledgedNanos) / FORGETTING;
      shortestTripNanos = Math.min(tripNanos, shortestTripNanos + forgottenNanos);
      acknowledgedNanos = nowNanos;
    }
  }

  /** Notes that bytes which were owed have come, or will not. */
  void settled(long bytes, long nowNanos) {
    if (bytes > 0 && bytes == owedBytes && isLimited(nowNanos)) {
      measureRate(nowNanos);
    }
    owe(-bytes, nowNanos);
  }

  private void owe(long bytes, long nowNanos) {
    owedBytes += bytes;
    if (limitBytes > 0) {
      limitBytes = isLimited(nowNanos) ? limitBytes : 0;
      fullness = limitBytes == 0 ? 0 : owedBytes / limitBytes;
    }
  }

  /** Measures the queue, and returns how long it may keep any peer's answer. */
  long sample(long nowNanos) {
    if (owedBytes == 0) {
      return 0;
    }
    long sinceNanos = nowNanos - sampledNanos;
    long bytes = measureRate(nowNanos);
    double bytesANano =
        arrivingNanos == 0
            ? LEAST_BYTES_A_NANO
            : Math.max(LEAST_BYTES_A_NANO, arrivedBytes / arrivingNanos);
    long queueNanos = (long) (owedBytes / bytesANano);
    long tripNanos = trips.medianNanos(nowNanos);
    long backNanos = waysBack.medianNanos(nowNanos);
    long thereNanos = tripNanos - backNanos;
    // A large answer takes long to bear the queue out, and meanwhile nothing overtakes it.
    long seenNanos = Math.max(tripNanos, Math.min(queueNanos, nowNanos - overtakenNanos));
    elsewhereNanos = Math.min(elsewhereNanos, seenNanos);
    long targetNanos = TARGET_NANOS + LATENESSES_A_TRIP * lateNanos.getAsLong();
    boolean isBusyOutward = isBusyOutward(nowNanos);
    if (inward.add(bytes, sinceNanos) && !isBusyOutward) {
      onLull(seenNanos, targetNanos, nowNanos);
    }
    if (flowedNanos < nowNanos - (isLimited(nowNanos) ? 2 * TARGET_NANOS : GAP_NANOS)) {
      stoodNanos = 0;
      return 0;
    }
    // A link that is full both ways delays asks about as much as answers. Twice that is allowed.
    long atPeersNanos = isBusyOutward ? 0 : Math.max(0, thereNanos - 2 * backNanos);
    // The trips are older than the queue, which may have grown since, so it is split as they were.
    double linksPart = 1 - (double) atPeersNanos / (tripNanos + GAP_NANOS);
    long baseNanos = isLimited(nowNanos) || isBusyOutward ? distanceNanos() : elsewhereNanos;
    boolean stands = linksPart * Math.min(queueNanos, seenNanos) - baseNanos > targetNanos / 2.0;
    // One pause of this process counts for no more than one sample.
    stoodNanos = stands ? stoodNanos + Math.min(sinceNanos, SAMPLE_NANOS) : 0;
    boolean isProved =
        linksPart * queueNanos - baseNanos > 2 * targetNanos
            && (isBusyOutward || inward.busyNanos() >= 2 * TARGET_NANOS);
    if (stoodNanos >= STANDING_NANOS && (isLimited(nowNanos) || isProved)) {
      fullBytesANano = isLimited(nowNanos) ? fullBytesANano : bytesANano;
      bestBytesANano = isNarrow(nowNanos) ? bestBytesANano : 0;
      limitedUntilNanos = nowNanos + LIMIT_LASTS_NANOS;
      warn(bytesANano, nowNanos);
    }
    if (isLimited(nowNanos)) {
      limitBytes = bytesANano * (targetNanos + distanceNanos());
      limitBytes += claimedRate(bytesANano, sinceNanos) * Math.min(thereNanos, TARGET_NANOS);
      lastLimitBytes = limitBytes;
      owe(0, nowNanos);
      seenNanos = Math.max(seenNanos, TARGET_NANOS);
    } else {
      seenNanos -= Math.max(0, atPeersNanos - TARGET_NANOS);
    }
    return 2 * Math.min(seenNanos, LONGEST_QUEUE_NANOS);
  }

  /**
   * Returns the {@link #CLAIM} for a rate that is below the best that the link has lately shown.
   */
  private double claimedRate(double bytesANano, long sinceNanos) {
    double fadedBytesANano = bestBytesANano * MEMORY_NANOS / (MEMORY_NANOS + sinceNanos);
    bestBytesANano = Math.max(bytesANano, fadedBytesANano);
    return Math.min(CLAIM * (bestBytesANano - bytesANano), MOST_CLAIMED * bestBytesANano);
  }

  /**
   * Returns whether a link that was just found full is still busy on its way out. Asks then queue
   * behind this server's own answers, so a lull in what arrives does not clear the link.
   */
  private boolean isBusyOutward(long nowNanos) {
    if (nowNanos - SUSPECT_NANOS >= limitedUntilNanos) {
      return false;
    }
    long bytes = network.departedBytes() - departedBytes;
    long nanos = nowNanos - departedNanos;
    departedBytes += bytes;
    departedNanos = nowNanos;
    if (nanos > LIMIT_LASTS_NANOS) {
      outward.forget();
      return true; // It has yet to be watched.
    }
    return !outward.add(bytes, nanos) && outward.bytesANano() > fullBytesANano / 2;
  }

  /** The link has no queue now, so it is not what keeps the answers. */
  private void onLull(long seenNanos, long targetNanos, long nowNanos) {
    if (isLimited(nowNanos) && trips.medianNanos(nowNanos) > 2 * targetNanos) {
      limitedUntilNanos = Long.MIN_VALUE;
      owe(0, nowNanos);
    }
    shortestTripNanos += FORGOTTEN_A_LULL_NANOS;
    elsewhereNanos = Math.max(elsewhereNanos, Math.min(seenNanos, nowNanos - owingFromNanos));
  }

  /**
   * Returns the part of each round trip that no limit can shorten, and the target has no room for.
   */
  private long distanceNanos() {
    long nanos = Math.min(TARGET_NANOS, Math.min(shortestTripNanos, elsewhereNanos));
    return Math.max(0, nanos - TARGET_NANOS / 4);
  }

  /** Returns the bytes that have come since it was last called. */
  private long measureRate(long nowNanos) {
    long nanos = nowNanos - sampledNanos;
    long bytes = network.receivedBytes() - sampledBytes;
    sampledNanos = nowNanos;
    sampledBytes += bytes;
    double kept = (double) TARGET_NANOS / (TARGET_NANOS + nanos);
    arrivedBytes = kept * (arrivedBytes + bytes);
    arrivingNanos = kept * (arrivingNanos + nanos);
    if (bytes > nanos * LEAST_BYTES_A_NANO && nanos > 0) {
      flowedNanos = nowNanos;
    }
    return bytes;
  }

  private void warn(double bytesANano, long nowNanos) {
    if (nowNanos >= warnsFromNanos) {
      warnsFromNanos = nowNanos + MEMORY_NANOS;
      LOG.warn(
          "Pages need more from peers than the {} Mbit/s that reach this server, so some are being"
              + " refused. Give it fewer pages, a larger cache or a faster link",
          Math.round(bytesANano * 8000));
    }
  }
}
