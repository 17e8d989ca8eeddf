package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * When each group of keys last changed. A group's entries are not sought out: each is compared with
 * this table when it is read. It may wrongly say that a group changed, but never that it did not.
 * One thread at a time may add to it, and any thread may read it, with no lock.
 *
 * <p>Nothing is ever forgotten. Instead each group has two slots, which it shares with others, and
 * an entry counts as changed only if both have changed since its fetch. After n groups have
 * changed, that is wrongly so for a share (1 - e^(-2n / slots))² of older entries: 0.1% at 10,000,
 * and 3% at 50,000.
 */
final class GroupChanges {
  /** With two references each, they take 4 MB. */
  private static final int SLOTS = 1 << 19;

  private static final int SLOT_OF_EVERYTHING = SLOTS;
  private static final int SLOT_OF_FIRST_SLICE = SLOTS + 1;

  /**
   * One change, to any number of groups.
   *
   * @param notedNanos an entry with evidence of its own from then or earlier may have missed it
   * @param evidenceNanos it was not acknowledged before this
   */
  record GroupChange(long notedNanos, long evidenceNanos) {}

  /** For each slot, its last change and the one before. */
  private final AtomicReferenceArray<@Nullable GroupChange> changes =
      new AtomicReferenceArray<>(2 * (SLOT_OF_FIRST_SLICE + Wildcards.SLICES));

  void add(Key wildcard, GroupChange change) {
    Key group = Wildcards.hashTagOf(wildcard);
    if (group == null) {
      add(SLOT_OF_EVERYTHING, change);
    } else {
      add(slot(group.hash()), change);
      add(slot(group.hash() >>> Integer.SIZE), change);
    }
    int slice = Wildcards.sliceNamedBy(wildcard);
    if (slice >= 0) {
      add(SLOT_OF_FIRST_SLICE + slice, change);
    }
  }

  /** A reader that comes between the two writes sees one change as two, which is safe. */
  @SuppressWarnings("ReferenceEquality") // Groups that change together share the object.
  private void add(int slot, GroupChange change) {
    GroupChange last = changes.get(2 * slot);
    if (last != change) {
      changes.set(2 * slot + 1, last);
      changes.set(2 * slot, change);
    }
  }

  /**
   * Returns the latest evidence that a feed may give an entry, or {@link Lease#FOREVER} if it has
   * missed no change.
   */
  long limitNanos(Key key, long ownNanos) {
    long limitNanos =
        Math.min(
            limitNanos(SLOT_OF_EVERYTHING, ownNanos),
            limitNanos(SLOT_OF_FIRST_SLICE + Wildcards.sliceOf(key), ownNanos));
    Key group = Wildcards.hashTagOf(key);
    long byFirstNanos = group == null ? Lease.FOREVER : limitNanos(slot(group.hash()), ownNanos);
    if (group == null || byFirstNanos == Lease.FOREVER) {
      return limitNanos;
    }
    long bySecondNanos = limitNanos(slot(group.hash() >>> Integer.SIZE), ownNanos);
    return Math.min(limitNanos, Math.max(byFirstNanos, bySecondNanos));
  }

  private long limitNanos(int slot, long ownNanos) {
    GroupChange last = changes.get(2 * slot);
    if (last == null || last.notedNanos() < ownNanos) {
      return Lease.FOREVER;
    }
    GroupChange earlier = changes.get(2 * slot + 1);
    boolean missedOnlyTheLast = earlier == null || earlier.notedNanos() < ownNanos;
    return missedOnlyTheLast ? Math.max(ownNanos, last.evidenceNanos()) : ownNanos;
  }

  private static int slot(long hash) {
    return (int) hash & (SLOTS - 1);
  }
}
