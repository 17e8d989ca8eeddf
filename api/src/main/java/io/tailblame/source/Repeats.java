package io.tailblame.source;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keys to announce again, in case their writes had yet to commit. For one thread at a time.
 *
 * <p>Each is repeated every second for 10 s after its latest change, which keeps the 2 s bound for
 * a commit in that time. It is repeated once more after a minute and after ten, so that a later
 * commit is not missed for good. If there is no room for a key's repeat, every key is announced in
 * its place.
 *
 * <p>Repeats take room in the log, where they could push out what a reader has yet to read. So they
 * are paced: a quarter of the log at once, and all of it in a second.
 */
final class Repeats {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);
  private static final int PROMPT_REPEATS = 10;
  private static final long NEVER = Long.MIN_VALUE;

  /**
   * When a key's next repeat is due.
   *
   * @param lastNanos when a repeat becomes its last
   */
  private record Due(long nanos, long lastNanos) {}

  private final long capacityBytes;
  private final List<Schedule> schedules =
      List.of(
          new Schedule(SECOND_NANOS, PROMPT_REPEATS),
          new Schedule(MINUTES.toNanos(1), 1),
          new Schedule(MINUTES.toNanos(10), 1));

  private double rationBytes;
  private long rationedNanos = NEVER / 2;

  /** Takes the log's size, which is also what each schedule may hold. */
  Repeats(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void add(Key key, long nowNanos) {
    schedules.forEach(schedule -> schedule.add(key, nowNanos));
  }

  /** Announces keys that are due. */
  void release(long nowNanos, Consumer<Key> announce) {
    double seconds = (double) (nowNanos - rationedNanos) / SECOND_NANOS;
    rationBytes = Math.min(capacityBytes / 4.0, rationBytes + seconds * capacityBytes);
    rationedNanos = nowNanos;
    schedules.forEach(schedule -> schedule.release(nowNanos, announce));
  }

  /** Returns whether every key must be announced now, in place of some that had no room. */
  boolean takeForgotten(long nowNanos) {
    boolean any = false;
    for (Schedule schedule : schedules) {
      any |= schedule.takeForgotten(nowNanos);
    }
    return any;
  }

  /** Keys that are repeated at one interval. */
  private final class Schedule {
    private final long intervalNanos;
    private final int times;

    /** Soonest first. */
    private final Map<Key, Due> due = new LinkedHashMap<>();

    private long heldBytes;

    /** The repeats of all the keys that there was no room for, as one. */
    private @Nullable Due forgotten;

    Schedule(long intervalNanos, int times) {
      this.intervalNanos = intervalNanos;
      this.times = times;
    }

    void add(Key key, long nowNanos) {
      remove(key);
      long lastNanos = nowNanos + times * intervalNanos;
      if (heldBytes + ChangeLog.weight(key) <= capacityBytes) {
        put(key, new Due(nowNanos + intervalNanos, lastNanos));
      } else {
        forgotten =
            new Due(forgotten == null ? nextStandIn(nowNanos) : forgotten.nanos(), lastNanos);
      }
    }

    boolean takeForgotten(long nowNanos) {
      if (forgotten == null || nowNanos < forgotten.nanos()) {
        return false;
      }
      long lastNanos = forgotten.lastNanos();
      forgotten =
          nowNanos < lastNanos
              ? new Due(Math.min(nextStandIn(nowNanos), lastNanos), lastNanos)
              : null;
      return true;
    }

    /** A run of repeats keeps a key from being renewed at all, so its stand-in allows no gap. */
    private long nextStandIn(long nowNanos) {
      return times > 1 ? nowNanos : nowNanos + intervalNanos;
    }

    void release(long nowNanos, Consumer<Key> announce) {
      while (rationBytes > 0 && !due.isEmpty()) {
        Map.Entry<Key, Due> soonest = due.entrySet().iterator().next();
        Key key = soonest.getKey();
        Due next = soonest.getValue();
        if (next.nanos() > nowNanos) {
          return;
        }
        remove(key);
        if (nowNanos < next.lastNanos()) {
          put(key, new Due(nowNanos + intervalNanos, next.lastNanos()));
        }
        rationBytes -= ChangeLog.weight(key);
        announce.accept(key);
      }
    }

    private void put(Key key, Due next) {
      due.put(key, next);
      heldBytes += ChangeLog.weight(key);
    }

    private void remove(Key key) {
      if (due.remove(key) != null) {
        heldBytes -= ChangeLog.weight(key);
      }
    }
  }
}
