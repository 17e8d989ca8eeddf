package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Tasks;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/** Trains dictionaries, on a thread that lives only while it has work. */
final class TrainingThread implements Executor {
  private static final String NAME = "tailblame-dictionary";

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(),
          task -> Tasks.daemons(NAME).newThread(task));

  @Override
  public void execute(Runnable training) {
    thread.execute(training);
  }

  /**
   * Makes a native call at the lowest priority, and waits for it. Java code must not run there,
   * since a collection stops every thread until that one has had a core. On Linux the priority
   * counts only with the options in jvm/server.options.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on it.
  static <T> T callYielding(Supplier<T> nativeCall) {
    return Tasks.callOnOwnThread(
        () -> {
          Thread.currentThread().setName(NAME);
          Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
          return nativeCall.get();
        });
  }
}
