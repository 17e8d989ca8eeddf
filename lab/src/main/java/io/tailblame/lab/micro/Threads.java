package io.tailblame.lab.micro;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Runs work on threads of its own, so that the common pool stays free for Caffeine. */
final class Threads {
  private Threads() {}

  /** Runs {@code work} once on each of {@code count} threads, and waits for the results. */
  static <T> List<T> run(int count, IntFunction<T> work) {
    List<CompletableFuture<T>> started =
        IntStream.range(0, count)
            .mapToObj(i -> CompletableFuture.supplyAsync(() -> work.apply(i), Threads::start))
            .toList();
    return started.stream().map(CompletableFuture::join).toList();
  }

  static void start(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
