package io.tailblame.shop;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Stands for a service of the shop's: rows that are slow to read, and a feed of their changes. */
final class Table {
  private static final long READ_MILLIS = 20;

  private final Map<String, String> rows;
  private final ChangeLog changes = ChangeLog.origin();

  Table(Map<String, String> rows) {
    this.rows = new ConcurrentHashMap<>(rows);
  }

  Map<String, String> findAll(Set<String> ids) throws InterruptedException {
    Thread.sleep(READ_MILLIS);
    Map<String, String> found = new HashMap<>(rows);
    found.keySet().retainAll(ids);
    return found;
  }

  /** A change is logged after reads can see it, and before the writer is told that it is done. */
  void put(String id, String value) {
    changes.write(id, () -> rows.put(id, value));
  }

  ChangeFeed changes() {
    return changes;
  }
}
