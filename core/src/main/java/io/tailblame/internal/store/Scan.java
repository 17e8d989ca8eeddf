package io.tailblame.internal.store;

import io.tailblame.data.Key;
import java.util.List;

/**
 * A walk over a store's entries while it is in use, the most valuable first or nearly so. An entry
 * that changes meanwhile may be given twice or not at all. For one thread at a time.
 */
public interface Scan {
  /** The walk that has nothing to give. */
  Scan EMPTY =
      new Scan() {
        @Override
        public boolean done() {
          return true;
        }

        @Override
        public List<Entry> next(int most) {
          return List.of();
        }
      };

  /**
   * An entry, without its value.
   *
   * @param uses about how many times its key has been used
   * @param worth the cost of the misses that it saves, for each byte. It is comparable across the
   *     backends of one store.
   */
  record Entry(String backend, Key key, int sizeBytes, int uses, float worth) {}

  boolean done();

  /**
   * Returns up to {@code most} further entries. Its work is bounded, so it may return none before
   * it is {@link #done}. It counts as no use of any key.
   */
  List<Entry> next(int most);
}
