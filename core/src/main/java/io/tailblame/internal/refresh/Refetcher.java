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
 * <p>Some of these fetches are never used, so there are two brakes. The engine takes a key only
 * when it has nothing in flight. And they are rationed by the lookups that the recorder has
 * measured: generously while the backend answers at its usual speed, and sparingly while it does
 * not. A refetch can hide a wait but never saves the backend work, so there are none while it is
 * slow and its answers still cost a page little: the danger then is its queue. Any thread may call
 * any method. This lock is taken last.
 */
public final class Refetcher implements EntryListener {
  private static final int MAX_WAITING = 1024;
  private static final double PER_LOOKUP_WHEN_WELL = 0.5;
  private static final double PER_LOOKUP_WHEN_SLOW = 0.02;

  /** They spend only part of what hits have saved, so the cache never adds to a backend's load. */
  private static final double MOST_PER_HIT = 0.75;

  /** Lookups are measured about once a second, so each tick draws on only this part of them. */
  private static final double SPENT_EACH_TICK = 1.0 / 8;

  /**
   * One answer this many times slower than usual may have queued, behind other servers' refetches.
   */
  private static final double QUEUED = 3;

  /** Refetches then rest for this many times as long as it took. */
  private static final double REST = 8;

  /** An answer within this share of the deadline costs a page little. */
  private static final double BRIEF = 0.1;

  private static final double TICK_SECONDS = 0.25;
  private static final int MAX_CARRIED_FETCHES = 4;
  private static final int UNHELD_PER_HELD = 4;
  private static final int ENOUGH_FETCHES = 16;

  private final BackendRecorder recorder;
  private final SpotChecks checks;
  private final UsualLatency usual = new UsualLatency();
  private final Set<Key> waiting = new LinkedHashSet<>();
  private final Set<Key> unheld = new LinkedHashSet<>();
  private volatile boolean prefetching;
  private int unheldAllowed;

  /** False only if nothing waits. Every miss asks, and can then leave the lock alone. */
  private volatile boolean mayBeWaiting;

  private double spentLookups;
  private double spentHits;
  private double ration;
  private double rationPerLookup = PER_LOOKUP_WHEN_WELL;
  private long judgedFetches;
  private long judgedMicros;
  private long judgedFailures;
  private long unjudgedTicks;
  private volatile long restUntilNanos = Long.MIN_VALUE;
  private volatile boolean slow;
  private volatile int failedTicks;
  private long seenFailures;

  public Refetcher(BackendRecorder recorder, SpotChecks checks) {
    this.checks = checks;
    this.recorder = recorder;
  }

  /** Notes that a key's entry has changed. When too many wait, the oldest is passed over. */
  @Override
  public synchronized void changed(Key key) {
    unheldAllowed = Math.min(MAX_WAITING, unheldAllowed + UNHELD_PER_HELD);
    unheld.remove(key);
    lineUp(waiting, key);
  }

  /** Notes that the feed named a key, after {@link #changed} if it is held. */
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

  public void prefetch(boolean on) {
    prefetching = on;
  }

  /** Notes that a key needs no refetch after all. */
  @Override
  public void settled(Key key) {
    if (mayBeWaiting) {
      synchronized (this) {
        waiting.remove(key);
        unheld.remove(key);
      }
    }
  }

  /** Notes how long any fetch took. A backend known to be slow has its small ration instead. */
  public void answered(long tookNanos, long nowNanos) {
    if (!slow && tookNanos > QUEUED * 1000 * usual.micros()) {
      restUntilNanos = nowNanos + (long) (REST * tookNanos);
    }
  }

  /**
   * Returns the next key to fetch, or null if there is none, or it rests, or the ration is spent.
   */
  public @Nullable Key take(Predicate<Key> wanted, Clock clock) {
    if (checks.isDue() && !slow && failedTicks == 0 && clock.nanos() >= restUntilNanos) {
      return checks.take(clock.nanos());
    }
    return mayBeWaiting && clock.nanos() >= restUntilNanos ? takeOldest(wanted) : null;
  }

  private synchronized @Nullable Key takeOldest(Predicate<Key> wanted) {
    while (ration >= 1 && anyWaits()) {
      Key key = removeOldest(waiting.isEmpty() ? unheld : waiting);
      if (wanted.test(key)) {
        ration--;
        return key;
      }
    }
    return null;
  }

  /**
   * Replaces the ration. No more than a few fetches carry over, so it never builds up to a burst.
   */
  public synchronized void tick(long deadlineNanos) {
    mayBeWaiting = anyWaits();
    judgeSpeed(deadlineNanos);
    long failures = recorder.total(Counter.FETCH_FAILURES);
    failedTicks = failures > seenFailures ? 20 : Math.max(0, failedTicks - 1);
    seenFailures = failures;
    long lookups = recorder.total(Counter.LOOKUPS) + recorder.total(Counter.HOME_LOOKUPS);
    double drawn = (lookups - spentLookups) * SPENT_EACH_TICK;
    spentLookups += drawn;
    long hits = recorder.total(Counter.HITS) + recorder.total(Counter.HOME_HITS);
    double drawnHits = (hits - spentHits) * SPENT_EACH_TICK;
    spentHits += drawnHits;
    ration =
        Math.min(ration, MAX_CARRIED_FETCHES)
            + Math.min(drawn * rationPerLookup, drawnHits * MOST_PER_HIT);
  }

  private void judgeSpeed(long deadlineNanos) {
    unjudgedTicks++;
    long fetches = recorder.total(Counter.FETCHES_ENDED) - judgedFetches;
    if (fetches < ENOUGH_FETCHES) {
      return;
    }
    long micros = recorder.total(Counter.FETCH_MICROS) - judgedMicros;
    long failures = recorder.total(Counter.FETCH_FAILURES) - judgedFailures;
    judgedFetches += fetches;
    judgedMicros += micros;
    judgedFailures += failures;
    double mean = micros / (double) fetches;
    slow = failures > 0 || usual.isSlow(mean);
    boolean brief = 1000 * mean < BRIEF * deadlineNanos;
    rationPerLookup = !slow ? PER_LOOKUP_WHEN_WELL : brief ? 0 : PER_LOOKUP_WHEN_SLOW;
    if (failures == 0) {
      usual.learn(mean, fetches, unjudgedTicks * TICK_SECONDS);
    }
    unjudgedTicks = 0;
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
