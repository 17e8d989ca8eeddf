package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Hashes {@linkplain Wildcards wildcards} so that a key finds those that name it with no copy. */
final class WildcardHashes {
  static final long EVERYTHING = Wildcards.EVERYTHING.hash();

  private static final long[] SLICES =
      IntStream.range(0, Wildcards.SLICES).mapToLong(n -> of(Wildcards.slice(n))).toArray();

  private WildcardHashes() {}

  /** Returns the hash of a wildcard, or of a key's group. A key in no group is in everything. */
  static long of(Key key) {
    Key group = Wildcards.hashTagOf(key);
    return group == null ? EVERYTHING : ~group.hash();
  }

  static long ofSliceOf(Key key) {
    return SLICES[Wildcards.sliceOf(key)];
  }

  /** Returns the hash of a change, which is a wildcard or a plain key. */
  static long ofChange(Key change) {
    return Wildcards.isWildcard(change) ? of(change) : change.hash();
  }

  /** Returns the latest time of the wildcards that name a key, given the time for each hash. */
  static long latestFor(Key key, LongUnaryOperator nanos) {
    return Math.max(
        nanos.applyAsLong(EVERYTHING),
        Math.max(nanos.applyAsLong(ofSliceOf(key)), nanos.applyAsLong(of(key))));
  }
}
