package io.tailblame.internal.source;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Wildcards;
import io.tailblame.time.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The keys that a backend's feed has named in the last 2 s. Any thread may call it.
 *
 * <p>What is fetched for one of these may still be the old value: the write may have yet to commit,
 * or a loader may read a cache through another thread. So it is served, but the feed does not renew
 * it. Once the key has settled it is named again, which lines it up for a fetch that will be kept.
 */
public final class SettlingKeys {
  /** The keys of one answer, as sorted hashes. A reset has none, and stands for every key. */
  @SuppressWarnings("ArrayRecordComponent") // Answers are never compared or changed.
  private record Named(long[] hashes, long nanos) {
    boolean has(Key key) {
      return hashes.length == 0
          || Wildcards.anyNames(key, change -> Arrays.binarySearch(hashes, change.hash()) >= 0);
    }
  }

  private static final long NEVER = Long.MIN_VALUE;

  private final Clock clock;
  private final Predicate<Changes> heeded;
  private final Deque<Named> oldestFirst = new ArrayDeque<>();

  /** The keys whose latest fetch began before they had settled. */
  private final Set<Key> fetchedEarly = new HashSet<>();

  /**
   * When the feed last started or was reset, which hides what it had just named. So every key is
   * settling, unless the next answer is not provisional.
   */
  private long gapNanos = NEVER;

  public SettlingKeys(Clock clock) {
    this(clock, changes -> true);
  }

  /** Takes the test for an answer whose keys need to settle. */
  SettlingKeys(Clock clock, Predicate<Changes> heeded) {
    this.heeded = heeded;
    this.clock = clock;
  }

  /** Returns a feed whose answers are noted here before the caller sees them. */
  public ChangeFeed watch(ChangeFeed feed) {
    return since ->
        ChangeFeed.askThen(
            feed,
            since,
            all -> {
              noteGap(all);
              return heeded.test(all) ? note(all, since != null && all.from() == null) : all;
            });
  }

  private synchronized void noteGap(Changes changes) {
    if (changes.from() == null) {
      gapNanos = clock.nanos();
    } else if (!changes.provisional()) {
      gapNanos = NEVER;
    }
    if (!heeded.test(changes)) {
      fetchedEarly.clear(); // Only an answer that is heeded names them again.
    }
  }

  private Changes note(Changes changes, boolean reset) {
    long[] hashes = changes.keys().stream().mapToLong(Key::hash).sorted().toArray();
    synchronized (this) {
      forgetSettled();
      if (reset) {
        fetchedEarly.clear();
      }
      if (reset || hashes.length > 0) {
        oldestFirst.add(new Named(hashes, clock.nanos()));
      }
      List<Key> named = takeSettled();
      if (named.isEmpty() || changes.from() == null) {
        return changes;
      }
      named.addAll(changes.keys());
      return changes.withKeys(named).withValues(changes.values());
    }
  }

  private List<Key> takeSettled() {
    List<Key> settled = new ArrayList<>();
    fetchedEarly.removeIf(key -> !isSettling(key) && settled.add(key));
    return settled;
  }

  /** Returns the indexes of the keys that are settling. Call it as their fetch begins. */
  public synchronized BitSet among(List<Key> keys) {
    forgetSettled();
    BitSet settling = new BitSet(0);
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      if (isSettling(key)) {
        settling.set(index);
        fetchedEarly.add(key);
      } else {
        fetchedEarly.remove(key);
      }
    }
    return settling;
  }

  private boolean isSettling(Key key) {
    if (gapNanos != NEVER) {
      return true;
    }
    for (Named named : oldestFirst) {
      if (named.has(key)) {
        return true;
      }
    }
    return false;
  }

  private void forgetSettled() {
    long settledNanos = clock.nanos() - Lease.NANOS;
    if (gapNanos < settledNanos) {
      gapNanos = NEVER;
    }
    while (!oldestFirst.isEmpty() && oldestFirst.element().nanos() < settledNanos) {
      oldestFirst.remove();
    }
  }
}
