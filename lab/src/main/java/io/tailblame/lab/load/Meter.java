package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.lab.fleet.CpuTime;
import io.tailblame.lab.scenario.Scenario;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;

/** Reads what this machine's processes use between the end of the warm-up and the end of a run. */
public final class Meter implements AutoCloseable {
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final Future<CpuTime> before;
  private final Future<CpuTime> after;

  /** Takes the time since the scenario began, which may be negative. */
  public Meter(Scenario scenario, long elapsedNanos, Callable<CpuTime> usage) {
    before = thread.schedule(usage, scenario.warmupNanos() - elapsedNanos, NANOSECONDS);
    after = thread.schedule(usage, scenario.endNanos() - elapsedNanos, NANOSECONDS);
  }

  /** Waits for the end of the run. */
  public CpuTime used() throws InterruptedException {
    try {
      return after.get().minus(before.get());
    } catch (ExecutionException e) {
      throw new IllegalStateException("processor time could not be read", e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
