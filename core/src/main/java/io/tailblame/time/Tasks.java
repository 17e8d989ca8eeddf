package io.tailblame.time;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How background work is run. */
public final class Tasks {
  private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

  private Tasks() {}

  /** Runs a timer's task or a callback, so that its failure is seen and strands no other. */
  public static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      LOG.error("A task failed", e);
    }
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
