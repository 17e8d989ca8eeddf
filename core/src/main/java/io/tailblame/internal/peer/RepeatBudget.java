package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits what this server seeks twice, by going past a late peer or by retrying for an overdue one.
 * Guarded by the pool's lock.
 *
 * <p>It is a bucket of tokens, like gRPC's retry throttling. A value that comes from the peer that
 * was awaited earns a tenth of its cost. A value that comes after its search has turned elsewhere
 * spends its cost, since it has then crossed the link, or been fetched, twice. So only a repeat
 * that proves needless is charged, and a dead peer or a closed link is always free to go past.
 */
final class RepeatBudget {
  private static final double TOKENS = 1000;
  private static final double EARNED = 0.1;

  /** A value costs one token, and one more for so many bytes. */
  private static final double BYTES_A_TOKEN = 16 << 10;

  /** So an idle server gets its tokens back too. */
  private static final long REFILL_NANOS = MILLISECONDS.toNanos(10);

  private double tokens = TOKENS;
  private long refilledNanos;

  /** Returns whether a search may be sought elsewhere while a peer may yet answer it. */
  boolean hasRoom(long nowNanos) {
    add((double) Math.max(0, nowNanos - refilledNanos) / REFILL_NANOS);
    refilledNanos = nowNanos;
    return tokens > 0;
  }

  /** Notes a peer's value, and whether its search had turned elsewhere. */
  void answered(int sizeBytes, boolean repeated) {
    double cost = 1 + sizeBytes / BYTES_A_TOKEN;
    add(repeated ? -cost : EARNED * cost);
  }

  /** The debt is bounded, so that no trouble is paid for long after it has ended. */
  private void add(double more) {
    tokens = Math.max(-TOKENS / 10, Math.min(TOKENS, tokens + more));
  }
}
