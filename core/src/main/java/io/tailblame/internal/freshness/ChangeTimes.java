package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.Changes;

/**
 * When a feed last named each key, however long ago. Its room is limited, so it may give a time
 * that is too late, but never one that is too early. Any thread may call it.
 */
public final class ChangeTimes {
  /** This lets the table grow to 256 KB. */
  private static final int BUDGET_BYTES = 512 << 10;

  private final LatestTimes named =
      new LatestTimes(new Allowance(new MemoryBudget(BUDGET_BYTES, 0)));

  /** Notes the keys of an answer that has just come, and returns that answer. */
  public synchronized Changes note(Changes answer, long nowNanos) {
    if (answer.from() == null) {
      named.put(WildcardHashes.EVERYTHING, nowNanos);
    }
    answer.keys().forEach(change -> named.put(WildcardHashes.ofChange(change), nowNanos));
    return answer;
  }

  /** Returns when the key was last named, by itself or by a wildcard, or else 0. */
  public long lastNanos(Key key) {
    return Math.max(0, Math.max(named.get(key.hash()), WildcardHashes.latestFor(key, named::get)));
  }
}
