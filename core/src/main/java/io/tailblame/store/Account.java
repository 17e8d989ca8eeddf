package io.tailblame.store;



/**
 * The space of one backend and tier. The index is charged to the home tier. Any thread may read the
 * fields, as hints; each has one writer at a time.
 */
final class Account {
  final ArenaPartition partition;
  final Tier tier;
float[] cost = {1};

  /** Written under the ledger's lock. */
  volatile long heldBytes;

  /** Written under the ledger's lock. */
  volatile long targetBytes;

  /**
   * The worth of the entry that would be evicted next, or infinity if none is known. Written under
   * the partition's lock.
   */
  volatile float victimWorth = Float.POSITIVE_INFINITY;

  Account(ArenaPartition partition, Tier tier) {
    this.partition = partition;
    this.tier = tier;

  }
}
