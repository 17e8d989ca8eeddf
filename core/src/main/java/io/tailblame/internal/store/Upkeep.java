package io.tailblame.internal.store;

import io.tailblame.data.Value;
import java.util.concurrent.atomic.LongAdder;

/**
 * The store's sense of time, which is the writes offered to it. A <em>round</em> is as many writes
 * as it takes to sweep every index once, at a few buckets a write. All partitions keep to this one
 * pace, so an age or a rate means the same in each. They are also tended in turn, so that one whose
 * traffic has stopped still ages and gives up its space. Any thread that holds no lock may call.
 */
final class Upkeep {
  private static final double SWEPT_BUCKETS_PER_WRITE = 4;

  private static final int PLAIN_PACE = 8;
  private static final int PACKED_PACE = 2;

  private final LongAdder lappedBytes = new LongAdder();
  private final Ledger ledger;
  private volatile double rounds;
  private int turn;

  Upkeep(Ledger ledger) {
    this.ledger = ledger;
  }

  double rounds() {
    return rounds;
  }

  /**
   * Returns how many times each {@link Hand} should have gone round. A lap takes an eighth of the
   * capacity in plain writes, so no more than that can be waiting to be packed. Packed writes move
   * the hands too, fast enough that packing what was stored before makes room for them.
   */
  double laps() {
    return (double) lappedBytes.sum() / ledger.capacityBytes();
  }

  /** Notes a value that has been stored. */
  void stored(Account account, Value value) {
    if (account.tier == Tier.HOME && ledger.isTight(account)) {
      lappedBytes.add(
          (long) value.sizeBytes() * (value.encoding() == Value.PLAIN ? PLAIN_PACE : PACKED_PACE));
    }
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
