package io.tailblame.internal.pack;

import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;

/**
 * Tells whether one backend's values are wanted again. A full store does not show that, since it
 * may be full of values that nobody will read twice. One thread at a time may {@link #judge}.
 */
final class Reuse {
  private static final int FETCHES_A_VERDICT = 128;
  private static final int FETCHES_AN_EVICTED_KEY = 8;
  private static final int PEER_HITS_A_FETCH = Integer.getInteger("pack.resent", 2);

  /** The index usually remembers about this many evicted keys for each entry. */
  private static final double USUALLY_REMEMBERED = 0.75;

  private final BackendRecorder recorder;
  private final Partition partition;
  private long judgedFetches;
  private long judgedEvicted;
  private long judgedPeerHits;
  private volatile boolean sentOften = true;

  Reuse(BackendRecorder recorder, Partition partition) {
    this.recorder = recorder;
    this.partition = partition;
  }

  /**
   * Looks at the new fetches, if there have been enough, and returns whether they show a shortage
   * of space: an eighth of them were of evicted keys.
   */
  boolean judge() {
    long fetches = recorder.total(Counter.FETCHES) - judgedFetches;
    if (fetches < FETCHES_A_VERDICT) {
      return false;
    }
    long evicted = recorder.total(Counter.EVICTION_FETCHES) - judgedEvicted;
    long peerHits = recorder.total(Counter.HOME_HITS) - judgedPeerHits;
    judgedFetches += fetches;
    judgedEvicted += evicted;
    judgedPeerHits += peerHits;
    sentOften = peerHits >= PEER_HITS_A_FETCH * fetches;
    double noticed = Math.min(1, partition.rememberedForEachEntry() / USUALLY_REMEMBERED);
    return evicted * FETCHES_AN_EVICTED_KEY >= noticed * fetches;
  }

  /** Returns whether peers have lately been sent a few stored values for each fetched one. */
  boolean isSentOften() {
    return sentOften;
  }
}
