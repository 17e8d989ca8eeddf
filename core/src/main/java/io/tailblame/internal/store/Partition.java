package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One backend's entries. An entry is a key, a value and a stamp: a non-negative number whose
 * meaning is the caller's. A key has at most one entry, whatever its tier, and keys are compared
 * whole. Any thread may call any method, and a read sees every change that returned before it
 * began.
 */
public interface Partition {
  /** What {@link #read} returns when there is no entry. */
  long ABSENT = -1;

  /**
   * Copies the key's value into {@code sink} and returns its stamp, or returns {@link #ABSENT}. It
   * counts as a use of the key, for eviction, and does not wait for writers.
   */
  long read(Key key, ValueSink sink);

  /** Reads without counting a use, in a store that can. */
  default long peek(Key key, ValueSink sink) {
    return read(key, sink);
  }

  /**
   * Says how many uses a key has had elsewhere, which counts if it is more than it has had here,
   * and returns whether a home entry of that size would then be worth its space.
   *
   * @param discount how many times as much it must be worth as the entry that it would displace
   */
  default boolean wants(Key key, int sizeBytes, int uses, int discount) {
    return true;
  }

  /** Returns whether the key has an entry in {@link Tier#COPY}, in a store that can tell. */
  default boolean holdsCopy(Key key) {
    return false;
  }

  /** Returns whether a key that has no entry was evicted or declined, in a store that can tell. */
  default boolean remembers(Key key) {
    return false;
  }

  /** Returns about how many such keys it can remember, for each entry that it holds. */
  default double rememberedForEachEntry() {
    return 1;
  }

  /** Returns whether a new entry would have to displace another. */
  default boolean isFull() {
    return false;
  }

  /** Returns whether space is so nearly gone that values are worth packing. */
  default boolean isTight() {
    return false;
  }

  /**
   * Puts another form of the same value in an entry's place, and returns whether it did. It does so
   * only if the entry still holds {@code from}. The entry keeps its stamp, tier and history.
   */
  default boolean recast(Key key, Value from, Value to) {
    return false;
  }

  /**
   * Moves a hand round the entries, as far as it is due to go, and returns the key of the next
   * plain home entry whose size is accepted. It returns null if there is none for now.
   */
  default @Nullable Key nextPlain(IntPredicate sizes) {
    return null;
  }

  /**
   * Takes the dictionary that entries will be packed with, and returns whether there was room. It
   * counts against the capacity, and is {@linkplain #keep kept} with the entries. It cannot be
   * replaced.
   */
  default boolean holdDictionary(byte[] dictionary) {
    return false;
  }

  /** Returns the dictionary that it holds, or no bytes if none. */
  default byte[] dictionary() {
    return new byte[0];
  }

  /**
   * Offers an entry. Any older entry for the key is gone afterwards, even if the store declines
   * this one as too large or not worth its space.
   */
  void write(Key key, Value value, long stamp, Tier tier);

  /**
   * Offers a home entry that a peer hands over. These come in thousands and no page asked for them,
   * so they age nothing, and displace only cold entries that are not in use. If there is no room
   * for one, the key keeps any entry that it has.
   */
  default void takeOver(Key key, Value value, long stamp) {
    write(key, value, stamp, Tier.HOME);
  }

  /** Replaces the stamp of the key's entry, if it has one. This is not a use of the key. */
  void restamp(Key key, LongUnaryOperator change);

  /** Returns the keys with this hash that have entries. A store in a real fleet must support it. */
  default List<Key> keysWithHash(long hash) {
    return List.of();
  }

  /** Gives an entry its next stamp. */
  @FunctionalInterface
  interface Restamper {
    Restamper UNCHANGED = (stamp, key) -> stamp;

    /** The key is read only if it is asked for, and lasts only for this call. */
    long next(long stamp, Supplier<Key> key);
  }

  /** Replaces every stamp, from several threads. A store that keeps notes must support it. */
  default void restampAll(Restamper restamper) {}

  /**
   * Goes on with a pass of that kind for so many entries, or begins one, and returns whether the
   * pass has ended. A pass meets every entry that was written before it began, and is still there.
   */
  default boolean restampNext(int entries, Restamper restamper) {
    return true;
  }

  /** Returns the stamp of the key's entry, or {@link #ABSENT}. This is not a use of the key. */
  default long stamp(Key key) {
    long[] found = {ABSENT};
    restamp(key, stamp -> found[0] = stamp);
    return found[0];
  }

  void remove(Key key);

  /** Gives the space back. Later writes are ignored, and no other partition sees these entries. */
  void close();

  /** Removes every entry, and the dictionary. Its other notes stay. */
  default void clear() {}

  /**
   * Closes it, but leaves its entries and notes for the next process, as a kill would, if the
   * store's memory outlives this one.
   */
  default void keep() {
    close();
  }

  /** Keeps what eviction has learned so far for the next process. */
  default void saveDemand() {}

  /** Returns its note on a topic, which starts as the last process left it. */
  default Note note(Note.Topic topic) {
    return Note.NONE;
  }
}
