package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.Condition;
import io.tailblame.time.Scheduler;
import org.jspecify.annotations.Nullable;

/** Marks every backend while the server has a trouble, so that controllers hear of it. */
public final class ConditionWatch implements AutoCloseable {
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  /** Looks for one trouble. It is called by one thread at a time. */
  public interface Probe {
    /** Returns what is wrong, or null if all is well. */
    @Nullable String trouble();
  }

  private final Engine engine;
  private final Scheduler scheduler;
  private final Condition condition;
  private final Probe probe;
  private volatile boolean closed;

  public ConditionWatch(Engine engine, Scheduler scheduler, Condition condition, Probe probe) {
    this.engine = engine;
    this.scheduler = scheduler;
    this.condition = condition;
    this.probe = probe;
    check();
  }

  private void check() {
    if (!closed) {
      String trouble = probe.trouble();
      engine.backends().forEach(backend -> backend.note(condition, trouble));
      scheduler.schedule(PERIOD_NANOS, this::check);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
