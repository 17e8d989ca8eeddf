package io.tailblame.disk;

/**
 * A {@link Disk} at one instant. Counts run from when it was opened.
 *
 * @param heldBytes the space of the values that can be read
 * @param reads those that were started
 * @param failedReads reads that were late or damaged, or that were not started since the device was
 *     too busy or too slow
 * @param writtenBytes everything that was sent to the device
 * @param declinedBytes values for which the queue or the budget had no room
 * @param carriedBytes values that were written again to keep them
 * @param discards how often a failure ended every value
 */
public record DiskUsage(
    Origin origin,
    Health health,
    long sizeBytes,
    long heldBytes,
    long values,
    long indexBytes,
    long reads,
    long failedReads,
    long writtenBytes,
    long declinedBytes,
    long carriedBytes,
    long discards) {
  /** What the device held when it was opened. All but the first start empty. */
  public enum Origin {
    RECOVERED,
    /** It had no log, or an empty one. */
    NEW,
    /** It was written under another secret, at another size or in another format. */
    FOREIGN,
    DAMAGED
  }

  public enum Health {
    WORKING,
    /** Reads are overdue, or a write has taken seconds. */
    SLOW,
    /** The last write failed. */
    FAILING
  }
}
