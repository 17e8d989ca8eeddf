package io.tailblame.internal.store;

/**
 * The store's sense of time, which is the writes offered to it. A <em>round</em> is as many writes
 * as it takes to sweep every index once, at a few buckets a write. All partitions keep to this one
 * pace, so an age or a rate means the same in each. They are also tended in turn, so that one whose
 * traffic has stopped still ages and gives up its space. Any thread that holds no lock may call.
 */
final class Upkeep {
  private static final double SWEPT_BUCKETS_PER_WRITE = 4;

  private final Ledger ledger;
  private volatile double rounds;
  private int turn;

  Upkeep(Ledger ledger) {
    this.ledger = ledger;
  }

  double rounds() {
    return rounds;
  }

  /** Counts a batch of writes, and tends the next partition. */
  void advance(int writes) {
    Account[] accounts = ledger.accounts();
    long allBuckets = 1;
    for (int i = 0; i < accounts.length; i += 2) {
      allBuckets += accounts[i].partition.buckets();
    }
    int next;
    synchronized (this) {
      rounds += writes * SWEPT_BUCKETS_PER_WRITE / allBuckets;
      turn = turn + 2 < accounts.length ? turn + 2 : 0;
      next = turn;
    }
    ledger.forgetCheapest();
    if (next < accounts.length) {
      accounts[next].partition.tend();
    }
  }
}
