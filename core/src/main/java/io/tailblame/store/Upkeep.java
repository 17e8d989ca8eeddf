package io.tailblame.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The store's sense of time, which is the number of writes offered to it. As that advances, the
 * partitions are tended in turn, so that one whose traffic has stopped still ages and gives up its
 * space. Any thread that holds no lock may call.
 */
final class Upkeep {
  private final AtomicLong ticks = new AtomicLong();
  private final Ledger ledger;

  Upkeep(Ledger ledger) {
    this.ledger = ledger;
  }

  long ticks() {
    return ticks.get();
  }

  /** Counts a batch of writes, always of the same size, and tends the next partition. */
  void advance(int writes) {
    long batch = ticks.addAndGet(writes) / writes;
    Account[] accounts = ledger.accounts();
    int partitions = accounts.length / 2;
    if (partitions > 0) {
      long allBuckets = 1;
      for (int i = 0; i < partitions; i++) {
        allBuckets += accounts[2 * i].partition.buckets();
      }
      ArenaPartition next = accounts[2 * (int) (batch % partitions)].partition;
      // Half a bucket for each write, shared out by size.
      next.tend(1 + (int) ((long) writes * partitions * next.buckets() / (2 * allBuckets)));
    }
  }
}
