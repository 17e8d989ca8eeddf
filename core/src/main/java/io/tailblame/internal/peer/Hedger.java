package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.freshness.Evidenced;
import java.util.Arrays;

/**
 * Has a second server try a fetch that has run long. It does so for a backend whose slowest tenth
 * of fetches take over a tenth of the deadline, for at most a tenth of its fetches, never under a
 * fetch budget, and only now and then while second tries do not win. Thread-safe.
 */
final class Hedger {
  private static final int SAMPLES = 32;
  private static final double HEDGES_A_FETCH = 0.1;
  private static final double TRIALS_A_FETCH = 0.01;
  private static final double MAX_SAVED = 2;
  private static final double LEAST_WINS = 0.1;
  private static final double WIN_NEWS = 1 / 16.0;

  private final PooledBackend backend;
  private final long[] recentNanos = new long[SAMPLES];
  private int next;
  private long delayNanos;
  private double saved;
  private double wins = 0.5;

  Hedger(PooledBackend backend) {
    this.backend = backend;
  }

  synchronized void answered(long tookNanos) {
    recentNanos[next++ % SAMPLES] = tookNanos;
    if (next % 4 == 0) {
      long[] sorted = recentNanos.clone();
      Arrays.sort(sorted);
      delayNanos = sorted[SAMPLES * 9 / 10];
    }
    saved = Math.min(MAX_SAVED, saved + (wins < LEAST_WINS ? TRIALS_A_FETCH : HEDGES_A_FETCH));
  }

  /** Returns how long a fetch runs before it is tried again, or 0 for never. */
  synchronized long delayNanos() {
    return delayNanos > backend.deadlineNanos() / 10 ? delayNanos : 0;
  }

  /** Returns whether the ration allows a second try, which counts as lost until it wins. */
  synchronized boolean take() {
    if (saved < 1) {
      return false;
    }
    saved--;
    wins *= 1 - WIN_NEWS;
    return true;
  }

  Search secondTry(Key key, long sentNanos) {
    return new Search(backend, key, sentNanos, sentNanos + backend.deadlineNanos()) {
      @Override
      public void answer(Evidenced answer, long backendNanos) {
        Dispatch dispatch = new Dispatch();
        if (backend.fetcher().offer(key, answer, dispatch)) {
          won();
        }
        dispatch.run();
      }

      @Override
      public void fail(Failure failure) {}
    };
  }

  private synchronized void won() {
    wins += WIN_NEWS;
  }
}
