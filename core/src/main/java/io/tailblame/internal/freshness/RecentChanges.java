package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.source.Position;
import io.tailblame.source.Wildcards;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last few seconds of a feed, to tell whether a change overtook a value on its way here. It may
 * wrongly say that a key changed, but never that it did not. Not thread-safe.
 *
 * <p>Each answer of the feed becomes a small hash set of its own. A new array is in the processor's
 * cache while it is filled, and a question looks only at the answers that came after its value was
 * read: most often none.
 */
final class RecentChanges {
  /** A value is seldom this long on its way. */
  private static final long KEEP_NANOS = 2 * Lease.NANOS;

  /** This many slots are kept however old, so a quiet feed can vouch for a very slow fetch. */
  private static final int LEAST_SLOTS = 1 << 13;

  /** 8 MB, which holds at least half a million keys. */
  private static final int MAX_SLOTS = 1 << 21;

  /** The keys of one answer, as 32-bit fingerprints with linear probing. It never changes. */
  static final class KeySet {
    private static final int SMALLEST = 16;

    private final int[] slots;
    private final boolean hasWildcards;

    KeySet(List<Key> keys) {
      slots = new int[Math.max(SMALLEST, Integer.highestOneBit(4 * keys.size() - 1))];
      boolean wild = false;
      for (Key key : keys) {
        slots[find(key)] = fingerprint(key);
        wild |= Wildcards.isWildcard(key);
      }
      hasWildcards = wild;
    }

    boolean hasWildcards() {
      return hasWildcards;
    }

    /** Returns whether it may name the key, by itself or by a wildcard. */
    boolean mayContain(Key key) {
      return hasWildcards ? Wildcards.anyNames(key, this::has) : has(key);
    }

    private boolean has(Key change) {
      return slots[find(change)] != 0;
    }

    /** Returns the slot that has the key's fingerprint, or else the empty one where it would go. */
    private int find(Key key) {
      int mask = slots.length - 1;
      int slot = (int) (key.hash() >>> Integer.SIZE) & mask;
      while (slots[slot] != 0 && slots[slot] != fingerprint(key)) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }

    private static int fingerprint(Key key) {
      return (int) key.hash() | 1;
    }
  }

  private record Answer(KeySet keys, Position to, long notedNanos, long windowStamp) {}

  private final LogWindow window;
  private final Deque<Answer> newestFirst = new ArrayDeque<>();
  private int heldSlots;

  /** Any key may have changed up to here. */
  private Answer forgotten =
      new Answer(new KeySet(List.of()), new Position(0, Long.MAX_VALUE), Long.MAX_VALUE, 0);

  RecentChanges(LogWindow window) {
    this.window = window;
  }

  /** Forgets everything up to a position. */
  void restartAt(Position position, long nowNanos) {
    newestFirst.clear();
    heldSlots = 0;
    forgotten = new Answer(forgotten.keys(), position, nowNanos, 0);
  }

  /** Notes the keys that changed after the last position, up to this one. */
  void add(KeySet keys, Position to, long nowNanos) {
    long windowStamp = window.add((long) Integer.BYTES * keys.slots.length);
    newestFirst.addFirst(new Answer(keys, to, nowNanos, windowStamp));
    heldSlots += keys.slots.length;
    trim(nowNanos);
  }

  /** Forgets what is old, or has been pushed out. Call it while the feed is quiet too. */
  void trim(long nowNanos) {
    while (heldSlots > MAX_SLOTS
        || (heldSlots > LEAST_SLOTS && isSpent(newestFirst.getLast(), nowNanos))) {
      Answer oldest = newestFirst.removeLast();
      heldSlots -= oldest.keys().slots.length;
      forgotten = new Answer(forgotten.keys(), oldest.to(), oldest.notedNanos(), 0);
    }
  }

  private boolean isSpent(Answer answer, long nowNanos) {
    return nowNanos - answer.notedNanos() > KEEP_NANOS || window.hasPassed(answer.windowStamp());
  }

  boolean changedAfter(Key key, Position position) {
    return changedIn(key, answer -> !position.covers(answer.to()));
  }

  /** Returns whether a change to the key was noted at this instant or later. */
  boolean changedSinceNanos(Key key, long nanos) {
    return changedIn(key, answer -> answer.notedNanos() >= nanos);
  }

  /** Returns when a change to the key was last noted, or {@code nanos} if that is later. */
  long latest(Key key, long nanos) {
    Answer last = lastNaming(key, answer -> answer.notedNanos() > nanos);
    return last == null ? nanos : last.notedNanos();
  }

  private boolean changedIn(Key key, Predicate<Answer> isLater) {
    return lastNaming(key, isLater) != null;
  }

  private @Nullable Answer lastNaming(Key key, Predicate<Answer> isLater) {
    for (Answer answer : newestFirst) {
      if (!isLater.test(answer)) {
        return null;
      }
      if (answer.keys().mayContain(key)) {
        return answer;
      }
    }
    return isLater.test(forgotten) ? forgotten : null;
  }
}
