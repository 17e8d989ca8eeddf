package io.tailblame.lab.load;

import io.tailblame.lab.load.PageLoad.Lateness;
import java.util.concurrent.atomic.LongAdder;

/** Hands outcomes, timed on this process's clock, to the checker and the scores. Thread-safe. */
final class Tally implements Outcomes {
  private final Run run;
  private final LongAdder scoredPages = new LongAdder();
  private final LongAdder latePages = new LongAdder();
  private final LongAdder lateWarmupPages = new LongAdder();

  Tally(Run run) {
    this.run = run;
  }

  @Override
  public void due(long dueNanos) {
    scoredPages.add(dueNanos >= run.scenario().warmupNanos() ? 1 : 0);
  }

  @Override
  public void late(long dueNanos) {
    (dueNanos >= run.scenario().warmupNanos() ? latePages : lateWarmupPages).increment();
  }

  @Override
  public void read(
      int server, int backend, long id, long version, long sentNanos, long arrivedNanos) {
    run.checker().read(server, backend, id, version, sentNanos, arrivedNanos);
  }

  @Override
  public void wrong(int server, int backend, long id, String got, long arrivedNanos) {
    run.checker().wrongValue(server, backend, id, got, arrivedNanos);
  }

  @Override
  public void ended(int server, long sentNanos, long endedNanos) {
    run.checker().pageEnded(server, sentNanos, endedNanos);
  }

  @Override
  public void scored(int server, long dueNanos, long latencyNanos, int lookups, int failedLookups) {
    run.scores().page(server, dueNanos, latencyNanos, lookups, failedLookups);
    if (failedLookups == 0) {
      run.unfailed().page(server, dueNanos, latencyNanos, lookups, 0);
    }
    long fromNanos = run.originNanos() + dueNanos;
    if (!run.checker().faults().wasHit(server, fromNanos, fromNanos + latencyNanos)) {
      run.undisturbed().page(server, dueNanos, latencyNanos, lookups, failedLookups);
    }
  }

  Lateness lateness() {
    return new Lateness(
        Math.min(1, latePages.sum() / Math.max(1.0, scoredPages.doubleValue())),
        lateWarmupPages.sum());
  }
}
