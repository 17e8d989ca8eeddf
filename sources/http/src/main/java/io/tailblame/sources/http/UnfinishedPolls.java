package io.tailblame.sources.http;

import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides how much a poll asks for, so that a reply that is too long for the link is not asked for
 * again and again. Any thread may call it.
 *
 * <p>Only the first poll from a position asks for values, and none does in the middle of a backlog.
 * If even the keys are cut off several times, the feed skips to its log's head.
 */
final class UnfinishedPolls {
  /** What a poll asks for. */
  enum Extent {
    VALUES,
    KEYS,
    HEAD
  }

  private static final int MAX_POSITIONS = 64;
  private static final int MAX_CUTS = 3;

  /** The positions that no reply has gone on from, and how many replies of keys were too slow. */
  private final Map<Position, Integer> cuts = new LinkedHashMap<>(16, 0.75f, true);

  /** Notes that a poll begins, and returns what it should ask for. */
  synchronized Extent begin(Position since) {
    Integer count = cuts.get(since);
    if (count == null) {
      remember(since);
      return Extent.VALUES;
    }
    return count < MAX_CUTS ? Extent.KEYS : Extent.HEAD;
  }

  /** Notes that a reply of keys alone was given up while it was arriving. */
  synchronized void wasTooSlow(Position since) {
    cuts.computeIfPresent(since, (position, count) -> count + 1);
  }

  synchronized void end(Position since, Changes reply) {
    cuts.remove(since);
    if (reply.from() != null && reply.more()) {
      remember(reply.to());
    }
  }

  private void remember(Position position) {
    cuts.putIfAbsent(position, 0);
    if (cuts.size() > MAX_POSITIONS) {
      cuts.remove(cuts.keySet().iterator().next());
    }
  }
}
