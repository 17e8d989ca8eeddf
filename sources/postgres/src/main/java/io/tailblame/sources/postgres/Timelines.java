package io.tailblame.sources.postgres;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The timelines on which this process has seen a URL's primaries. Any thread may call it.
 *
 * <p>A primary on an earlier timeline than the latest is usually an old primary that has started
 * again. But its log cannot have got shorter, so one whose log has is a backup that was restored.
 */
final class Timelines {
  private final Map<String, SortedMap<Long, Standing>> byCluster = new HashMap<>();

  /** Notes a primary, and returns the latest timeline of its cluster. */
  synchronized long latestWith(Standing primary) {
    SortedMap<Long, Standing> seen = of(primary);
    Standing before = seen.get(primary.timeline());
    if (before != null && !before.run().equals(primary.run()) && primary.lsn() < before.lsn()) {
      seen.tailMap(primary.timeline()).clear();
    }
    if (primary.timeline() == 2 && primary.promotedLsn() > 0) {
      // Its old primary got at least this far. A later timeline's parent is not known.
      seen.putIfAbsent(
          1L,
          new Standing(Standing.WRITABLE, "", "", primary.cluster(), 1, primary.promotedLsn(), 0));
    }
    seen.put(primary.timeline(), primary);
    return seen.lastKey();
  }

  /** Notes that a primary is now a standby. If it went back for that, its timeline was given up. */
  synchronized void noteDemotion(Standing primary, Standing standby) {
    if (standby.timeline() < primary.timeline()) {
      of(primary).remove(primary.timeline());
    }
  }

  private SortedMap<Long, Standing> of(Standing server) {
    return byCluster.computeIfAbsent(server.cluster(), cluster -> new TreeMap<>());
  }
}
