package io.tailblame.source;

/**
 * A place in a backend's history of changes.
 *
 * @param epoch names one unbroken history. A feed that loses track of changes takes a new one, at
 *     random. Positions in different epochs cannot be compared.
 * @param offset grows with each change, and is never negative. It may skip numbers.
 */
public record Position(long epoch, long offset) {
  /** Returns whether this position is in the same epoch as {@code other}, and not before it. */
  public boolean covers(Position other) {
    return epoch == other.epoch && offset >= other.offset;
  }

  /** Returns whether this position is in the same epoch as {@code other}, and beyond it. */
  public boolean isAfter(Position other) {
    return epoch == other.epoch && offset > other.offset;
  }
}
