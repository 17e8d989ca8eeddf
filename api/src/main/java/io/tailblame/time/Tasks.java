package io.tailblame.time;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How background work is run. */
public final class Tasks {
  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

  private Tasks() {}

  /**
   * Runs a timer's task, a callback or one turn of a loop, and never throws. Its failure, even an
   * {@link Error}, is logged and strands no other.
   */
  public static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      log(e);
    }
  }

  private static void log(Throwable failure) {
    try {
      LOG.error("A task failed", failure);
    } catch (Throwable ignored) {
      // Logging needs memory, and calls the failure's own methods. There is nobody left to tell.
    }
  }

  /**
   * Runs a task again and again, with a pause after each run, until the result is cancelled or the
   * executor stops. The executor's own methods would end silently at the task's first failure.
   */
  public static Future<?> repeat(
      ScheduledExecutorService executor,
      long firstDelay,
      long pause,
      TimeUnit unit,
      Runnable task) {
    return executor.scheduleWithFixedDelay(() -> runLogged(task), firstDelay, pause, unit);
  }

  /** Runs a task once, after a delay. The executor's own method would hide its failure. */
  public static Future<?> schedule(
      ScheduledExecutorService executor, long delay, TimeUnit unit, Runnable task) {
    return executor.schedule(() -> runLogged(task), delay, unit);
  }

  /**
   * Runs a step on a new thread, and waits for it. Netty and Jackson leave thread-locals on a
   * thread that calls them, and on a container's thread those would keep a closed app's classes
   * loaded.
   */
  public static <T> T callOnOwnThread(Supplier<T> step) {
    ThreadFactory threads = daemons("tailblame-setup");
    try {
      return CompletableFuture.supplyAsync(step, task -> threads.newThread(task).start()).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Does the same for a step with no result. */
  public static void runOnOwnThread(Runnable step) {
    var unused =
        callOnOwnThread(
            () -> {
              step.run();
              return true;
            });
  }

  /**
   * Returns a factory of threads that have this name, and do not keep the process alive. They take
   * the caller's context class loader, and nothing from whichever thread happens to start them.
   */
  public static ThreadFactory daemons(String name) {
    ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
    return task -> {
      Thread thread = new Thread(null, task, name, 0, /* inheritThreadLocals= */ false);
      thread.setContextClassLoader(classLoader);
      thread.setDaemon(true);
      return thread;
    };
  }
}
