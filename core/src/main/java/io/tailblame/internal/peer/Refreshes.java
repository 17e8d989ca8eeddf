package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.refresh.Headroom;
import io.tailblame.internal.store.Tier;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Replaces one backend's entries just before they end, if they are being read, so that no page
 * waits for them. It makes no difference whether an entry has changed or has no feed. Thread-safe.
 *
 * <pre>
 * evidence                 a hit from here on books a refresh     it starts     the entry ends
 *    |-------------------------------|--------------------------------|--------------|
 *                                    |                                |---- lead ----|
 *                                    |------------------ 3 × lead -------------------|
 * </pre>
 *
 * <p>The {@linkplain Headroom#leadNanos lead} is as long as a slow fetch. So a quick backend gets
 * hardly more fetches than misses alone would make, and a key is fetched about once a lease however
 * often it is written. Only a key's home fetches. A copy asks the home, which may refuse.
 *
 * <p>A feed's reset ends every entry at the same moment, so a hit on one of those refreshes it at
 * once. So does a hit on a value that a peer has dropped, since the app expects its write to be
 * read.
 */
public final class Refreshes {
  private static final double WATCHED_LEADS = 3;

  // The most that the lead, and the time in which hits count, may be of an entry's life.
  private static final double LONGEST_LEAD = 0.5;
  private static final double LONGEST_WATCH = 0.7;

  /** Refreshes start on multiples of this, so that they share timers, frames and batches. */
  private static final long STEP_NANOS = MILLISECONDS.toNanos(10);

  private static final int MAX_BOOKED = 16_384;

  private final PooledBackend backend;
  private final Scheduler scheduler;

  /** A key stays booked while its entry lasts, even if its refresh comes to nothing. */
  private final Map<Key, Refresh> booked = new ConcurrentHashMap<>();

  /** By when they start. Guarded by this object's lock. */
  private final Map<Long, List<Refresh>> waiting = new HashMap<>();

  Refreshes(PooledBackend backend, Scheduler scheduler) {
    this.backend = backend;
    this.scheduler = scheduler;
  }

  /** Notes a hit, by a page or a peer that takes no evidence older than {@code oldestNanos}. */
  public void hit(Key key, Reading entry, long oldestNanos, long nowNanos) {
    if (entry.renewed() || !backend.fetcher().limits().refresh()) {
      return;
    }
    long leftNanos = entry.evidenceNanos() - oldestNanos;
    long lifeNanos = nowNanos - oldestNanos;
    long leadNanos =
        Math.min(backend.fetcher().headroom().leadNanos(key), (long) (LONGEST_LEAD * lifeNanos));
    boolean watched = leftNanos < Math.min(WATCHED_LEADS * leadNanos, LONGEST_WATCH * lifeNanos);
    boolean atOnce =
        entry.lost()
            || (!entry.unchallenged()
                && backend.freshness.heardOfDropSince(key, entry.evidenceNanos() + 1));
    if (!watched && !atOnce) {
      return;
    }
    Refresh earlier = booked.get(key);
    if (earlier != null && entry.evidenceNanos() < earlier.oldestNanos) {
      earlier.countHit();
    } else if (booked.size() < MAX_BOOKED) {
      long startNanos = nowNanos + Math.max(STEP_NANOS, atOnce ? 0 : leftNanos - leadNanos);
      startNanos -= Math.floorMod(startNanos, STEP_NANOS);
      // A home's evidence for the same value is a little later than a copy's, and must not count.
      Refresh refresh = new Refresh(key, entry.evidenceNanos() + leadNanos + 1, startNanos);
      refresh.bookedUntilNanos = Math.min(nowNanos + leftNanos, refresh.expiresNanos);
      refresh.hitsLacking = atOnce ? 0 : backend.fetcher().headroom().hitsNeeded() - 1;
      if (earlier == null
          ? booked.putIfAbsent(key, refresh) == null
          : booked.replace(key, earlier, refresh)) {
        book(refresh, startNanos);
      }
    }
  }

  /** Forgets the bookings that are over. */
  public void tick(long nowNanos) {
    if (!booked.isEmpty()) {
      booked.values().removeIf(refresh -> refresh.bookedUntilNanos < nowNanos);
    }
  }

  private synchronized void book(Refresh refresh, long startNanos) {
    List<Refresh> together = waiting.computeIfAbsent(startNanos, unused -> new ArrayList<>());
    together.add(refresh);
    if (together.size() == 1) {
      scheduler.schedule(
          Math.max(0, startNanos - scheduler.nanos()),
          () -> Dispatch.after(dispatch -> start(take(startNanos), dispatch)));
    }
  }

  private synchronized List<Refresh> take(long startNanos) {
    return requireNonNull(waiting.remove(startNanos));
  }

  private void start(List<Refresh> due, Dispatch dispatch) {
    due.removeIf(it -> !it.isNeeded());
    Pooling pool = backend.pool();
    List<Search> forHomes = new ArrayList<>();
    for (Refresh refresh : due) {
      if (pool == null || backend.poolFor(refresh.key) == null) {
        refresh.fetchHere(dispatch);
      } else {
        forHomes.add(refresh);
      }
    }
    if (pool != null && !forHomes.isEmpty()) {
      pool.ask(forHomes, dispatch);
    }
  }

  private final class Refresh extends Search {
    long bookedUntilNanos;

    /** Threads count it down with no lock. A key that loses a count to a race has hits to spare. */
    int hitsLacking;

    Refresh(Key key, long oldestNanos, long startNanos) {
      super(backend, key, oldestNanos, startNanos + backend.deadlineNanos());
    }

    void countHit() {
      if (hitsLacking > 0) {
        hitsLacking--;
      }
    }

    boolean isNeeded() {
      return hitsLacking <= 0
          && waiting(scheduler.nanos())
          && !backend.freshness.peek(key, ValueSink.DISCARD).satisfies(oldestNanos, expiresNanos);
    }

    @Override
    public boolean isBackground() {
      return true;
    }

    @Override
    public void fetchHere(Dispatch dispatch) {
      if (backend.tierOf(key) == Tier.HOME) {
        backend.fetcher().refresh(key, dispatch);
      }
    }

    /** Does nothing: the value was stored as it arrived. */
    @Override
    public void answer(Evidenced answer, long backendNanos) {}

    /** Does nothing: the entry ends, and its next lookup misses. */
    @Override
    public void fail(Failure failure) {}
  }
}
