package io.tailblame.sources.kafka;

import java.util.Map;
import java.util.Set;

/**
 * What PostgreSQL showed just after a probe was written. A transaction's id is its low 32 bits, as
 * Debezium gives it, and so wraps around.
 *
 * @param history differs after anything that may change rows and log no event
 * @param surroundings differs after what may change values but not what the connector captures,
 *     such as a reload or a new function
 * @param probeXid the transaction that wrote the probe
 * @param nextXid no transaction from this one on had ended
 * @param running the earlier transactions that had not
 * @param logEnd where the write-ahead log ended
 * @param slots those that a connector could be reading, by name
 */
record DatabaseView(
    String history,
    String surroundings,
    int probeXid,
    int nextXid,
    Set<Integer> running,
    long logEnd,
    Map<String, Slot> slots) {
  /**
   * A replication slot.
   *
   * @param sender the process that streams it, or 0
   * @param logStart where the log that it keeps starts
   */
  record Slot(long sender, long logStart) {}

  /**
   * A slot is known to be old if it has the same sender, or still keeps the log from back then.
   * After a pause, one with a new name may have taken the connector's too.
   */
  boolean mayHaveLostSlotSince(DatabaseView earlier, boolean paused) {
    for (var slot : slots.entrySet()) {
      Slot then = earlier.slots.get(slot.getKey());
      Slot now = slot.getValue();
      boolean mayBeNew = then == null ? paused : now.sender == 0 || now.sender != then.sender;
      if (mayBeNew && now.logStart >= earlier.logEnd) {
        return true;
      }
    }
    return false;
  }

  boolean hasEnded(int xid) {
    return xid - nextXid < 0 && !running.contains(xid);
  }

  boolean hasEndedAllBefore(int xid) {
    return hasEnded(xid) && running.stream().allMatch(other -> other - xid > 0);
  }
}
