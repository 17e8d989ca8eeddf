package io.tailblame.internal.refresh;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.EntryListener;
import io.tailblame.internal.freshness.SpotChecks;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.time.Clock;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lines up changed entries to be fetched again while the backend is idle, so that pages do not wait
 * for them when it is next slow. Space cannot cure these misses, but time to spare can.
 *
 * <p>When the policy asks, it also lines up changed keys that are not held, to save their first
 * misses. Those go last, and only a few for each changed entry: if few of the keys that change are
 * ones that this server has read, it is not likely to read the others.
 *
 * <p>Some of these fetches are never used, so they have brakes. The engine takes a key only when it
 * has nothing in flight and no fetch budget. They spend only a part of what hits have saved, so the
 * cache never adds to a backend's load. A failing backend gets none. Nor does one that has slowed
 * while its answers still cost a page little: a refetch can hide a wait but never saves work, and
 * the danger then is its queue. Any thread may call any method. This lock is taken last.
 */
public final class Refetcher implements EntryListener {
  private static final int MAX_WAITING = 1024;
  private static final int UNHELD_PER_HELD = 4;
  private static final double PER_HIT = 0.5;

  /** Hits are measured about once a second, so each tick draws on only this part of them. */
  private static final double SPENT_EACH_TICK = 1.0 / 8;

  /** An answer within this part of the deadline costs a page little. */
  private static final double BRIEF = 0.1;

  private static final int MAX_CARRIED_FETCHES = 4;

  private final BackendRecorder recorder;
  private final SpotChecks checks;
  private final BackendHealth health = new BackendHealth();
  private final Set<Key> waiting = new LinkedHashSet<>();
  private final Set<Key> unheld = new LinkedHashSet<>();
  private volatile boolean prefetching;
  private int unheldAllowed;

  /** False only if nothing waits. Every miss asks, and can then leave the lock alone. */
  private volatile boolean mayBeWaiting;

  private double spentHits;
  private double ration;

  public Refetcher(BackendRecorder recorder, SpotChecks checks) {
    this.recorder = recorder;
    this.checks = checks;
  }

  /** When too many wait, the oldest is passed over. */
  @Override
  public synchronized void changed(Key key) {
    unheldAllowed = Math.min(MAX_WAITING, unheldAllowed + UNHELD_PER_HELD);
    unheld.remove(key);
    lineUp(waiting, key);
  }

  @Override
  public void named(Key key) {
    if (prefetching && key.length() <= Key.MAX_BYTES) {
      synchronized (this) {
        if (unheldAllowed > 0 && !waiting.contains(key)) {
          unheldAllowed--;
          lineUp(unheld, key);
        }
      }
    }
  }

  @Override
  public void settled(Key key) {
    if (mayBeWaiting) {
      synchronized (this) {
        waiting.remove(key);
        unheld.remove(key);
      }
    }
  }

  public void prefetch(boolean on) {
    prefetching = on;
  }

  /** Notes how long any fetch took. */
  public void answered(long tookNanos, long nowNanos) {
    health.answered(tookNanos, nowNanos);
  }

  /**
   * Returns the next key to fetch, or null if there is none or the backend should be spared.
   *
   * @param isHome tells whether this server is a key's home. Copies are left to their homes.
   */
  public @Nullable Key take(Predicate<Key> isHome, long deadlineNanos, Clock clock) {
    if (!mayBeWaiting || health.isFailing()) {
      return null;
    }
    return isBrief(deadlineNanos) && health.isSlow(clock.nanos()) ? null : takeOldest(isHome);
  }

  /**
   * Returns a key to fetch for a spot check, or null if none is due or the backend is unwell. Noise
   * can double a quick backend's latency, so while its answers are brief it still gets the checks
   * that follow up a difference.
   */
  public @Nullable Key takeSpotCheck(long deadlineNanos, long nowNanos) {
    boolean spared = health.isSlow(nowNanos) && !(isBrief(deadlineNanos) && checks.isFollowingUp());
    return health.isFailing() || spared ? null : checks.take(nowNanos);
  }

  private boolean isBrief(long deadlineNanos) {
    return health.recentNanos() < BRIEF * deadlineNanos;
  }

  private synchronized @Nullable Key takeOldest(Predicate<Key> isHome) {
    while (ration >= 1 && anyWaits()) {
      Key key = removeOldest(waiting.isEmpty() ? unheld : waiting);
      if (isHome.test(key)) {
        ration--;
        return key;
      }
    }
    return null;
  }

  /**
   * Replaces the ration. No more than a few fetches carry over, so it never builds up to a burst.
   */
  public synchronized void tick() {
    health.tick(recorder.total(Counter.FETCHES_ENDED), recorder.total(Counter.FETCH_FAILURES));
    mayBeWaiting = anyWaits();
    long hits = recorder.total(Counter.HITS) + recorder.total(Counter.HOME_HITS);
    double drawn = (hits - spentHits) * SPENT_EACH_TICK;
    spentHits += drawn;
    ration = Math.min(ration, MAX_CARRIED_FETCHES) + drawn * PER_HIT;
  }

  private boolean anyWaits() {
    return !waiting.isEmpty() || !unheld.isEmpty();
  }

  private void lineUp(Set<Key> line, Key key) {
    mayBeWaiting = true;
    if (line.add(key) && line.size() > MAX_WAITING) {
      removeOldest(line);
    }
  }

  private static Key removeOldest(Set<Key> line) {
    Iterator<Key> oldest = line.iterator();
    Key key = oldest.next();
    oldest.remove();
    return key;
  }
}
