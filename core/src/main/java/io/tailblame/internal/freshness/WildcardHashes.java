package io.tailblame.internal.freshness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Hashes {@linkplain Wildcards wildcards} so that a key finds those that name it with no copy. */
public final class WildcardHashes {
  /** The group that stands for the hash of a plain key (k) or of a wildcard (w). */
  private static final Pattern HASHED_TAG = Pattern.compile("\\{\0[kw]([0-9a-f]{16})}");

  private static final int HASHED_TAG_BYTES = 20;

  static final long EVERYTHING = Wildcards.EVERYTHING.hash();

  private static final long[] SLICES =
      IntStream.range(0, Wildcards.SLICES).mapToLong(n -> of(Wildcards.slice(n))).toArray();

  private WildcardHashes() {}

  /** Returns the hash of a wildcard, or of a key's group. A key in no group is in everything. */
  static long of(Key key) {
    Key group = Wildcards.hashTagOf(key);
    return group == null ? EVERYTHING : hashIn(group).orElse(~group.hash());
  }

  private static OptionalLong hashIn(Key group) {
    if (group.length() != HASHED_TAG_BYTES || group.array()[group.offset() + 1] != 0) {
      return OptionalLong.empty();
    }
    Matcher hashed = HASHED_TAG.matcher(new String(group.toBytes(), ISO_8859_1));
    return hashed.matches()
        ? OptionalLong.of(HexFormat.fromHexDigitsToLong(hashed.group(1)))
        : OptionalLong.empty();
  }

  /** Returns the hash of the plain key that a change {@linkplain #conceal conceals}, if it does. */
  static OptionalLong ofConcealedKey(Key change) {
    Key group = Wildcards.isWildcard(change) ? Wildcards.hashTagOf(change) : null;
    return group != null && group.array()[group.offset() + 2] == 'k'
        ? hashIn(group)
        : OptionalLong.empty();
  }

  /** Returns a wildcard that names what a change names, and shows only the change's hash. */
  public static Key conceal(Key change) {
    return change.equals(Wildcards.EVERYTHING)
        ? Wildcards.EVERYTHING
        : Wildcards.group(
            (Wildcards.isWildcard(change) ? "\0w" : "\0k")
                + HexFormat.of().toHexDigits(ofChange(change)));
  }

  static long ofSliceOf(Key key) {
    return SLICES[Wildcards.sliceOf(key)];
  }

  /** Returns the hash of a change, which is a wildcard or a plain key. */
  public static long ofChange(Key change) {
    return Wildcards.isWildcard(change) ? of(change) : change.hash();
  }

  /** Returns the latest time of the wildcards that name a key, given the time for each hash. */
  public static long latestFor(Key key, LongUnaryOperator nanos) {
    return Math.max(
        nanos.applyAsLong(EVERYTHING),
        Math.max(nanos.applyAsLong(ofSliceOf(key)), nanos.applyAsLong(of(key))));
  }
}
