package io.tailblame;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.time.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lookups behind one response. Its latency, from opening to closing, is what the cache works to
 * keep under the goal, and the backend that it waited for longest takes the blame.
 *
 * <p>A hit is a future that is already complete. Misses are gathered, so that each backend gets one
 * batch, and leave at the first of: a wait on one of the page's futures, {@link #ready}, {@link
 * #send}, {@link #close}, or about 1 ms. That is 20 ms if the page is minor, or misses at an
 * overloaded backend. A page may go on to further lookups at any time, from any thread.
 *
 * <p>A future that has no value by its backend's deadline fails with a {@link LookupException}. Its
 * value is decoded by the thread that waits for it. Its callbacks run on the cache's callback
 * threads, or its {@linkplain Tailblame.Builder#executor executor}, and may block.
 *
 * <p>A server that is short of processor time may refuse a page at its first miss. That lookup and
 * the page's later ones then fail at once, as {@link LookupException.Kind#OVERLOADED}. Pages of a
 * lower {@linkplain PageKind#priority priority} are refused first. An optional miss is left out
 * instead, and its page goes on.
 *
 * <p>A page's {@linkplain PageKind kind} may make a backend optional. Read such a backend with
 * {@link #getPart} or {@link #getParts}. The other methods cannot say that a key was left out, so
 * they wait for it as for any other backend.
 */
public final class Page implements AutoCloseable {
  /** How long a round gathers lookups. */
  static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * The same while its fetches have a price. Each round pays for itself, so one that was cut in two
   * as its thread waited for a core could be half fetched and half refused.
   */
  static final long GATHER_PRICED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long NO_ROUND = Long.MAX_VALUE;
  private static final long NOT_REFUSED = Long.MIN_VALUE;

  private final Tailblame cache;
  private final Scheduler scheduler;
  private final boolean endsWithItsLookup;
  private final long queuedNanos;
  private final OptionalWaits waits;

  /** The backend of a page that is one call. Its caller sends it at once, with no timer. */
  private final @Nullable Backend sole;

  /** Also the lock. The engine's threads take it, so it is not the page, which the app can lock. */
  private final io.tailblame.engine.Page trace;

  // Guarded by trace.
  private @Nullable Round round;
  private @Nullable String roundShortenedFor;
  private volatile long roundDueNanos = NO_ROUND;
  private boolean admitted;
  private volatile long refusedUntilNanos = NOT_REFUSED;
  private boolean timed;
  private boolean streams;
  private volatile boolean isThin;
  private @Nullable PageWaiters waiters;

  /** Opens a page of the first kind, for one call to a backend. */
  Page(Tailblame cache, Backend sole, boolean endsWithItsLookup) {
    this(cache, cache.kinds.current().main(), sole, endsWithItsLookup, 0);
  }

  Page(Tailblame cache, io.tailblame.policy.PageKind kind, long queuedNanos) {
    this(cache, kind, null, /* endsWithItsLookup= */ false, queuedNanos);
  }

  private Page(
      Tailblame cache,
      io.tailblame.policy.PageKind kind,
      @Nullable Backend sole,
      boolean endsWithItsLookup,
      long queuedNanos) {
    this.queuedNanos = queuedNanos;
    this.sole = sole;
    this.waits = OptionalWaits.of(kind.optional());
    this.cache = cache;
    this.scheduler = cache.engine().scheduler();
    this.endsWithItsLookup = endsWithItsLookup;
    this.trace = cache.engine().openPage(kind, scheduler.nanos() - queuedNanos);
    if (queuedNanos > 0) {
      trace.addOutsideWait(queuedNanos);
    }
  }

  /**
   * Looks up a key. The result is empty if the backend has no such key.
   *
   * @throws IllegalStateException if the page is closed, or the caller is a loader
   */
  public <V> CompletableFuture<Optional<V>> get(BackendCache<V> from, String key) {
    return lookUp(from, key, /* isPart= */ false, hit -> hit, BackendCache::decode);
  }

  /**
   * Looks up a key that the page may go without. If the page's kind makes the backend {@linkplain
   * PageKind#optional optional}, and there is no answer in time, the result says that the key was
   * left out. Its fetch goes on, and fills the cache for the next page.
   *
   * <p>If the kind needs the backend, nothing is left out, and this fails whenever {@link #get}
   * would. Either way it fails for a key that is too long, a value that cannot be decoded, or a
   * page that has been refused.
   */
  public <V> CompletableFuture<Part<V>> getPart(BackendCache<V> from, String key) {
    return lookUp(
        from,
        key,
        /* isPart= */ true,
        Part::answered,
        (backend, miss) -> noted(backend.decodePart(miss)));
  }

  private <V, T> CompletableFuture<T> lookUp(
      BackendCache<V> from,
      String key,
      boolean isPart,
      Function<Optional<V>, T> ofHit,
      BiFunction<BackendCache<V>, Miss, T> ofMiss) {
    checkAllowed(from);
    if (isRefused()) {
      return new ShedFuture<>(from.shed);
    }
    Key bytes = TextKeys.toKey(key);
    sendIfAged();
    try (HitBuffer hit = HitBuffer.take()) {
      synchronized (trace) {
        Round current = round(from, isPart);
        Miss miss = current.lookup(from.backend(), bytes, hit);
        if (miss != null) {
          return await(from, current, List.of(miss), () -> ofMiss.apply(from, miss));
        }
      }
      try {
        return SendingFuture.completed(this, ofHit.apply(hit.decode(from)));
      } catch (Throwable failure) {
        return CompletableFuture.failedFuture(failure);
      }
    }
  }

  /**
   * Looks up many keys, which is faster than one by one. The result has the values that exist, in
   * the order of their keys. If any lookup fails, the future does.
   */
  public <V> CompletableFuture<Map<String, V>> getAll(
      BackendCache<V> from, Collection<String> keys) {
    return lookUpAll(from, keys, /* isPart= */ false, BulkLookup::values);
  }

  /**
   * Looks up many keys as {@link #getPart} does. The result has a part for every key, in order. A
   * key that is left out does not affect the others.
   */
  public <V> CompletableFuture<Map<String, Part<V>>> getParts(
      BackendCache<V> from, Collection<String> keys) {
    return lookUpAll(from, keys, /* isPart= */ true, lookup -> lookup.parts(this::noted));
  }

  private <V> Part<V> noted(Part<V> part) {
    if (part.isLeftOut()) {
      isThin = true;
      cache.leftOutNanos = scheduler.nanos();
    }
    return part;
  }

  /** Returns whether the app has been given a part that was left out. */
  boolean isThin() {
    return isThin;
  }

  private <V, T> CompletableFuture<T> lookUpAll(
      BackendCache<V> from,
      Collection<String> keys,
      boolean isPart,
      Function<BulkLookup<V>, T> result) {
    checkAllowed(from);
    if (isRefused()) {
      return new ShedFuture<>(from.shed);
    }
    BulkLookup<V> lookup = new BulkLookup<>(from, keys);
    sendIfAged();
    synchronized (trace) {
      Round current = round(from, isPart);
      List<Miss> misses = lookup.start(current);
      if (!misses.isEmpty()) {
        return await(from, current, misses, () -> result.apply(lookup));
      }
    }
    try {
      return SendingFuture.completed(this, result.apply(lookup));
    } catch (Throwable failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /**
   * Skips every cache, as a checkout should: the value reflects each write that the backend
   * acknowledged before this call.
   */
  public <V> CompletableFuture<Optional<V>> getFresh(BackendCache<V> from, String key) {
    checkAllowed(from);
    if (isRefused()) {
      return new ShedFuture<>(from.shed);
    }
    Key bytes = TextKeys.toKey(key);
    sendIfAged();
    synchronized (trace) {
      Round current = round(from, /* isPart= */ false);
      Miss miss = current.lookupFresh(from.backend(), bytes);
      return await(from, current, List.of(miss), () -> from.decode(miss));
    }
  }

  /**
   * Adds the time of a call that is not cached, so that no backend is blamed for a page it slowed.
   */
  public void addUncached(Duration time) {
    synchronized (trace) {
      trace.addOutsideWait(time.toNanos());
    }
  }

  /** Returns the name of its kind, which is {@code page} if no kinds are declared. */
  public String kind() {
    return trace.kind().name();
  }

  long beganNanos() {
    return trace.startedNanos() + queuedNanos;
  }

  /** See {@link io.tailblame.engine.Page#addLookup}. */
  void addLookup(Backend backend, Key key, int hitSizeBytes, long waitNanos) {
    synchronized (trace) {
      trace.addLookup(backend, key, hitSizeBytes, waitNanos);
    }
  }

  void loadThrew(Backend backend) {
    synchronized (trace) {
      trace.loadThrew(backend);
    }
  }

  void failIfLoadThrew() {
    synchronized (trace) {
      trace.failIfLoadThrew();
    }
  }

  /** Sends the misses gathered so far. */
  public void send() {
    if (roundDueNanos != NO_ROUND) {
      send(takeRound());
    }
  }

  /**
   * Sends the misses gathered so far, and returns a future that completes once no lookup of the
   * page is waiting, whether they found values or failed. Joining their futures then waits for no
   * backend. One that another thread is to decode may not be done yet, so do not use {@code
   * getNow}.
   *
   * <p>It wakes one thread for the page, where {@code allOf} wakes one whenever some miss ends.
   */
  public CompletableFuture<Page> ready() {
    CompletableFuture<Page> whole;
    synchronized (trace) {
      whole = waiters == null ? SendingFuture.completed(this, this) : waiters.whole();
    }
    send();
    return whole;
  }

  /** Runs with no lock held, since it may end lookups of other pages. */
  private void send(@Nullable Round gathered) {
    if (gathered != null) {
      cache.sender.send(gathered);
    }
  }

  /**
   * Makes the calling thread's {@link BackendCache} calls part of this page, until it is unbound.
   */
  public Binding bind() {
    Page outer = cache.boundPage.get();
    cache.boundPage.set(this);
    return () -> cache.boundPage.set(outer);
  }

  /** Undoes {@link #bind}. Close it on the thread that bound the page. */
  public interface Binding extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Takes the page's latency now, though it stays open. Call it when a response turns into a stream
   * or a long poll, which would otherwise count as a slow page. Each later lookup of an optional
   * backend gets the kind's whole wait.
   */
  public void stopTiming() {
    Round gathered;
    synchronized (trace) {
      gathered = takeRound();
      trace.stopTiming();
      streams = true;
      waits.reset();
    }
    send(gathered);
  }

  /** Ends the page. Lookups under way still complete, but a new one throws. */
  @Override
  public void close() {
    Round gathered;
    synchronized (trace) {
      gathered = takeRound();
      trace.close();
      if (waiters != null) {
        waiters.close();
      }
    }
    send(gathered);
  }

  /** A round judges leases from when it began, so it takes new lookups for a moment only. */
  void sendIfAged() {
    long dueNanos = roundDueNanos;
    if (dueNanos != NO_ROUND && scheduler.nanos() > dueNanos) {
      send();
    }
  }

  /** Sends a round that nobody has waited for. Once the cache is closed, no timer would. */
  void sweepRound() {
    if (cache.closed) {
      send();
    } else {
      sendIfAged();
    }
  }

  /** Starts the deadlines of a round that should have been swept long ago. */
  void rescueRound() {
    boolean stranded = scheduler.nanos() - PageSweeper.RESCUE_NANOS / 2 > roundDueNanos;
    Round gathered = stranded ? takeRound() : null;
    if (gathered != null) {
      cache.sender.sendElsewhere(gathered);
    }
  }

  /**
   * Returns the round for a lookup. A part cannot join a round that needs all its lookups. A part
   * whose wait is partly used up cannot share a round with another backend, since the round's
   * cut-off is what shortens that wait.
   */
  private Round round(BackendCache<?> from, boolean isPart) {
    String backend = from.name();
    boolean optional = waits.isOptional(backend);
    String shortened = optional && isPart && waits.isShortened(backend) ? backend : null;
    if (round != null
        && (!Objects.equals(shortened, roundShortenedFor)
            || (optional && isPart && !round.isOptional(from.backend())))) {
      cache.sender.sendElsewhere(requireNonNull(takeRound()));
    }
    if (round == null) {
      round = sole == null ? trace.round() : trace.round(sole.settings().deadlineNanos());
      roundDueNanos = round.beganNanos() + GATHER_NANOS;
      roundShortenedFor = shortened;
      if (shortened != null) {
        round.cutOffAt(round.beganNanos() + waits.leftNanos(backend));
      }
    }
    if (optional && !isPart) {
      round.needAll();
    }
    return round;
  }

  private @Nullable Round takeRound() {
    synchronized (trace) {
      Round gathered = round;
      round = null;
      roundDueNanos = NO_ROUND;
      if (timed) {
        cache.unsent.remove(this);
        timed = false;
      }
      return gathered;
    }
  }

  private <T> CompletableFuture<T> await(
      BackendCache<?> from, Round current, List<Miss> misses, Supplier<T> decode) {
    Backend backend = from.backend();
    boolean optional = current.isOptional(backend);
    if (!passesGate(current)) {
      current.shed(); // That leaves its optional misses out.
      if (!optional) {
        trace.fail();
        refusedUntilNanos = current.beganNanos() + current.deadlineNanos(backend);
        return new ShedFuture<>(from.shed);
      }
    }
    if (!from.callbacks.takesMisses()) {
      return CompletableFuture.failedFuture(Callbacks.refusal());
    }
    Supplier<T> checked =
        () -> {
          T value = decode.get();
          current.checkStillFresh(backend);
          return value;
        };
    if (waiters == null) {
      cache.kinds.reportUnknownBackends(trace.kind());
      waiters = new PageWaiters(this, cache);
    }
    long waitNanos =
        Math.min(
            current.deadlineNanos(backend),
            optional ? waits.leftNanos(backend.name()) : Long.MAX_VALUE);
    long halfwayNanos = current.beganNanos() + waitNanos / 2;
    waiters.lookupMissed(current, from.callbacks, halfwayNanos);
    MissFuture<T> future =
        new MissFuture<>(this, waiters, from.callbacks, halfwayNanos, misses.size(), checked);
    if (optional && !streams) {
      long untilNanos = current.beganNanos() + waitNanos;
      future.whenMissEnds(() -> waits.ended(backend.name(), untilNanos - scheduler.nanos()));
    }
    misses.forEach(future::follow);
    if (current.hasBill()) {
      roundDueNanos = current.beganNanos() + GATHER_PRICED_NANOS;
    }
    sendLater();
    return future;
  }

  /** A page meets the gate at its first miss. Once it is admitted, all its rounds are. */
  private boolean passesGate(Round current) {
    if (!admitted && !current.isShed()) {
      admitted = cache.engine().gate().admits(trace.rank(), queuedNanos, current.beganNanos());
    }
    return admitted;
  }

  /** A refused page gets nothing more for a deadline, since its hits would take others' time. */
  private boolean isRefused() {
    long untilNanos = refusedUntilNanos;
    return untilNanos != NOT_REFUSED && scheduler.nanos() < untilNanos;
  }

  private void sendLater() {
    if (!timed && sole == null) {
      timed = true;
      cache.unsent.add(this);
      if (cache.closed) {
        send();
      }
    }
  }

  /** Notes that every miss of one call has ended. */
  void lookupEnded() {
    if (endsWithItsLookup) {
      close();
    }
  }

  private void checkAllowed(BackendCache<?> from) {
    LoaderThread.refuseLookup(from);
    Runnable watcher = cache.lookupWatcher;
    if (watcher != null) {
      watcher.run();
    }
    if (from.cache != cache) {
      throw new IllegalArgumentException("backend " + from.name() + " belongs to another cache");
    }
  }
}
