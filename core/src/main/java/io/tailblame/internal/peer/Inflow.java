package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Arrays;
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
 * <p>The limit ends half a second after the queue last stood. See journal/full-links.md.
 */
final class Inflow {
  /** It is to be sampled at least this often while anything is owed. */
  static final long SAMPLE_NANOS = MILLISECONDS.toNanos(16);

  private static final Logger LOG = LoggerFactory.getLogger(Inflow.class);

  /** The longest round trip for which a peer is worth asking. */
  private static final long TARGET_NANOS = MILLISECONDS.toNanos(60);

  /** A late loop lengthens round trips with no queue on the link. It has its own gate. */
  private static final int LATENESSES_A_TRIP = 8;

  private static final double ROOM_A_RANK = 1.5;
  private static final int MOST_RANKS = 2;

  private static final long STANDING_NANOS = 3 * SAMPLE_NANOS;
  private static final long LIMIT_LASTS_NANOS = MILLISECONDS.toNanos(500);
  private static final long LONGEST_QUEUE_NANOS = MILLISECONDS.toNanos(500);
  private static final long MEMORY_NANOS = MINUTES.toNanos(1);

  private static final int BACKGROUND_BYTES = 512 << 10;

  /** 4 Mbit/s. A trickle under this, such as upkeep, is no sign of a full link. */
  private static final double LEAST_BYTES_A_NANO = 0.0005;

  /** Packets come in bursts, so even a full link has gaps. */
  private static final long GAP_NANOS = MILLISECONDS.toNanos(10);

  private final PeerNetwork network;
  private final LongSupplier lateNanos;

  private long owedBytes;

  private final LatestTrips withinCell = new LatestTrips();
  private final LatestTrips betweenCells = new LatestTrips();
  private long overtakenNanos;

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
      stoodNanos = 0;
      if (!isLimited(nowNanos)) {
        arrivedBytes = 0;
        arrivingNanos = 0;
      }
    }
    owe(bytes, nowNanos);
  }

  /** Notes the first reply to an ask. That of a peer which was silent says nothing of the link. */
  void acknowledged(Ask ask, long nowNanos) {
    overtakenNanos = Math.max(overtakenNanos, ask.sentNanos);
    if (ask.awaited) {
      (ask.peer.inCell ? withinCell : betweenCells).add(nowNanos - ask.sentNanos, nowNanos);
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
    measureRate(nowNanos);
    if (flowedNanos < nowNanos - (isLimited(nowNanos) ? 2 * TARGET_NANOS : GAP_NANOS)) {
      stoodNanos = 0;
      return 0;
    }
    double bytesANano = Math.max(LEAST_BYTES_A_NANO, arrivedBytes / arrivingNanos);
    long queueNanos = (long) (owedBytes / bytesANano);
    // A large answer takes long to bear the queue out, and meanwhile nothing overtakes it.
    long seenNanos =
        Math.max(medianTripNanos(nowNanos), Math.min(queueNanos, nowNanos - overtakenNanos));
    long targetNanos = TARGET_NANOS + LATENESSES_A_TRIP * lateNanos.getAsLong();
    // One pause of this process counts for no more than one sample.
    boolean stands = Math.min(queueNanos, seenNanos) > targetNanos / 2;
    stoodNanos = stands ? stoodNanos + Math.min(sinceNanos, SAMPLE_NANOS) : 0;
    if (stoodNanos >= STANDING_NANOS && (isLimited(nowNanos) || queueNanos > 2 * targetNanos)) {
      limitedUntilNanos = nowNanos + LIMIT_LASTS_NANOS;
      warn(bytesANano, nowNanos);
    }
    if (isLimited(nowNanos)) {
      limitBytes = bytesANano * targetNanos;
      lastLimitBytes = limitBytes;
      owe(0, nowNanos);
      seenNanos = Math.max(seenNanos, TARGET_NANOS);
    }
    return 2 * Math.min(seenNanos, LONGEST_QUEUE_NANOS);
  }

  private void measureRate(long nowNanos) {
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
  }

  /** This server's own link delays every answer. One between zones leaves the cell's prompt. */
  private long medianTripNanos(long nowNanos) {
    long nanos = Math.min(withinCell.medianNanos(nowNanos), betweenCells.medianNanos(nowNanos));
    return nanos == LatestTrips.NONE ? 0 : nanos;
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

  /** The last few round trips to the peers at one distance. */
  private static final class LatestTrips {
    static final long NONE = Long.MAX_VALUE;

    private final long[] nanos = new long[15];
    private int next;
    private long addedNanos = Long.MIN_VALUE;

    void add(long tripNanos, long nowNanos) {
      nanos[next] = tripNanos;
      next = (next + 1) % nanos.length;
      addedNanos = nowNanos;
    }

    /** Returns {@link #NONE} if none is recent. */
    long medianNanos(long nowNanos) {
      if (addedNanos < nowNanos - LIMIT_LASTS_NANOS) {
        return NONE;
      }
      long[] sorted = nanos.clone();
      Arrays.sort(sorted);
      return sorted[sorted.length / 2];
    }
  }
}
