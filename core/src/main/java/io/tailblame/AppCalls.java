package io.tailblame;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls a loader, source or feed of the app's on {@link LoaderThread}s. None of the app's code runs
 * on the thread that starts or cancels a call, so the engine may do both. Any thread may call it.
 */
final class AppCalls {
  /** A call that has been started. */
  interface Started {
    /** Interrupts it, or cancels its future. Its answer is then dropped. */
    void cancel();

    /** Completes once no thread is in it, and its future, if it gave one, is done or cancelled. */
    CompletableFuture<?> stopped();
  }

  private final Lane lane;
  private final Set<Call<?>> open = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  AppCalls(Lane lane) {
    this.lane = lane;
  }

  /**
   * Starts a call.
   *
   * @param onAnswer takes the future's value. If it throws, the call has failed.
   */
  <T> Started start(
      Callable<? extends CompletableFuture<? extends T>> body,
      Consumer<T> onAnswer,
      Consumer<Throwable> onFailure) {
    Call<T> call = new Call<>(body, onAnswer, onFailure);
    open.add(call);
    if (closed) {
      call.cancel();
    } else {
      lane.execute(call);
    }
    return call;
  }

  /** Runs a task that has no answer, and is not cancelled. */
  void run(Runnable task) {
    lane.execute(task);
  }

  /** Cancels every call, now and from now on. */
  void close() {
    closed = true;
    open.forEach(Call::cancel);
  }

  /** Runs once if the body's future is already complete, and otherwise again when it completes. */
  private final class Call<T> implements Runnable, Started {
    private final Callable<? extends CompletableFuture<? extends T>> body;
    private final Consumer<T> onAnswer;
    private final Consumer<Throwable> onFailure;
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

    // Guarded by this.
    private @Nullable Thread runner;
    private @Nullable CompletableFuture<? extends T> pending;
    private boolean cancelled;

    Call(
        Callable<? extends CompletableFuture<? extends T>> body,
        Consumer<T> onAnswer,
        Consumer<Throwable> onFailure) {
      this.body = body;
      this.onAnswer = onAnswer;
      this.onFailure = onFailure;
    }

    @Override
    public void run() {
      CompletableFuture<? extends T> future;
      synchronized (this) {
        if (cancelled) {
          return;
        }
        runner = Thread.currentThread();
        future = pending;
      }
      CompletableFuture<? extends T> incomplete = advance(future);
      boolean abandoned;
      synchronized (this) {
        runner = null;
        pending = incomplete;
        abandoned = cancelled;
      }
      if (incomplete == null) {
        open.remove(this);
        stopped.complete(true);
      } else if (abandoned) {
        abandon(incomplete);
      } else {
        var unused = incomplete.whenComplete((value, failure) -> lane.execute(this));
      }
    }

    /** Goes as far as it can, and returns the future that it has to wait for, if any. */
    private @Nullable CompletableFuture<? extends T> advance(
        @Nullable CompletableFuture<? extends T> completed) {
      try {
        CompletableFuture<? extends T> future =
            completed != null ? completed : requireNonNull(body.call(), "the future is null");
        failIfLookedUp();
        if (!future.isDone()) {
          return future;
        }
        // Code that is interrupted may well return what it has so far, or null.
        if (!isCancelled()) {
          onAnswer.accept(future.join());
        }
      } catch (Throwable thrown) {
        Throwable refusal = LoaderThread.takeRefusal();
        if (!isCancelled()) {
          onFailure.accept(refusal != null ? refusal : unwrap(thrown));
        }
      }
      var unused = LoaderThread.takeRefusal();
      return null;
    }

    private synchronized boolean isCancelled() {
      return cancelled;
    }

    @Override
    public CompletableFuture<?> stopped() {
      return stopped;
    }

    @Override
    public void cancel() {
      if (!open.remove(this)) {
        return;
      }
      CompletableFuture<? extends T> future;
      synchronized (this) {
        cancelled = true;
        future = pending;
        if (runner != null) {
          runner.interrupt();
          return; // That thread does the rest, when the app's code returns.
        }
      }
      lane.remove(this);
      if (future == null) {
        stopped.complete(true);
      } else {
        lane.execute(() -> abandon(future));
      }
    }

    /** Runs the app's callbacks, so it is for the lane's threads. */
    private void abandon(CompletableFuture<?> future) {
      try {
        future.cancel(true);
      } finally {
        stopped.complete(true);
      }
    }
  }

  /** Throws if the code that has just run on this thread tried to read a cache. */
  static void failIfLookedUp() {
    RuntimeException refusal = LoaderThread.takeRefusal();
    if (refusal != null) {
      throw refusal;
    }
  }

  private static Throwable unwrap(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : null;
    return cause == null ? thrown : cause;
  }
}
