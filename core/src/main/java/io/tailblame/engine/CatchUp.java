package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.internal.freshness.FeedState;
import io.tailblame.internal.freshness.Reading;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds one backend's lookups for a moment after this process was paused. Thread-safe.
 *
 * <p>On waking, every lease has run out and a backlog of pages is waiting. Fetching all their keys
 * would swamp the backend for the whole fleet, when one answer from the feed revives nearly all of
 * the entries. A feed that is really silent is not waited for: only one that was not being asked.
 */
final class CatchUp {
  private static final long PAUSE_NANOS = 3 * Engine.TICK_NANOS;
  private static final long CHECK_NANOS = MILLISECONDS.toNanos(2);
  private static final int MAX_HELD = 65_536;

  private final Backend backend;
  private List<Waiter> held = new ArrayList<>();
  private long tickedNanos;
  private long endsNanos;

  CatchUp(Backend backend, long nowNanos) {
    this.backend = backend;
    this.tickedNanos = nowNanos;
  }

  /** Notes that the process is running, and asking its feeds. */
  synchronized void tick(long nowNanos) {
    noticePause(nowNanos);
    tickedNanos = nowNanos;
  }

  /** Takes a lookup whose entry the feed may yet revive, or returns false if none is awaited. */
  synchronized boolean hold(Waiter waiter) {
    long nowNanos = backend.scheduler.nanos();
    noticePause(nowNanos);
    if (nowNanos >= endsNanos || held.size() == MAX_HELD) {
      return false;
    }
    if (held.isEmpty()) {
      backend.scheduler.schedule(CHECK_NANOS, this::check);
    }
    held.add(waiter);
    return true;
  }

  private void noticePause(long nowNanos) {
    if (nowNanos - tickedNanos > PAUSE_NANOS) {
      tickedNanos = nowNanos;
      endsNanos = nowNanos + backend.settings.deadlineNanos() / 2;
    }
  }

  private void check() {
    FeedState feed = backend.freshness.feed();
    synchronized (this) {
      boolean caughtUp =
          held.isEmpty() || feed.evidenceNanos() >= held.get(held.size() - 1).oldestNanos;
      if (!caughtUp && backend.scheduler.nanos() < endsNanos) {
        backend.scheduler.schedule(CHECK_NANOS, this::check);
        return;
      }
    }
    release();
  }

  /** Answers the held lookups that the feed has revived, and hands the rest to the flight table. */
  void release() {
    List<Waiter> released;
    synchronized (this) {
      released = held;
      held = new ArrayList<>();
    }
    Dispatch dispatch = new Dispatch();
    HeapSink sink = new HeapSink();
    for (Waiter waiter : released) {
      Reading entry = backend.freshness.read(waiter.key, sink);
      if (entry.satisfies(waiter.oldestNanos)) {
        waiter.answer(entry.vouchFor(sink.value()), false);
      } else {
        backend.flights.join(waiter, dispatch);
      }
    }
    dispatch.run();
  }
}
