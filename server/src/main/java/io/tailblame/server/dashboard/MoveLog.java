package io.tailblame.server.dashboard;

import io.tailblame.server.status.FleetStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The moves worth an operator's reading. A share creeps a little each second, so steps in one
 * direction are joined into one entry while the backend's state is the same. It gives the reason
 * for the largest. A full log drops what is past its time, and then the smallest. Not thread-safe.
 */
final class MoveLog {
  private static final int MAX_ENTRIES = 200;
  private static final double MAX_GAP_SECONDS = 10;

  record Entry(
      String backend,
      double startSeconds,
      double endSeconds,
      double from,
      double to,
      double largestStep,
      String reason) {
    double size() {
      return Math.abs(to - from);
    }

    /** Returns the reason's first clause, such as "is queueing", with no figures. */
    String state() {
      return reason.replaceAll("[,;].*|[0-9.]", "");
    }
  }

  private final Map<String, Entry> open = new HashMap<>();
  private final List<Entry> ended = new ArrayList<>();
  private final double keptSeconds;

  MoveLog(double keptSeconds) {
    this.keptSeconds = keptSeconds;
  }

  void add(double seconds, FleetStatus.Move move) {
    double step = Math.abs(move.to() - move.from());
    Entry next =
        new Entry(move.backend(), seconds, seconds, move.from(), move.to(), step, move.reason());
    Entry last = open.get(move.backend());
    if (last != null && continues(last, next)) {
      Entry largest = step >= last.largestStep() ? next : last;
      next =
          new Entry(
              move.backend(),
              last.startSeconds(),
              seconds,
              last.from(),
              move.to(),
              largest.largestStep(),
              largest.reason());
    } else if (last != null) {
      ended.add(last);
      if (ended.size() > MAX_ENTRIES) {
        Comparator<Entry> worth =
            Comparator.<Entry, Boolean>comparing(each -> seconds - each.endSeconds() <= keptSeconds)
                .thenComparingDouble(Entry::size);
        ended.remove(Collections.min(ended, worth));
      }
    }
    open.put(move.backend(), next);
  }

  private static boolean continues(Entry last, Entry next) {
    return next.startSeconds() - last.endSeconds() <= MAX_GAP_SECONDS
        && last.state().equals(next.state())
        && Math.signum(last.to() - last.from()) == Math.signum(next.to() - next.from());
  }

  /** Returns the entries, latest first. */
  List<Entry> entries() {
    List<Entry> all = new ArrayList<>(ended);
    all.addAll(open.values());
    all.sort(
        Comparator.comparingDouble(Entry::endSeconds).reversed().thenComparing(Entry::backend));
    return all;
  }
}
