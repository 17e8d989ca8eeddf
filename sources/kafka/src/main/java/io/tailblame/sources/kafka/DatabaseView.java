package io.tailblame.sources.kafka;

import java.util.Set;

/**
 * What PostgreSQL showed just after a probe was written. A transaction's id is its low 32 bits, as
 * Debezium gives it, and so wraps around.
 *
 * @param history differs after anything that may change rows and log no event
 * @param probeXid the transaction that wrote the probe
 * @param nextXid no transaction from this one on had ended
 * @param running the earlier transactions that had not
 */
record DatabaseView(String history, int probeXid, int nextXid, Set<Integer> running) {
  boolean hasEnded(int xid) {
    return xid - nextXid < 0 && !running.contains(xid);
  }

  boolean hasEndedAllBefore(int xid) {
    return hasEnded(xid) && running.stream().allMatch(other -> other - xid > 0);
  }
}
