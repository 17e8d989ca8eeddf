package io.tailblame.sources.kafka;

import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the settings by which a connector would leave writes out. They can change only as it
 * restarts, so the checks begin again whenever a slot has a new sender. Any thread may call it.
 *
 * <p>A {@linkplain ProbeTable#isTrial trial} shows which kinds of write the connector skips. Only
 * an event shows that it captures a table, since a table that is left out looks like a quiet one.
 */
final class ConnectorWatch {
  /** The tables that need an event from each run of the connector. */
  private final Set<String> doubted;

  private final String slot;
  private final SortedSet<String> unproven;
  private Set<Long> senders = Set.of();

  /** The first look that showed these senders. */
  private @Nullable DatabaseView restart;

  private long restartNanos = Probes.NEVER;
  private boolean needsTrial = true;
  private boolean logsOldRows;

  /**
   * A trial can come back before its sender is seen. Only the second look surely began after it.
   */
  private int looksSincePass = -1;

  ConnectorWatch(String slot, Set<String> doubted) {
    this.slot = slot;
    this.doubted = doubted;
    unproven = new TreeSet<>(doubted);
  }

  /**
   * Takes a look at the database.
   *
   * @param logsOldRows whether the connector can tell that an update of some watched table changed
   *     none of its columns
   */
  synchronized void see(DatabaseView view, boolean logsOldRows, long nanos) throws LostChanges {
    this.logsOldRows = logsOldRows;
    Set<Long> sending =
        view.slots().values().stream()
            .map(DatabaseView.Slot::sender)
            .filter(sender -> sender != 0)
            .collect(Collectors.toSet());
    // Once a trial has passed, the connector's sender is among those that were running then.
    if (needsTrial ? !sending.equals(senders) : !sending.containsAll(senders)) {
      if (!needsTrial && !doubted.isEmpty()) {
        throw new LostChanges(
            "the connector may have restarted with other tables. To keep entries through its restarts, see the feed's captures_publication");
      }
      senders = sending;
      restart = view;
      restartNanos = nanos;
      needsTrial = true;
      unproven.addAll(doubted);
      looksSincePass = -1;
    } else if (needsTrial && looksSincePass >= 0) {
      if (++looksSincePass >= 2) {
        requireSlot(view);
        needsTrial = false;
      }
    }
  }

  /** A connector that reads a standby would restart unseen. */
  private void requireSlot(DatabaseView view) throws LostChanges {
    DatabaseView.Slot own = view.slots().get(slot);
    if (own == null || own.sender() == 0) {
      throw new LostChanges(
          "the connector runs, but does not read the slot %s on the primary. Have it read the primary, and give its slot.name as the feed's slot"
              .formatted(slot));
    }
  }

  synchronized boolean needsTrial() {
    return needsTrial;
  }

  /** Once this is true, it stays so until a look throws. */
  synchronized boolean capturesAll() {
    return doubted.isEmpty() || (!needsTrial && unproven.isEmpty());
  }

  synchronized SortedSet<String> unprovenTables() {
    return new TreeSet<>(unproven);
  }

  /** An earlier run may have sent a snapshot, or a transaction that ended before the restart. */
  synchronized void takeEvent(DebeziumFormat.RowEvent event) {
    if (restart != null && event.order() > 0 && !restart.hasEnded(event.xid())) {
      unproven.remove(event.table());
    }
  }

  /** Takes a probe of this process's, with the number of its transaction's events. */
  synchronized void takeProbe(long sentNanos, int events) throws LostChanges {
    if (!ProbeTable.isTrial(sentNanos)) {
      return;
    }
    if (events < ProbeTable.TRIAL_EVENTS - 1) {
      throw new LostChanges(
          "the connector skips inserts or deletes. Take c and d out of its skipped.operations");
    }
    if (events < ProbeTable.TRIAL_EVENTS && logsOldRows) {
      throw new LostChanges(
          "the connector skips updates to any columns that it excludes. Set its skip.messages.without.change to false");
    }
    if (sentNanos >= restartNanos) {
      looksSincePass = Math.max(0, looksSincePass);
    }
  }
}
