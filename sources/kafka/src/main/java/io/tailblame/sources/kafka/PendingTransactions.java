package io.tailblame.sources.kafka;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.ChangeSet;
import io.tailblame.sources.kafka.DebeziumFormat.Beat;
import io.tailblame.sources.kafka.DebeziumFormat.RowEvent;
import io.tailblame.sources.kafka.DebeziumFormat.TransactionEnd;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts Debezium's transactions together again. Their ends come in order, on one partition. Their
 * events come on others, earlier or later, and after a connector's restart they come twice. For one
 * thread.
 */
final class PendingTransactions {
  private static final long MAX_BYTES = 64 << 20;
  private static final int END_BYTES = 200;
  private static final int TRANSACTION_BYTES = 600;
  private static final int EVENT_BYTES = 64;
  private static final int REMEMBERED = 1 << 20;

  /** A transaction's end, and the place after its record. */
  record Ended(TransactionEnd end, Bookmark place) {}

  /** The events that have come of one transaction. */
  private static final class Gathered {
    final long firstNanos;
    final ChangeSet changes = new ChangeSet();
    final Map<String, Set<Integer>> ordersByTable = new HashMap<>(4);
    @Nullable Beat beat;
    long bytes;

    Gathered(long firstNanos) {
      this.firstNanos = firstNanos;
    }
  }

  private final Queue<Ended> ends = new ArrayDeque<>();

  /** By transaction, in the order of their first events. */
  private final Map<Integer, Gathered> gathered = new LinkedHashMap<>();

  /** The id and the number of events of the latest transactions that were taken. */
  private long[] taken = new long[1024];

  private final Tally takenRoom = Recollection.newTally();
  private final Tally room = new Tally(new Allowance());
  private long namedBytes;

  void add(TransactionEnd end, Bookmark place) throws LostChanges {
    ends.add(new Ended(end, place));
    charge(END_BYTES);
  }

  /** Keeps an event for its transaction. If that has been taken, it names the keys at once. */
  void add(RowEvent event, long nowNanos, ChangeSet named) throws LostChanges {
    if (takenEvents(event.xid()) > 0) {
      name(event.keys(), named);
      return;
    }
    Gathered its = gathered.computeIfAbsent(event.xid(), xid -> new Gathered(nowNanos));
    long more = (its.bytes == 0 ? TRANSACTION_BYTES : 0) + EVENT_BYTES - its.changes.weight();
    event.keys().forEach(its.changes::add);
    its.ordersByTable.computeIfAbsent(event.table(), table -> new HashSet<>(4)).add(event.order());
    if (event.beat() != null) {
      its.beat = event.beat();
    }
    more += its.changes.weight();
    its.bytes += more;
    charge(more);
  }

  private void charge(long more) throws LostChanges {
    if (room.bytes() + more > MAX_BYTES || !room.tryAdd(more)) {
      throw new LostChanges("more rows changed at once than fit in memory; spread out bulk writes");
    }
  }

  /** Returns the earliest transaction that has ended and is yet to be taken, if any. */
  @Nullable Ended next() {
    return ends.peek();
  }

  /** Returns whether every event of a transaction has come, now or before. */
  boolean isWhole(TransactionEnd end) {
    Gathered its = gathered.get(end.xid());
    return takenEvents(end.xid()) >= events(end)
        || (its != null
            && end.counts().entrySet().stream()
                .allMatch(
                    table ->
                        its.ordersByTable.getOrDefault(table.getKey(), Set.of()).size()
                            >= table.getValue()));
  }

  /**
   * Names the keys of the {@link #next} transaction, and returns the probe that it wrote, if any.
   */
  @Nullable Beat take(ChangeSet named) throws LostChanges {
    TransactionEnd end = ends.remove().end();
    growToRemember(end.xid());
    taken[slotOf(end.xid())] =
        (long) end.xid() << Integer.SIZE | Math.max(events(end), takenEvents(end.xid()));
    room.remove(END_BYTES);
    Gathered its = gathered.remove(end.xid());
    if (its == null) {
      return null;
    }
    name(its, named);
    return its.beat;
  }

  /**
   * Names the keys of events that belong to no transaction's end, as a snapshot's do. Every
   * transaction that committed before this instant must have been taken.
   */
  void takeStraysBefore(long nanos, ChangeSet named) throws LostChanges {
    for (Iterator<Gathered> oldestFirst = gathered.values().iterator(); oldestFirst.hasNext(); ) {
      Gathered stray = oldestFirst.next();
      if (stray.firstNanos >= nanos) {
        return;
      }
      oldestFirst.remove();
      name(stray, named);
    }
  }

  private void name(Gathered events, ChangeSet named) throws LostChanges {
    room.remove(events.bytes);
    name(events.changes.keys(), named);
  }

  private void name(Collection<Key> keys, ChangeSet named) throws LostChanges {
    long before = named.weight();
    keys.forEach(named::add);
    charge(named.weight() - before);
    namedBytes += named.weight() - before;
  }

  private void growToRemember(int xid) {
    while (taken[slotOf(xid)] != 0
        && taken[slotOf(xid)] >> Integer.SIZE != xid
        && taken.length < REMEMBERED
        && takenRoom.tryAdd((long) Long.BYTES * taken.length)) {
      long[] old = taken;
      taken = new long[2 * old.length];
      LongStream.of(old)
          .filter(slot -> slot != 0)
          .forEach(slot -> taken[slotOf((int) (slot >> Integer.SIZE))] = slot);
    }
  }

  private int slotOf(int xid) {
    return xid & (taken.length - 1);
  }

  /** Says that the keys which it has named are no longer held. */
  void notePublished() {
    room.remove(namedBytes);
    namedBytes = 0;
  }

  void close() {
    room.clear();
    takenRoom.clear();
  }

  private int takenEvents(int xid) {
    long slot = taken[slotOf(xid)];
    return slot >> Integer.SIZE == xid ? (int) slot : 0;
  }

  private static int events(TransactionEnd end) {
    return end.counts().values().stream().reduce(0, Math::addExact);
  }
}
