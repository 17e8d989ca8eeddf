package io.tailblame.sources.grpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tailblame.sources.support.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Keeps a source within its {@code max_calls}. The engine counts only batches, and a batch may take
 * many calls. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each chain ends in its caller's result.
final class CallLimit {
  /** Starts one call. */
  @FunctionalInterface
  interface Call {
    CompletableFuture<Instance.Reply> start() throws Refusal;
  }

  private final Executor loop;
  private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private int free;

  CallLimit(int maxCalls, Executor loop) {
    this.free = maxCalls;
    this.loop = loop;
  }

  /** Starts the call once there is room for it, and returns its reply. */
  CompletableFuture<Instance.Reply> run(Call call) {
    return takeTurn().thenCompose(turn -> start(call)).whenComplete((reply, failure) -> passTurn());
  }

  private static CompletableFuture<Instance.Reply> start(Call call) {
    try {
      return call.start();
    } catch (Refusal e) {
      return failedFuture(e);
    }
  }

  private synchronized CompletableFuture<Boolean> takeTurn() {
    if (free > 0) {
      free--;
      return completedFuture(true);
    }
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  /**
   * The next call starts in a task of its own, since a run of failures would overflow the stack.
   */
  private synchronized void passTurn() {
    CompletableFuture<Boolean> next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      next.completeAsync(() -> true, loop);
    }
  }
}
