package io.tailblame.cluster.link;

import static io.tailblame.cluster.link.Pulse.BEAT_MILLIS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Beats all the links of one event loop from one timer, so that a quiet link costs a few
 * instructions a second. Only that loop may call it.
 */
final class Beats {
  private static final FastThreadLocal<Beats> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected Beats initialValue() {
          return new Beats();
        }
      };

  private static final long LATE_NANOS = MILLISECONDS.toNanos(200);
  private static final int REMEMBERED_BEATS = 8;
  private static final int MANY_LINKS = 256;

  private final Set<Connection> links = new LinkedHashSet<>();
  private @Nullable Future<?> timer;
  private long dueNanos;

  /** For how many more beats the loop counts as running late. */
  private int lateBeats;

  private Beats() {}

  static Beats ofThisLoop() {
    return OF_LOOP.get();
  }

  void add(Connection link, EventExecutor loop) {
    links.add(link);
    if (timer == null) {
      // All of a process's loops beat together, so that its threads wake once for them.
      long firstMillis = BEAT_MILLIS - NANOSECONDS.toMillis(Clock.SYSTEM.nanos()) % BEAT_MILLIS;
      dueNanos = Long.MAX_VALUE;
      timer = Tasks.repeat(loop, firstMillis, BEAT_MILLIS, MILLISECONDS, this::beat);
    }
  }

  void remove(Connection link) {
    links.remove(link);
    if (links.isEmpty() && timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void beat() {
    lateBeats =
        Clock.SYSTEM.nanos() - LATE_NANOS > dueNanos
            ? REMEMBERED_BEATS
            : Math.max(0, lateBeats - 1);
    for (Connection link : List.copyOf(links)) {
      link.beat(lateBeats > 0, links.size() > MANY_LINKS);
    }
    dueNanos = Clock.SYSTEM.nanos() + MILLISECONDS.toNanos(BEAT_MILLIS);
  }
}
