package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Tasks;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Runs one backend's blocking loader on threads of its own, so that a backend that hangs cannot
 * take another's. Idle threads end by themselves.
 */
final class LoaderThreads<V> implements AsyncBulkLoader<V> {
  private static final int MAX_THREADS = 64;
  private static final int IDLE_SECONDS = 10;

  private final BulkLoader<V> loader;
  private final ThreadPoolExecutor threads;

  LoaderThreads(String backend, BulkLoader<V> loader, int maxFetches) {
    this.loader = loader;
    int count = Math.min(maxFetches, MAX_THREADS);
    this.threads =
        new ThreadPoolExecutor(
            count,
            count,
            IDLE_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(maxFetches),
            Tasks.daemons("tailblame-loader-" + backend));
    threads.allowCoreThreadTimeOut(true);
  }

  @Override
  public CompletableFuture<Map<String, ? extends V>> loadAll(Set<String> keys) {
    CompletableFuture<Map<String, ? extends V>> result = new CompletableFuture<>();
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              try {
                return result.complete(loader.loadAll(keys));
              } catch (Exception | Error e) {
                return result.completeExceptionally(e);
              }
            });
    threads.execute(task);
    var unused =
        result.whenComplete(
            (values, failure) -> {
              if (result.isCancelled()) {
                task.cancel(true);
                threads.remove(task);
              }
            });
    return result;
  }
}
