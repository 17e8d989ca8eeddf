package io.tailblame.internal.freshness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.util.HexFormat;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Hashes {@linkplain Wildcards wildcards} so that a key finds those that name it with no copy. */
public final class WildcardHashes {
  /** Begins the group that stands for a hash. The hash follows in 16 hexadecimal digits. */
  private static final String HASHED = "\0#";

  private static final int HASHED_TAG_BYTES = HASHED.length() + 2 * Long.BYTES + 2;
  private static final Pattern HASHED_TAG = Pattern.compile("\\{" + HASHED + "([0-9a-f]{16})}");

  static final long EVERYTHING = Wildcards.EVERYTHING.hash();

  private static final long[] SLICES =
      IntStream.range(0, Wildcards.SLICES).mapToLong(n -> of(Wildcards.slice(n))).toArray();

  private WildcardHashes() {}

  /** Returns the hash of a wildcard, or of a key's group. A key in no group is in everything. */
  static long of(Key key) {
    Key group = Wildcards.hashTagOf(key);
    if (group != null
        && group.length() == HASHED_TAG_BYTES
        && group.array()[group.offset() + 1] == 0) {
      Matcher hashed = HASHED_TAG.matcher(new String(group.toBytes(), ISO_8859_1));
      if (hashed.matches()) {
        return HexFormat.fromHexDigitsToLong(hashed.group(1));
      }
    }
    return group == null ? EVERYTHING : ~group.hash();
  }

  /** Returns a wildcard that names what a change names, and shows only the change's hash. */
  public static Key conceal(Key change) {
    return change.equals(Wildcards.EVERYTHING)
        ? Wildcards.EVERYTHING
        : Wildcards.group(HASHED + HexFormat.of().toHexDigits(ofChange(change)));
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
