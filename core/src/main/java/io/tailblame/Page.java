package io.tailblame;

import io.tailblame.data.Key;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.time.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lookups behind one response. Its latency, from opening to closing, is what the cache works to
 * keep under the goal, and the backend that it waited for longest takes the blame.
 *
 * <p>A hit is a future that is already complete. Misses are gathered, so that each backend gets one
 * batch, and leave at the first of: a wait on one of the page's futures, {@link #send}, {@link
 * #close}, or 1 ms. A page may go on to further lookups at any time, from any thread.
 *
 * <p>A future that has no value by its backend's deadline fails with a {@link LookupException}.
 */
public final class Page implements AutoCloseable {
  private static final long NO_ROUND = Long.MAX_VALUE;

  private final Tailblame cache;
  private final Scheduler scheduler;
  private final io.tailblame.engine.Page trace;

  // Guarded by this.
  private @Nullable Round round;
  private volatile long roundDueNanos = NO_ROUND;
  private boolean timed;

  /** The thread that is sending misses in order to wait for one. Others may see any old value. */
  private @Nullable Thread waiter;

  Page(Tailblame cache) {
    this.cache = cache;
    this.scheduler = cache.engine().scheduler();
    this.trace = cache.engine().openPage();
  }

  /** Looks up a key. The result is empty if the backend has no such key. */
  public <V> CompletableFuture<Optional<V>> get(BackendCache<V> from, String key) {
    checkOwn(from);
    Key bytes = TextKeys.toKey(key);
    sendIfAged();
    try (HitBuffer hit = HitBuffer.take()) {
      synchronized (this) {
        Round current = round();
        Miss miss = current.lookup(from.backend(), bytes, hit);
        if (miss != null) {
          return after(List.of(miss), from, current, () -> from.decode(miss));
        }
      }
      try {
        return CompletableFuture.completedFuture(hit.decode(from.codec));
      } catch (RuntimeException | Error e) {
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  /**
   * Looks up many keys, which is faster than one by one. The result has the values that exist, in
   * the order of their keys. If any lookup fails, the future does.
   */
  public <V> CompletableFuture<Map<String, V>> getAll(
      BackendCache<V> from, Collection<String> keys) {
    checkOwn(from);
    BulkLookup<V> lookup = new BulkLookup<>(from, keys);
    sendIfAged();
    synchronized (this) {
      Round current = round();
      List<Miss> misses = lookup.start(current);
      if (!misses.isEmpty()) {
        return after(misses, from, current, lookup::values);
      }
    }
    return complete(new CompletableFuture<>(), lookup::values);
  }

  /**
   * Skips every cache, as a checkout should: the value reflects each write that the backend
   * acknowledged before this call.
   */
  public <V> CompletableFuture<Optional<V>> getFresh(BackendCache<V> from, String key) {
    checkOwn(from);
    Key bytes = TextKeys.toKey(key);
    sendIfAged();
    synchronized (this) {
      Round current = round();
      Miss miss = current.lookupFresh(from.backend(), bytes);
      return after(List.of(miss), from, current, () -> from.decode(miss));
    }
  }

  /**
   * Adds the time of a call that is not cached, so that no backend is blamed for a page it slowed.
   */
  public synchronized void addUncached(Duration time) {
    trace.addOutsideWait(time.toNanos());
  }

  /** Sends the misses gathered so far. */
  public void send() {
    send(takeRound());
  }

  /** Sends them for a caller that is about to wait. */
  void sendToWait() {
    waiter = Thread.currentThread();
    try {
      send();
    } finally {
      waiter = null;
    }
  }

  /** Runs with no lock held, since it may call loaders and other pages' callbacks. */
  private static void send(@Nullable Round gathered) {
    if (gathered != null) {
      gathered.send(() -> {});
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

  /** Ends the page. Lookups under way still complete, but a new one throws. */
  @Override
  public void close() {
    Round gathered;
    synchronized (this) {
      gathered = takeRound();
      trace.close();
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

  private Round round() {
    if (round == null) {
      round = trace.round();
      roundDueNanos = round.beganNanos() + SendTimer.GATHER_NANOS;
    }
    return round;
  }

  private synchronized @Nullable Round takeRound() {
    Round gathered = round;
    round = null;
    roundDueNanos = NO_ROUND;
    if (gathered != null && timed) {
      cache.sendTimer.remove(gathered);
      timed = false;
    }
    return gathered;
  }

  /** Returns a future that the cache's executor completes once the misses have ended. */
  private <T> CompletableFuture<T> after(
      List<Miss> misses, BackendCache<?> from, Round current, Supplier<T> result) {
    CompletableFuture<T> future = new SendingFuture<>(this);
    Supplier<T> resultIfFresh =
        () -> {
          T value = result.get();
          current.checkStillFresh(from.backend());
          return value;
        };
    AtomicInteger waiting = new AtomicInteger(misses.size());
    Runnable ended =
        () -> {
          if (waiting.decrementAndGet() == 0) {
            completeLater(future, resultIfFresh);
          }
        };
    misses.forEach(miss -> miss.whenEnded(ended));
    if (!timed) {
      timed = true;
      cache.sendTimer.add(current, this);
    }
    return future;
  }

  /**
   * An answer that comes at once to a waiting caller, and has no callbacks, needs no other thread.
   */
  private <T> void completeLater(CompletableFuture<T> future, Supplier<T> result) {
    Runnable completion =
        () -> {
          var unused = complete(future, result);
        };
    if (Thread.currentThread().equals(waiter) && future.getNumberOfDependents() == 0) {
      completion.run();
      return;
    }
    try {
      cache.executor.execute(completion);
    } catch (RejectedExecutionException e) {
      future.completeExceptionally(e);
    }
  }

  private static <T> CompletableFuture<T> complete(
      CompletableFuture<T> future, Supplier<T> result) {
    try {
      future.complete(result.get());
    } catch (RuntimeException | Error e) {
      future.completeExceptionally(e);
    }
    return future;
  }

  private void checkOwn(BackendCache<?> from) {
    if (from.cache != cache) {
      throw new IllegalArgumentException("backend " + from.name() + " belongs to another cache");
    }
  }
}
