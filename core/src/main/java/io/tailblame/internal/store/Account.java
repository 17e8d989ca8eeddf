package io.tailblame.internal.store;

import io.tailblame.policy.Terms;

/**
 * The space of one backend and tier. The index is charged to the home tier. Any thread may read the
 * fields, as hints; each has one writer at a time.
 */
final class Account {
  /** Puts the best entry of an account over its most below the worst of any other. */
  private static final double UNWANTED = 1e-30;

  final ArenaPartition partition;
  final Tier tier;

  /** Roughly its place among the ledger's accounts. Written under the ledger's lock. */
  int number;

  /** Written under the ledger's lock. */
  volatile long heldBytes;

  /** Written under the ledger's lock. */
  volatile long targetBytes;

  /** Under lending, what no other account may take. Written under the ledger's lock. */
  volatile long leastBytes;

  /** Past this it gives way to all others. Written under the ledger's lock. */
  volatile long mostBytes = Long.MAX_VALUE;

  /** What one of its misses costs. Written under the ledger's lock. */
  volatile float missCost = Terms.MOST_COST;

  /**
   * The worth of the entry that would be evicted next, or infinity if none is known. Written under
   * the partition's lock.
   */
  volatile float victimWorth = Float.POSITIVE_INFINITY;

  /** Whether even that entry is {@linkplain History#isInUse in use}. Written likewise. */
  volatile boolean victimInUse;

  Account(ArenaPartition partition, Tier tier) {
    this.partition = partition;
    this.tier = tier;
  }

  /** Returns what its entries' worth is multiplied by, to compare them with another account's. */
  double weight() {
    if (heldBytes <= mostBytes) {
      return missCost;
    }
    // A copy saves a hop whatever its backend, so the coldest of all the excess copies go first.
    return tier == Tier.COPY ? UNWANTED : missCost * UNWANTED;
  }

  boolean hasExcessCopies() {
    return tier == Tier.COPY && heldBytes > mostBytes;
  }
}
