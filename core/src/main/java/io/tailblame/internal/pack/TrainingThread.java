package io.tailblame.internal.pack;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Tasks;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;

/**
 * Trains dictionaries, on a thread that lives only while it has work. Each takes about 30 ms, and
 * all of a server's backends want theirs at once, so the thread rests for a second after each.
 */
final class TrainingThread implements Executor {
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(),
          task -> Tasks.daemons("tailblame-dictionary").newThread(task));

  @Override
  public void execute(Runnable training) {
    thread.execute(
        () -> {
          training.run();
          LockSupport.parkNanos(SECONDS.toNanos(1));
        });
  }
}
