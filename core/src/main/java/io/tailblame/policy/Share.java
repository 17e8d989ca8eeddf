package io.tailblame.policy;

/**
 * One backend's part of each server's capacity, in millionths, so that one policy fits servers of
 * any size.
 *
 * @param millionths the backend's part of the cache. Under lending, a store holds it to its terms
 *     and not to this, which is then where the controller expects it to be.
 * @param copyMillionths how much of that space is for local copies of keys whose home is elsewhere
 * @param pooled whether a local miss should ask the key's home before the backend
 * @param prefetched whether servers also fetch keys that the feed names and they do not hold
 */
public record Share(
    int millionths, int copyMillionths, boolean pooled, boolean prefetched, Terms terms) {
  /** The whole of a server's capacity. */
  public static final int WHOLE = 1_000_000;

  public Share {
    if (copyMillionths < 0 || copyMillionths > millionths || millionths > WHOLE) {
      throw new IllegalArgumentException(
          "a share of " + millionths + " millionths cannot keep " + copyMillionths + " for copies");
    }
    if (terms.leastMillionths() > millionths) {
      throw new IllegalArgumentException(
          "a share of " + millionths + " millionths cannot guarantee " + terms.leastMillionths());
    }
  }

  /** Makes a share that is guaranteed in full. */
  public Share(int millionths, int copyMillionths, boolean pooled) {
    this(millionths, copyMillionths, pooled, false, Terms.guaranteeing(millionths, WHOLE));
  }

  /** Returns {@code millionths} of {@code capacityBytes}, rounded down. */
  public static long bytes(int millionths, long capacityBytes) {
    return capacityBytes / WHOLE * millionths + capacityBytes % WHOLE * millionths / WHOLE;
  }
}
