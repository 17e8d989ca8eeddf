package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.LookupException.Kind;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Flights that went to their backend together. It lets each end once, whatever the source does. */
final class SourceBatch implements Batch {
  /** Allows for the request's time on the way, since the backend counts a lifetime from arrival. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(250);

  private final Backend backend;
  private final Clock clock;
  private final List<Key> keys;
  private final @Nullable Position position;
  private final long beganNanos;
  private final long lifetimeNanos;

  /** A flight's place is cleared when it ends. Guarded by this. */
  private final @Nullable Flight[] flights;

  /**
   * When the source had surely taken it. A lease counts from before that, a lifetime from after.
   */
  private volatile long sentNanos = Long.MAX_VALUE / 2;

  private final Thread sender = Thread.currentThread();

  /** The dispatch that is inside the source's {@code fetch}. Only the sender may touch it. */
  private @Nullable Dispatch sending;

  private volatile int unanswered;
  private boolean lost;
  private boolean expired;
  private @Nullable Runnable cancel;

  private SourceBatch(Backend backend, List<Flight> flights) {
    this.backend = backend;
    this.clock = backend.scheduler;
    this.flights = flights.toArray(new Flight[0]);
    Key[] keyArray = new Key[flights.size()];
    Arrays.setAll(keyArray, index -> flights.get(index).key);
    this.keys = List.of(keyArray);
    this.unanswered = keyArray.length;
    this.position = backend.freshness.feed().position();
    this.lifetimeNanos = backend.settings.fetchLifetimeNanos();
    this.beganNanos = clock.nanos();
  }

  /** Fetches flights of one backend, on behalf of a dispatch that is running. */
  static void send(List<Flight> flights, Dispatch running) {
    Backend backend = flights.get(0).backend;
    SourceBatch batch = new SourceBatch(backend, flights);
    backend.recorder.fetchStarted(flights.size());
    backend.flights.track(batch, batch.beganNanos);
    batch.sending = running;
    try {
      backend.settings.source().fetch(batch);
    } catch (RuntimeException e) {
      batch.failAll("the source threw " + e.getClass().getName());
    }
    batch.sending = null;
    batch.sentNanos = batch.clock.nanos();
  }

  @Override
  public List<Key> keys() {
    return keys;
  }

  @Override
  public long lifetimeNanos() {
    return lifetimeNanos;
  }

  @Override
  public @Nullable Position notBefore() {
    return position;
  }

  @Override
  public void answer(int index, Value value) {
    answerExpiring(index, value, Lease.FOREVER);
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    if (value.bytes().length > Value.MAX_BYTES) {
      fail(index, "the value is over the limit of " + Value.MAX_BYTES + " bytes");
      return;
    }
    Flight flight = take(index);
    if (flight != null) {
      long tookNanos = recordEnd(false);
      Evidenced answer =
          backend.admit(flight.key, new Evidenced(value, beganNanos, position), validForNanos);
      Dispatch dispatch = dispatch();
      backend.flights.fetched(flight, answer, tookNanos, dispatch);
      finish(dispatch);
    }
  }

  @Override
  public void fail(int index, String reason) {
    fail(index, new LookupException(Kind.BACKEND, backend.name(), reason));
  }

  @Override
  public void fail(int index, String reason, Throwable cause) {
    fail(index, new LookupException(Kind.BACKEND, backend.name(), reason, cause));
  }

  private void fail(int index, LookupException failure) {
    Flight flight = take(index);
    if (flight != null) {
      Dispatch dispatch = dispatch();
      backend.flights.fetchFailed(flight, failure, recordEnd(true), dispatch);
      finish(dispatch);
    }
  }

  @Override
  public void lose(String reason) {
    Dispatch dispatch = new Dispatch();
    synchronized (this) {
      if (!lost) {
        lost = true;
        for (Flight flight : flights) {
          if (flight != null) {
            backend.flights.fetchLost(flight, reason, dispatch);
          }
        }
      }
    }
    dispatch.run();
  }

  @Override
  public void onExpiry(Runnable cancel) {
    synchronized (this) {
      if (!expired) {
        this.cancel = cancel;
        return;
      }
    }
    cancel.run();
  }

  boolean ended() {
    return unanswered == 0;
  }

  boolean overdue(long nowNanos) {
    return nowNanos - sentNanos - GRACE_NANOS >= lifetimeNanos();
  }

  /** Cancels what is unanswered, and only then lets those keys be fetched again. */
  void expire() {
    Runnable toCancel;
    synchronized (this) {
      if (ended()) {
        return;
      }
      expired = true;
      toCancel = cancel;
    }
    try {
      if (toCancel != null) {
        toCancel.run();
      }
    } finally {
      Dispatch dispatch = new Dispatch();
      for (int index = 0; index < flights.length; index++) {
        Flight flight = take(index);
        if (flight != null) {
          recordEnd(true);
          backend.flights.endFetch(flight, dispatch);
        }
      }
      finish(dispatch);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the lock.
  private synchronized @Nullable Flight take(int index) {
    Flight flight = flights[index];
    if (flight != null) {
      flights[index] = null;
      unanswered--;
    }
    return flight;
  }

  private long recordEnd(boolean failed) {
    long tookNanos = clock.nanos() - beganNanos;
    backend.fetchEnded(tookNanos, failed);
    return tookNanos;
  }

  /**
   * A source that answers inside {@code fetch} adds to the dispatch that called it. A new one would
   * send the next queued batch from deeper in the stack, and so on until that overflowed.
   */
  private Dispatch dispatch() {
    return Thread.currentThread().equals(sender) && sending != null ? sending : new Dispatch();
  }

  private void finish(Dispatch dispatch) {
    if (ended()) {
      backend.flights.batchEnded(dispatch);
    }
    dispatch.run();
  }
}
