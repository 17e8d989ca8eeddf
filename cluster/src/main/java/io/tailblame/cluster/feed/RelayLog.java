package io.tailblame.cluster.feed;

import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a relay holds for one backend, packed as they came. Any thread may call it.
 *
 * <p>A change takes its key's length and a byte, so the log reaches back far enough for a server
 * that restarts with its memory. All of a process's logs share one window, and keep the latest
 * changes that fit it.
 */
final class RelayLog {
  private static final int SEGMENT_OVERHEAD_BYTES = 160;
  private static final long NEVER = Long.MIN_VALUE;

  /**
   * The keys of one answer from upstream.
   *
   * @param stamp their place in the window
   */
  private record Segment(PackedKeys keys, long stamp) {}

  private final LogWindow window;

  /** By the offset at which each ends. */
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  private @Nullable Position head;
  private long oldestOffset;
  private long confirmedNanos = NEVER;
  private boolean provisional;

  RelayLog(LogWindow window) {
    this.window = window;
  }

  /** Returns the latest position, or null before the first. */
  synchronized @Nullable Position head() {
    return head;
  }

  /** Forgets everything, and goes on from a position. */
  synchronized void restartAt(Position position) {
    segments.clear();
    head = position;
    oldestOffset = position.offset();
    confirmedNanos = NEVER;
    provisional = false;
  }

  /** Makes its answers {@linkplain Changes#provisional provisional}, until it restarts. */
  synchronized void markProvisional() {
    provisional = true;
  }

  /** Adds the keys that changed after the head, up to a later position in its epoch. */
  synchronized void append(Position to, PackedKeys keys) {
    if (!keys.isEmpty()) {
      long stamp = window.add(keys.bytes() + SEGMENT_OVERHEAD_BYTES);
      segments.put(to.offset(), new Segment(keys, stamp));
    }
    head = to;
  }

  /** Says that it holds every write acknowledged before this instant. */
  synchronized void confirm(long asOfNanos) {
    confirmedNanos = Math.max(confirmedNanos, asOfNanos);
  }

  /** Drops what later changes, to any backend, have pushed out of the window. */
  synchronized void trim() {
    while (!segments.isEmpty() && window.hasPassed(segments.firstEntry().getValue().stamp())) {
      oldestOffset = segments.pollFirstEntry().getKey();
    }
  }

  /**
   * Returns the changes after a position, or null if it does not reach back to there. A reader that
   * is ahead stays where it is, and the evidence holds only if its position is in this history.
   */
  synchronized @Nullable Changes read(@Nullable Position since, Clock clock) {
    if (head == null) {
      return null;
    }
    if (since == null) {
      return Changes.startAt(head);
    }
    if (since.epoch() != head.epoch() || since.offset() < oldestOffset) {
      return null;
    }
    return between(since, head, clock).withProvisional(provisional);
  }

  private Changes between(Position since, Position head, Clock clock) {
    long ageNanos =
        confirmedNanos == NEVER || confirmedNanos < clock.wokeNanos()
            ? Changes.NO_EVIDENCE
            : Math.max(0, clock.nanos() - confirmedNanos);
    Position to = since.covers(head) ? since : head;
    if (segments.isEmpty() || segments.lastKey() <= since.offset()) {
      return new Changes(since, to, PackedKeys.NONE, ageNanos, false);
    }
    List<PackedKeys> parts = new ArrayList<>();
    int count = 0;
    long bytes = 0;
    long reachedOffset = since.offset();
    for (Map.Entry<Long, Segment> next : segments.tailMap(since.offset(), false).entrySet()) {
      PackedKeys keys = next.getValue().keys();
      boolean fits =
          count + keys.size() <= Changes.MAX_KEYS
              && bytes + keys.bytes() <= FeedCodec.MAX_ANSWER_BYTES;
      if (count > 0 && !fits) {
        Position reached = new Position(head.epoch(), reachedOffset);
        return new Changes(since, reached, PackedKeys.join(parts), Changes.NO_EVIDENCE, true);
      }
      parts.add(keys);
      count += keys.size();
      bytes += keys.bytes();
      reachedOffset = next.getKey();
    }
    return new Changes(since, to, PackedKeys.join(parts), ageNanos, false);
  }
}
