package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.function.Predicate;

/**
 * A feed that saves work by giving only the {@linkplain CarriedValue values} that its reader can
 * use.
 */
public interface SelectiveFeed extends ChangeFeed {
  /**
   * Returns a feed that names the same keys, but may leave out the values of those that fail a
   * test. The test must not block, and any thread may run it.
   */
  ChangeFeed withValuesOnlyFor(Predicate<Key> wanted);
}
