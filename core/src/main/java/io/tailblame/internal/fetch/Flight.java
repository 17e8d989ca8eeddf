package io.tailblame.internal.fetch;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.FetchCause;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The one fetch of a key, which all its waiters share. Guarded by its {@link Fetcher}. */
final class Flight {
  enum Stage {
    NEW,

    /** Waiting for its dispatch to run, or for room in the limit. */
    QUEUED,

    /** Waiting in the {@link MinorQueue}. */
    MINOR,
    SENT,

    /** Waiting for the end of the key's flight at the fetcher that this one replaced. */
    HELD,

    /** No answer will come, but the backend may be at work on it until its lifetime ends. */
    LOST,

    /** Its fetch was cancelled, and is known to be running still. */
    OVERRUN,

    /** The backend has asked not to get this key again yet. */
    PUT_OFF
  }

  final Key key;
  final List<Waiter> waiters = new ArrayList<>(1);
  Stage stage = Stage.NEW;

  /** The highest {@link Standing} of its waiters, as it began to wait for a turn. */
  int standing;

  /** Whether a page has paid for it, so that it may pass the {@link Budget}. */
  boolean isPaid;

  /** Whether it counts against the {@link MinorQueue}'s window. */
  boolean isInMinorWindow;

  /** Whether it has a place of its own there, and does not ride in another's batch. */
  boolean hasMinorPlace;

  /** Whether it stands for its burst in the {@link Baseline}. */
  boolean isTimed;

  /** Why it is being fetched. See {@link Waiter#cause}. */
  @Nullable FetchCause cause;

  /** Whether no waiter of its {@linkplain Waiter#isUse is a use}. It is read with no lock. */
  volatile boolean isForFreshReadsAlone;

  /** The batch in which it is outstanding, if it is. */
  @Nullable SourceBatch batch;

  /**
   * Whether the thread that queued it is about to send it. No other thread may take it meanwhile:
   * with a source that answers at once, the first thread would then have to sleep and be woken.
   */
  boolean awaitsDispatch;

  /** When it last began to wait for a turn. */
  long queuedNanos;

  /** When it was last sent. */
  long sentNanos;

  /** When the waiters for which it began too early will ask a peer. */
  long secondAskNanos;

  /** Until then it keeps its place in the queue, though nobody waits for it. */
  long wantedUntilNanos = Long.MIN_VALUE;

  /** When its key may be fetched again, if it is barred and in no batch. */
  Bar bar = Bar.ENDLESS;

  /** Whether it keeps its place in the limit until then. */
  boolean keepsPlace;

  /** While it is held, what would bar its key if the earlier fetcher were never heard of again. */
  @Nullable Bar heldBar;

  /** Whether the fetch that it is held or barred for has a place. See {@link BackendLimit}. */
  boolean hasInheritedPlace;

  /** Whether an ailing server is trying it. Its key's retry may join it, so it is sent as one. */
  boolean isTrial;

  /** Its neighbours in a {@link FlightQueue}. */
  @Nullable Flight older;

  @Nullable Flight newer;

  Flight(Key key) {
    this.key = key;
  }

  void sendIn(SourceBatch going) {
    stage = Stage.SENT;
    batch = going;
    sentNanos = going.beganNanos;
    secondAskNanos = 0;
    wantedUntilNanos = Long.MIN_VALUE;
  }

  void bar(Stage why, Bar until) {
    stage = why;
    bar = until;
  }

  void unbar() {
    bar(Stage.NEW, Bar.ENDLESS);
  }

  /** Returns whether it has a place under {@code max_fetches}, or is waiting for one. */
  boolean needsPlace() {
    return switch (stage) {
      case NEW, QUEUED, MINOR, SENT -> true;
      case HELD, LOST -> batch != null || keepsPlace || hasInheritedPlace;
      case OVERRUN, PUT_OFF -> false;
    };
  }

  void failWaiters(Failure failure, Dispatch dispatch) {
    waiters.forEach(waiter -> dispatch.fail(waiter, failure));
    waiters.clear();
  }

  /** Lets go of the waiters that have ended, each of which holds on to its whole page. */
  boolean stillWanted(long nowNanos) {
    waiters.removeIf(waiter -> !waiter.waiting(nowNanos));
    return !waiters.isEmpty() || nowNanos < wantedUntilNanos;
  }

  /** Returns when the last of its waiters gives up. */
  long expiresNanos() {
    long lastNanos = queuedNanos;
    for (int i = 0; i < waiters.size(); i++) {
      lastNanos = Math.max(lastNanos, waiters.get(i).expiresNanos);
    }
    return lastNanos;
  }

  /** Returns the highest standing of its waiters, or the usual one if it is also a refresh. */
  int highestStanding() {
    int highest =
        wantedUntilNanos == Long.MIN_VALUE && !waiters.isEmpty()
            ? Integer.MIN_VALUE
            : Standing.USUAL;
    for (int i = 0; i < waiters.size(); i++) {
      highest = Math.max(highest, waiters.get(i).standing());
    }
    return highest;
  }
}
