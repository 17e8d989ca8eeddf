package io.tailblame.sources.testkit;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.source.Source;
import io.tailblame.time.Scheduler;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The real engine in front of a real source, with the engine's clock stopped so that no deadline
 * passes. It shows in which order misses are served once they have waited too long for all to be in
 * time. For one thread.
 */
public final class Backlog implements AutoCloseable {
  private static final long NEARLY_THE_DEADLINE_NANOS = MILLISECONDS.toNanos(420);

  private volatile long nowNanos = SECONDS.toNanos(1);
  private final Scheduler stopped =
      new Scheduler() {
        @Override
        public long nanos() {
          return nowNanos;
        }

        @Override
        public Timer schedule(long delayNanos, Runnable task) {
          return () -> {};
        }
      };

  private final Engine engine = new Engine(new ArenaStore(32 << 20), stopped, 1);
  private final Backend backend;
  private final List<Integer> answered = new CopyOnWriteArrayList<>();
  private int sent;

  public Backlog(Source source) {
    backend =
        engine.addBackend(
            BackendSettings.of("b", source).withFetchLifetimeNanos(SECONDS.toNanos(30)));
  }

  /**
   * Looks up this many keys, each for a page of its own, and lets most of their time pass. The keys
   * are numbers from 0.
   */
  public void miss(int count) {
    for (int i = 0; i < count; i++) {
      int number = sent++;
      Round round = engine.openPage().round();
      round.lookup(backend, Key.of(Integer.toString(number)), new HeapSink());
      round.send(() -> answered.add(number));
    }
    nowNanos = SECONDS.toNanos(1) + NEARLY_THE_DEADLINE_NANOS;
  }

  /** Waits for every lookup, and returns their keys in the order that they ended. */
  public List<Integer> order() {
    eventually().until(() -> answered.size() == sent);
    return answered;
  }

  @Override
  public void close() {
    engine.close();
  }
}
