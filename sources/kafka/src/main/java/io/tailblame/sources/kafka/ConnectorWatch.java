package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the settings by which a connector would leave writes out. They can change only as it
 * restarts, so the checks begin again whenever a slot has a new sender. Any thread may call it.
 *
 * <p>A {@linkplain ProbeTable#isTrial trial} shows which kinds of write the connector skips. A
 * table counts as captured once an event of it has come. Until then, a write that PostgreSQL's
 * statistics show is taken to have been left out.
 */
final class ConnectorWatch {
  /**
   * What the database says of a watched table.
   *
   * @param writes counts rows that were rolled back too, and can lag
   * @param commits changes when writes that committed are counted, and at an ANALYZE
   * @param logsOldRows whether the connector can tell that an update changed none of its columns
   */
  record Table(long writes, long commits, boolean logsOldRows) {}

  /** A session that has gone idle adds its counts after 10 s. */
  private static final long COUNTED_WITHIN_NANOS = SECONDS.toNanos(12);

  /** How many more of a table's recent writes have had events than have been counted. */
  private record Balance(long uncounted, long changedNanos) {
    Balance plus(Balance later) {
      if (later.changedNanos - changedNanos >= COUNTED_WITHIN_NANOS) {
        return later;
      }
      // A changed key leaves a spare event, which writes with no events must not keep alive.
      long sum = uncounted + later.uncounted;
      return new Balance(sum, sum > 0 && later.uncounted < 0 ? changedNanos : later.changedNanos);
    }
  }

  private final Map<String, Balance> balances = new HashMap<>();
  private final Set<String> captured = new HashSet<>();

  /** When each table that is not known to be captured was first seen to have been written. */
  private final Map<String, Long> writtenNanos = new HashMap<>();

  private Map<String, Table> tables = Map.of();
  private Set<Long> senders = Set.of();
  private long restartNanos = Probes.NEVER;
  private boolean needsTrial = true;

  /**
   * A trial can come back before its sender is seen. Only the second look surely began after it.
   */
  private int looksSincePass = -1;

  synchronized void see(DatabaseView view, Map<String, Table> now, long nanos) {
    Set<Long> sending =
        view.slots().values().stream()
            .map(DatabaseView.Slot::sender)
            .filter(sender -> sender != 0)
            .collect(Collectors.toSet());
    // Once a trial has passed, the connector's sender is among those that were running then.
    if (needsTrial ? !sending.equals(senders) : !sending.containsAll(senders)) {
      senders = sending;
      restartNanos = nanos;
      needsTrial = true;
      captured.clear();
      looksSincePass = -1;
    } else if (needsTrial && looksSincePass >= 0) {
      needsTrial = ++looksSincePass < 2;
    }
    tables.forEach((name, before) -> compare(name, before, now.getOrDefault(name, before), nanos));
    tables = now;
  }

  private void compare(String name, Table before, Table now, long nanos) {
    if (now.writes() <= before.writes()) { // The count falls when the statistics are reset.
      return;
    }
    Balance balance =
        balances.merge(name, new Balance(before.writes() - now.writes(), nanos), Balance::plus);
    if (balance.uncounted() < 0 && now.commits() != before.commits() && !captured.contains(name)) {
      writtenNanos.putIfAbsent(name, nanos);
    }
  }

  synchronized boolean needsTrial() {
    return needsTrial;
  }

  synchronized void takeEvent(DebeziumFormat.RowEvent event, long nanos) {
    String table = event.table();
    if (event.order() > 0) {
      balances.merge(table, new Balance(1, nanos), Balance::plus);
    }
    captured.add(table);
    writtenNanos.remove(table);
  }

  /** Takes a probe of this process's, with the number of its transaction's events. */
  synchronized void takeProbe(long sentNanos, int events) throws LostChanges {
    for (var written : writtenNanos.entrySet()) {
      if (written.getValue() < sentNanos) {
        throw new LostChanges(
            "%s was written, and no event came. If this goes on, check the connector's table.include.list and transforms"
                .formatted(written.getKey()));
      }
    }
    if (!ProbeTable.isTrial(sentNanos)) {
      return;
    }
    if (events < ProbeTable.TRIAL_EVENTS - 1) {
      throw new LostChanges(
          "the connector skips inserts or deletes. Take c and d out of its skipped.operations");
    }
    if (events < ProbeTable.TRIAL_EVENTS && tables.values().stream().anyMatch(Table::logsOldRows)) {
      throw new LostChanges(
          "the connector skips updates to any columns that it excludes. Set its skip.messages.without.change to false");
    }
    if (sentNanos >= restartNanos) {
      looksSincePass = Math.max(0, looksSincePass);
    }
  }
}
