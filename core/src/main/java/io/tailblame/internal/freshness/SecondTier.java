package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Tier;
import java.util.List;

/** What the writers of one backend's entries tell its part of the disk. Any thread may call. */
interface SecondTier extends DiskStop {
  /** That of a server with no disk. */
  SecondTier NONE = new SecondTier() {};

  /**
   * Hears of a value that has been admitted. Hold the notices' lock.
   *
   * @param stamp the stamp that it has earned
   */
  default void arrived(Key key, Evidenced arrival, long stamp, Tier tier) {}

  /** Ends the value of the key that has this hash. */
  default void remove(long keyHash) {}

  /** Ends the values that these wildcards name. Hold the notices' lock. */
  default void changeGroups(List<Key> wildcards) {}

  /** Hears of the feed's next state, before it is published. */
  default void willPublish(FeedState next) {}

  /** See {@link ProofKeeper#update}. */
  default void update(FeedState state, long afterNanos, Verdict verdict) {}

  default void tick() {}

  /** Leaves its values and notes for the next process, as they are now. */
  default void keep() {}

  /** Stops changing the disk, and gives its memory back. */
  default void close() {}
}
