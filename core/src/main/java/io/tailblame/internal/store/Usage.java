package io.tailblame.internal.store;

/**
 * What one backend holds in a store.
 *
 * @param targetBytes its share of the capacity, or 0 while shares are ignored
 * @param heldBytes the capacity that it occupies, copies and overhead included
 * @param copyBytes the part of {@code heldBytes} that holds copies
 * @param liveBytes the keys and values that can be read
 * @param entries how many entries can be read
 * @param evictions how many entries have been dropped for space, since the partition was opened
 */
public record Usage(
    long targetBytes,
    long heldBytes,
    long copyBytes,
    long liveBytes,
    long entries,
    long evictions) {}
