package io.tailblame.cluster.feed;

import io.tailblame.internal.memory.LogWindow;
import io.tailblame.internal.memory.PackedKeys;
import io.tailblame.internal.memory.RecentValues;
import io.tailblame.source.CarriedValue;
import io.tailblame.source.Changes;
import io.tailblame.source.PackedValues;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a relay holds for one backend, packed as they came. Any thread may call it.
 *
 * <p>A change takes its key's length and a byte, so the log reaches back far enough for a server
 * that restarts with its memory. All of a process's logs share one window, and keep the latest
 * changes that fit it. The values that changes carry have a window of their own, so they never
 * shorten the log. A reader that is further behind gets the keys alone.
 */
final class RelayLog {
  private static final int SEGMENT_OVERHEAD_BYTES = 160;
  private static final int BYTES_A_LOG = 32;
  private static final long NEVER = Long.MIN_VALUE;

  /**
   * The keys of one answer from upstream.
   *
   * @param stamp their place in the window
   */
  private record Segment(Position to, PackedKeys keys, long stamp) {}

  private final LogWindow window;

  /** Oldest first. Each ends at a position that covers those before it. */
  private final List<Segment> segments = new ArrayList<>();

  /** By their segment's stamp. */
  private final RecentValues<CarriedValue> values = new RecentValues<>(CarriedValue::weight);

  private @Nullable Position head;
  private @Nullable Position oldest;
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
    values.clear();
    head = position;
    oldest = position;
    confirmedNanos = NEVER;
    provisional = false;
  }

  /** Makes its answers {@linkplain Changes#provisional provisional}, until it restarts. */
  synchronized void markProvisional() {
    provisional = true;
  }

  /** Adds the changes after the head, up to a later position in its epoch. */
  synchronized void append(Position to, PackedKeys keys, List<CarriedValue> carried) {
    if (!keys.isEmpty()) {
      long stamp =
          window.add(keys.bytes() + SEGMENT_OVERHEAD_BYTES + (long) BYTES_A_LOG * (to.logs() - 1));
      segments.add(new Segment(to, keys, stamp));
      values.put(stamp, PackedValues.pack(carried));
    }
    head = to;
  }

  /** Says that it holds every write acknowledged before this instant. */
  synchronized void confirm(long asOfNanos) {
    confirmedNanos = Math.max(confirmedNanos, asOfNanos);
  }

  /** Drops what later changes, to any backend, have pushed out of the windows. */
  synchronized void trim() {
    int passed = 0;
    while (passed < segments.size() && window.hasPassed(segments.get(passed).stamp())) {
      oldest = segments.get(passed++).to();
    }
    segments.subList(0, passed).clear();
    values.trim();
  }

  /**
   * Returns the changes after a position, or null if it does not reach back to there. A reader that
   * is ahead stays where it is, and the evidence holds only if its position is in this history.
   */
  synchronized @Nullable Changes read(@Nullable Position since, Clock clock) {
    if (head == null || oldest == null) {
      return null;
    }
    if (since == null) {
      return Changes.startAt(head);
    }
    return since.covers(oldest) ? between(since, head, clock).withProvisional(provisional) : null;
  }

  private Changes between(Position since, Position head, Clock clock) {
    List<PackedKeys> parts = new ArrayList<>();
    List<List<CarriedValue>> carried = new ArrayList<>();
    int count = 0;
    long bytes = 0;
    int next = firstNotCoveredBy(since);
    for (; next < segments.size(); next++) {
      Segment segment = segments.get(next);
      count += segment.keys().size();
      bytes += segment.keys().bytes();
      if (!parts.isEmpty() && (count > Changes.MAX_KEYS || bytes > FeedCodec.MAX_ANSWER_BYTES)) {
        break;
      }
      parts.add(segment.keys());
      carried.add(values.get(segment.stamp()));
    }
    boolean more = next < segments.size();
    Position to = since.furthest(more ? segments.get(next - 1).to() : head);
    PackedKeys keys = parts.isEmpty() ? PackedKeys.NONE : PackedKeys.join(parts);
    return new Changes(since, to, keys, more ? Changes.NO_EVIDENCE : ageNanos(clock), more)
        .withValues(PackedValues.join(carried));
  }

  synchronized long ageNanos(Clock clock) {
    return confirmedNanos == NEVER || confirmedNanos < clock.wokeNanos()
        ? Changes.NO_EVIDENCE
        : Math.max(0, clock.nanos() - confirmedNanos);
  }

  private int firstNotCoveredBy(Position since) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (since.covers(segments.get(middle).to())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
