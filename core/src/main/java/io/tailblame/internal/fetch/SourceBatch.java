package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.internal.fetch.Failure.Kind;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.FeedState;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.UnwatchedFetches;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.stats.Tracing;
import io.tailblame.internal.store.Tier;
import io.tailblame.source.Batch;
import io.tailblame.source.Dating;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Flights that went to their backend together. It lets each end once, whatever the source does. */
final class SourceBatch implements Batch {
  /** Allows for the request's time on the way, since the backend counts a lifetime from arrival. */
  private static final long GRACE_NANOS = MILLISECONDS.toNanos(250);

  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(30);

  private final Fetcher fetcher;
  private final Clock clock;
  private final List<Key> keys;
  private final FeedState feed;
  final long beganNanos;

  /** The oldest evidence that the source was told would do. */
  final long neededNanos;

  // How many values have come, and how long the first took. Guarded by the fetcher.
  int values;
  long firstTookNanos;

  private final boolean hasFreshRead;
  private final long checkAgeNanos;
  private final boolean isRetry;
  private final long lifetimeNanos;
  private final @Nullable Tracing tracing;

  /** The first of the pages that wait for it which is being traced. */
  private final @Nullable TraceParent tracedPage;

  /** Is set before the source has the batch. */
  private Tracing.@Nullable OpenSpan span;

  /** A flight's place is cleared when it ends. Guarded by this. */
  private final @Nullable Flight[] flights;

  /**
   * When the source had surely taken it. A lease counts from before that, a lifetime from after.
   */
  private volatile long sentNanos = Long.MAX_VALUE / 2;

  private final Thread sender = Thread.currentThread();

  /** The dispatch that is inside the source's {@code fetch}. Only the sender may touch it. */
  private @Nullable Dispatch sending;

  /** Whether it takes up some of the source's concurrency. Guarded by the fetcher. */
  boolean open = true;

  private volatile int unanswered;
  private boolean lost;
  private boolean expired;
  private @Nullable Runnable cancel;
  private volatile CompletableFuture<?> stopped = Bar.UNSEEN;

  SourceBatch(Fetcher fetcher, List<Flight> flights) {
    this.fetcher = fetcher;
    this.clock = fetcher.clock;
    this.flights = flights.toArray(new Flight[0]);
    Key[] keyArray = new Key[flights.size()];
    Arrays.setAll(keyArray, index -> flights.get(index).key);
    this.keys = List.of(keyArray);
    this.unanswered = keyArray.length;
    this.feed = fetcher.freshness.feed();
    this.lifetimeNanos = fetcher.limits().lifetimeNanos();
    this.beganNanos = clock.nanos();
    this.neededNanos = neededNanos(flights, fetcher.freshness, beganNanos);
    this.tracing = fetcher.recorder.tracing();
    this.tracedPage =
        tracing == null
            ? null
            : flights.stream()
                .flatMap(each -> each.waiters.stream())
                .map(Waiter::traceParent)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    this.hasFreshRead = neededNanos == beganNanos && anyWaiter(flights, Waiter::skipsCaches);
    this.checkAgeNanos = checkAgeNanos(flights, beganNanos);
    this.isRetry = anyTrial(flights) || anyWaiter(flights, Waiter::isRetry);
  }

  private static boolean anyTrial(List<Flight> flights) {
    for (Flight flight : flights) {
      if (flight.isTrial) {
        return true;
      }
    }
    return false;
  }

  private static boolean anyWaiter(List<Flight> flights, Predicate<Waiter> test) {
    for (Flight flight : flights) {
      for (Waiter waiter : flight.waiters) {
        if (test.test(waiter)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A fetch that nobody waits for is made to gain a whole lease, so it needs a current value. */
  private static long neededNanos(List<Flight> flights, Freshness freshness, long beganNanos) {
    long neededNanos = Long.MIN_VALUE;
    for (Flight flight : flights) {
      if (flight.waiters.isEmpty()) {
        return beganNanos;
      }
      for (Waiter waiter : flight.waiters) {
        neededNanos = Math.max(neededNanos, waiter.skipsCaches() ? beganNanos : waiter.oldestNanos);
      }
      neededNanos = freshness.fetchNeedsNanos(flight.key, neededNanos);
    }
    return Math.min(neededNanos, beganNanos);
  }

  /** Hands it to the source, on behalf of a dispatch that is running. */
  void send(Dispatch running) {
    countFetches();
    if (tracing != null && tracedPage != null) {
      span = tracing.fetch(tracedPage, fetcher.recorder.name, keys.size());
    }
    sending = running;
    try {
      fetcher.source.fetch(this);
    } catch (Throwable thrown) {
      for (int index = 0; index < flights.length; index++) {
        fail(index, "the source threw " + thrown.getClass().getName(), thrown);
      }
    }
    sending = null;
    sentNanos = clock.nanos();
  }

  /** Finding a miss's cause reads the store, so this runs outside the fetcher's lock. */
  private synchronized void countFetches() {
    fetcher.recorder.fetchStarted(keys.size());
    for (Flight flight : flights) {
      if (flight != null) {
        if (Standing.isOverlooked(flight.standing)) {
          fetcher.recorder.count(Counter.OVERLOOKED_FETCHES);
        }
        FetchCause cause = flight.cause;
        fetcher.recorder.fetching(
            flight.key, cause == null ? fetcher.freshness.whyMissed(flight.key) : cause);
      }
    }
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
    return feed.position();
  }

  @Override
  public long maxAgeNanos() {
    return beganNanos - neededNanos;
  }

  @Override
  public long checkAgeNanos() {
    return checkAgeNanos;
  }

  private static long checkAgeNanos(List<Flight> flights, long beganNanos) {
    long oldestNanos = Lease.NO_EVIDENCE;
    for (Flight flight : flights) {
      for (Waiter waiter : flight.waiters) {
        oldestNanos = Math.max(oldestNanos, waiter.oldestNanos);
      }
    }
    return beganNanos - oldestNanos;
  }

  @Override
  public boolean hasFreshRead() {
    return hasFreshRead;
  }

  @Override
  public boolean isRetry() {
    return isRetry;
  }

  @Override
  public @Nullable TraceParent traceParent() {
    Tracing.OpenSpan open = span;
    return open == null ? null : open.id();
  }

  @Override
  public <T> Callable<T> inTrace(Callable<T> call) {
    return tracing == null ? call : tracing.under(traceParent(), call);
  }

  @Override
  public @Nullable Value held(int index) {
    HeapSink sink = new HeapSink();
    Key key = keys.get(index);
    return fetcher.freshness.peek(key, sink).present()
        ? fetcher.freshness.packer().plain(key, sink.value())
        : null;
  }

  @Override
  public void answer(int index, Value value) {
    answer(index, value, Dating.CURRENT);
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    answer(index, value, Dating.CURRENT.validFor(validForNanos));
  }

  @Override
  public void answer(int index, Value value, Dating dating) {
    if (value.bytes().length > Value.MAX_BYTES) {
      fail(index, "the value is over the limit of " + Value.MAX_BYTES + " bytes");
      return;
    }
    if (value.encoding() != Value.PLAIN) {
      fail(index, "a source must give its backend's own bytes");
      return;
    }
    Flight flight = takeUnlessExpired(index);
    if (flight == null) {
      return;
    }
    boolean isUse = !flight.isForFreshReadsAlone;
    boolean isOffered = isUse || !fetcher.freshness.wouldDisplaceFor(flight.key);
    Evidenced answer;
    try {
      Packer packer = fetcher.freshness.packer();
      if (index == 0) {
        packer.timeFetch(value, beganNanos);
      }
      Value kept = packer.fetched(flight.key, value);
      Evidenced dated = fetcher.freshness.date(flight.key, kept, dating, beganNanos, notBefore());
      Evidenced arrival = UnwatchedFetches.screen(dated, feed, beganNanos);
      Tier tier = fetcher.homes.tierOf(flight.key);
      answer =
          isOffered
              ? fetcher.freshness.admit(flight.key, arrival, dating.validForNanos(), tier)
              : fetcher.freshness.replace(flight.key, arrival, dating.validForNanos(), tier);
    } catch (Throwable thrown) {
      end(flight, Fault.KEY, "the cache could not store the value", thrown);
      throw thrown;
    }
    Dispatch dispatch = dispatch();
    try {
      fetcher.sent.fetched(this, flight, answer, recordEnd(false), dispatch);
      if (isOffered) {
        fetcher.homes.fetched(flight.key, answer.value().sizeBytes(), isUse);
      }
    } finally {
      finish(dispatch);
    }
  }

  @Override
  public void fail(int index, String reason) {
    fail(index, Fault.KEY, reason, null);
  }

  @Override
  public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
    Flight flight = takeUnlessExpired(index);
    if (flight != null) {
      end(flight, fault, reason, cause);
    }
  }

  private void end(Flight flight, Fault fault, String reason, @Nullable Throwable cause) {
    Kind kind =
        switch (fault) {
          case KEY -> Kind.BACKEND;
          case GATEWAY -> Kind.LOST;
          case OVERLOAD -> Kind.BACKEND_BUSY;
          case UNREACHED -> Kind.UNREACHED;
        };
    if (fault != Fault.OVERLOAD) {
      fetcher.recorder.count(Counter.FETCH_ERRORS);
    }
    recordEnd(true);
    Dispatch dispatch = dispatch();
    Failure failure = new Failure(kind, reason, cause);
    if (fault == Fault.GATEWAY) {
      fetcher.sent.fetchFailedAtGateway(this, flight, failure, dispatch);
    } else {
      fetcher.sent.fetchFailed(flight, failure, dispatch);
    }
    finish(dispatch);
  }

  @Override
  public void putOff(int index, String reason, long forNanos) {
    Flight flight = takeUnlessExpired(index);
    if (flight != null) {
      recordEnd(true);
      Dispatch dispatch = dispatch();
      Failure failure = new Failure(Kind.BACKEND_BUSY, reason);
      fetcher.sent.fetchPutOff(
          this, flight, failure, Math.min(forNanos, LONGEST_PAUSE_NANOS), dispatch);
      finish(dispatch);
    }
  }

  @Override
  public void lose(String reason) {
    Dispatch dispatch = dispatch();
    synchronized (this) {
      if (!lost && !expired) {
        lost = true;
        for (Flight flight : flights) {
          if (flight != null) {
            fetcher.sent.fetchLost(flight, reason, dispatch);
          }
        }
        fetcher.sent.batchEnded(this, dispatch);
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

  @Override
  @SuppressWarnings("NonAtomicVolatileUpdate") // Written only under the lock.
  public synchronized void keepKeysUntil(CompletableFuture<?> alsoStopped) {
    stopped = stopped.isDone() ? alsoStopped : CompletableFuture.allOf(stopped, alsoStopped);
  }

  boolean ended() {
    return unanswered == 0;
  }

  boolean overdue(long nowNanos) {
    return nowNanos >= endsNanos(nowNanos);
  }

  /** Returns when the backend will have given it up, if it has been sent by now. */
  private long endsNanos(long nowNanos) {
    return endsNanos(Math.min(sentNanos, nowNanos), lifetimeNanos);
  }

  static long endsNanos(long sentNanos, long lifetimeNanos) {
    long endsNanos = sentNanos + GRACE_NANOS + lifetimeNanos;
    return endsNanos < 0 ? Long.MAX_VALUE : endsNanos;
  }

  /** Returns what bars its unanswered keys for as long as the backend may be at work on them. */
  Bar bar(long nowNanos) {
    return new Bar(endsNanos(nowNanos), stopped, true);
  }

  /**
   * Cancels what is unanswered, and gives those keys up once the fetch has stopped. If it has not
   * by the next call, their waiters and their places in the limit wait no longer.
   */
  void expire() {
    boolean cancelledBefore;
    Runnable toCancel;
    synchronized (this) {
      if (ended()) {
        return;
      }
      cancelledBefore = expired;
      expired = true;
      toCancel = cancel;
    }
    if (cancelledBefore) {
      giveUp();
      return;
    }
    try {
      if (toCancel != null) {
        toCancel.run();
      }
    } finally {
      var unused = stopped.whenComplete((value, failure) -> Tasks.runLogged(this::giveUp));
    }
  }

  private void giveUp() {
    Dispatch dispatch = new Dispatch();
    for (int index = 0; index < flights.length; index++) {
      Flight flight = take(index);
      if (flight != null) {
        recordEnd(true);
        fetcher.sent.fetchExpired(flight, bar(clock.nanos()), dispatch);
      }
    }
    finish(dispatch);
  }

  /** What a source gives once it has been cancelled may be whatever it had got so far. */
  private synchronized @Nullable Flight takeUnlessExpired(int index) {
    return expired ? null : take(index);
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
    fetcher.recorder.fetchEnded(tookNanos, failed);
    if (span != null && failed) {
      span.failed();
    }
    if (span != null && ended()) {
      span.end();
    }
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
      fetcher.sent.batchEnded(this, dispatch);
    }
    dispatch.run();
  }
}
