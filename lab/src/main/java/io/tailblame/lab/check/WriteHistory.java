package io.tailblame.lab.check;

import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One backend's acknowledged writes. Any thread may call it, and readers take no lock.
 *
 * <p>Each written key has a list of its writes, the last recorded first. Acknowledgements may be
 * recorded out of order, so each write also holds the highest version from it to the end of the
 * list. A read of the current version, which is nearly every read, stops at the first write.
 */
final class WriteHistory {
  record Write(long version, long acknowledgedNanos, long highest, @Nullable Write earlier) {}

  private final ConcurrentHashMap<Long, Write> byKey = new ConcurrentHashMap<>();

  void add(long key, long version, long acknowledgedNanos) {
    byKey.compute(
        key,
        (unused, last) ->
            new Write(
                version,
                acknowledgedNanos,
                last == null ? version : Math.max(version, last.highest()),
                last));
  }

  /** Returns the first write to be acknowledged that is newer than {@code version}, if any. */
  @Nullable Write replacing(long key, long version) {
    Write first = null;
    for (Write at = byKey.get(key); at != null && at.highest() > version; at = at.earlier()) {
      if (at.version() > version
          && (first == null || at.acknowledgedNanos() < first.acknowledgedNanos())) {
        first = at;
      }
    }
    return first;
  }
}
