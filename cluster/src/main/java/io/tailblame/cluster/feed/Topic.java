package io.tailblame.cluster.feed;

import io.tailblame.data.Key;

/**
 * Names a feed.
 *
 * @param dataset a hash of what the feed follows, or 0 if that is not known
 */
record Topic(String backend, long dataset) {
  static Topic of(String backend, String dataset) {
    return new Topic(backend, dataset.isEmpty() ? 0 : Key.of(dataset).hash());
  }

  /** Returns whether the two are known to follow different data. */
  boolean conflictsWith(Topic other) {
    return dataset != 0 && other.dataset != 0 && dataset != other.dataset;
  }
}
