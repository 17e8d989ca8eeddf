package io.tailblame.source;

import io.tailblame.data.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes that name many keys. A feed gives them among its keys, so they pass through any log,
 * relay or text protocol.
 *
 * <ul>
 *   <li><code>{sku17}*</code> names every key in the group {@code sku17}, such as <code>
 *       {sku17}:de:EUR</code> and <code>price:{sku17}</code>.
 *   <li><code>{}*</code> names every key of the backend.
 *   <li><code>{~17}*</code> also names a slice of all the keys, which are dealt into {@value
 *       #SLICES} slices by their hashes.
 * </ul>
 *
 * <p>A key's group is what lies between its first opening brace and the next closing one, if that
 * is not empty. That is Redis Cluster's rule for hash tags.
 */
public final class Wildcards {
  /** Names every key. */
  public static final Key EVERYTHING = Key.of("{}*");

  /** How many slices the keys are dealt into. */
  public static final int SLICES = 1024;

  private static final List<Key> SLICE_CHANGES =
      IntStream.range(0, SLICES).mapToObj(slice -> group("~" + slice)).toList();

  private Wildcards() {}

  /**
   * Returns the change that names every key of a slice. A feed that names each slice in turn gives
   * its entries a time to live.
   */
  public static Key slice(int number) {
    return SLICE_CHANGES.get(number);
  }

  /** Returns the number of the slice that a key is in. */
  public static int sliceOf(Key key) {
    return Math.floorMod(key.hash(), SLICES);
  }

  /** Returns the number of the slice that a wildcard names, or -1. */
  public static int sliceNamedBy(Key wildcard) {
    return indexOf(wildcard, '~', 1) == 1 ? SLICE_CHANGES.indexOf(wildcard) : -1;
  }

  /** Returns the change that names every key of a group. */
  public static Key group(String name) {
    if (name.isEmpty() || name.contains("}")) {
      throw new IllegalArgumentException("a group's name cannot be empty, or hold a closing brace");
    }
    return limited(Key.of("{" + name + "}*"));
  }

  /** Returns whether a change names a group or everything. */
  public static boolean isWildcard(Key change) {
    int last = change.length() - 1;
    return last >= 2
        && change.array()[change.offset() + last] == '*'
        && change.array()[change.offset()] == '{'
        && indexOf(change, '}', 1) == last - 1;
  }

  /** Returns the change that names this key's group, or null if the key is in none. */
  public static @Nullable Key groupOf(Key key) {
    Key tag = hashTagOf(key);
    if (tag == null) {
      return null;
    }
    byte[] change = Arrays.copyOf(tag.toBytes(), tag.length() + 1);
    change[tag.length()] = '*';
    return Key.wrap(change);
  }

  /**
   * Returns a key's or a wildcard's group with its braces, or null if it has none. It copies
   * nothing.
   */
  public static @Nullable Key hashTagOf(Key key) {
    int open = indexOf(key, '{', 0);
    int close = open < 0 ? -1 : indexOf(key, '}', open + 1);
    return close <= open + 1 ? null : Key.wrap(key.array(), key.offset() + open, close + 1 - open);
  }

  /**
   * Returns whether a set of changes, given as its test of membership, names this key in any way.
   */
  public static boolean anyNames(Key key, Predicate<Key> changes) {
    Key group = groupOf(key);
    return changes.test(key)
        || changes.test(EVERYTHING)
        || changes.test(slice(sliceOf(key)))
        || (group != null && changes.test(group));
  }

  /** Logs leave out a change that is longer than any key. */
  private static Key limited(Key change) {
    return change.length() > Key.MAX_BYTES ? EVERYTHING : change;
  }

  private static int indexOf(Key key, char wanted, int from) {
    for (int at = from; at < key.length(); at++) {
      if (key.array()[key.offset() + at] == wanted) {
        return at;
      }
    }
    return -1;
  }
}
