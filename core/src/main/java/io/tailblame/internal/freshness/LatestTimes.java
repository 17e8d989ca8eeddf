package io.tailblame.internal.freshness;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * When something last happened to each key, by the key's hash. An answer may be later than the
 * truth, but is never earlier. One thread at a time may change it, and any thread may read it, with
 * no lock.
 *
 * <p>It is a hash table that starts tiny, and doubles while its {@link Allowance} lets it. When it
 * cannot, it forgets its older half. Any key that it does not hold is given the latest time that it
 * has forgotten.
 */
final class LatestTimes {
  static final long NEVER = Long.MIN_VALUE;

  private static final int LEAST_BYTES = 256;

  /** This holds 393,000 keys. */
  private static final int MOST_BYTES = 8 << 20;

  private static final int SLOT_BYTES = 2 * Long.BYTES;

  /**
   * Is left for the array's header, which would otherwise spill into another region of the heap.
   */
  private static final int HEADER_BYTES = 64;

  private static final int MEDIAN_SAMPLES = 255;

  /** Each slot is a hash, or 0 if the slot is empty, and then a time. Probing is linear. */
  private record Table(AtomicLongArray words, int bytes, long forgottenNanos) {
    Table(int bytes, long forgottenNanos) {
      this(new AtomicLongArray(2 * slotsIn(bytes)), bytes, forgottenNanos);
    }

    /** Returns the slot that has this hash, or else the empty one where it would go. */
    int find(long hash) {
      int slots = slotsIn(bytes);
      int slot = (int) (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE);
      for (long held = hashAt(slot); held != 0 && held != hash; held = hashAt(slot)) {
        slot = slot + 1 == slots ? 0 : slot + 1;
      }
      return slot;
    }

    long hashAt(int slot) {
      return words.get(2 * slot);
    }

    long nanosAt(int slot) {
      return words.get(2 * slot + 1);
    }

    /** The time comes first, so that a reader who finds the hash finds its time too. */
    void set(int slot, long hash, long nanos) {
      words.set(2 * slot + 1, nanos);
      words.set(2 * slot, hash);
    }

    IntStream slotsAfter(long nanos) {
      return IntStream.range(0, slotsIn(bytes))
          .filter(slot -> hashAt(slot) != 0 && nanosAt(slot) > nanos);
    }
  }

  private final Tally charged;
  private volatile Table table = new Table(LEAST_BYTES, NEVER);
  private volatile long newestNanos = NEVER;
  private int keys;
  private boolean closed;

  LatestTimes(Allowance allowance) {
    this.charged = new Tally(allowance);
  }

  private static int slotsIn(int bytes) {
    return (bytes - HEADER_BYTES) / SLOT_BYTES;
  }

  private static int mostKeysIn(int bytes) {
    return slotsIn(bytes) / 4 * 3;
  }

  /** Returns the key's latest time, or {@link #NEVER}. */
  long get(long keyHash) {
    long hash = keyHash | 1;
    Table now = table;
    int slot = now.find(hash);
    return now.hashAt(slot) == hash ? now.nanosAt(slot) : now.forgottenNanos;
  }

  /** Returns the latest time of any key. */
  long newestNanos() {
    return newestNanos;
  }

  /** Raises the key's time to this one. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  void put(long keyHash, long nanos) {
    long hash = keyHash | 1;
    newestNanos = Math.max(newestNanos, nanos);
    int slot = table.find(hash);
    keys += table.hashAt(slot) == 0 ? 1 : 0;
    table.set(slot, hash, Math.max(nanos, get(hash)));
    if (keys > mostKeysIn(table.bytes)) {
      makeRoom();
    }
  }

  private void makeRoom() {
    Table full = table;
    if (!closed && full.bytes < MOST_BYTES && charged.tryAdd(full.bytes)) {
      rebuild(2 * full.bytes, full.forgottenNanos);
    } else {
      long[] sample =
          full.slotsAfter(NEVER).limit(MEDIAN_SAMPLES).mapToLong(full::nanosAt).sorted().toArray();
      rebuild(full.bytes, sample[sample.length / 2]);
    }
  }

  /** Forgets the times up to this one, and gives back the room that they took. */
  void forgetUpTo(long nanos) {
    Table old = table;
    long left = old.slotsAfter(nanos).count();
    if (left == keys) {
      return;
    }
    int bytes = old.bytes;
    while (bytes > LEAST_BYTES && left <= mostKeysIn(bytes / 4)) {
      bytes /= 2;
    }
    rebuild(
        bytes,
        old.slotsAfter(NEVER)
            .mapToLong(old::nanosAt)
            .filter(each -> each <= nanos)
            .reduce(old.forgottenNanos, Math::max));
    charged.remove((long) old.bytes - bytes);
  }

  /** Gives back all its room for good. Its answers are still never too early. */
  void close() {
    closed = true;
    rebuild(LEAST_BYTES, newestNanos);
    charged.clear();
  }

  private void rebuild(int bytes, long forgottenNanos) {
    Table old = table;
    Table next = new Table(bytes, forgottenNanos);
    keys = 0;
    old.slotsAfter(forgottenNanos)
        .forEach(
            slot -> {
              next.set(next.find(old.hashAt(slot)), old.hashAt(slot), old.nanosAt(slot));
              keys++;
            });
    table = next;
  }
}
