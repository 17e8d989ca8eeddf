package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.util.SplittableRandom;

/**
 * One backend's first-come-first-served queue and its workers. For one thread at a time.
 *
 * <p>Nothing that arrives later can change a fetch's fate, so it is worked out on arrival, and all
 * that is kept is a heap of the times at which the workers fall free.
 */
public final class WorkerQueue {
  /** The fetch fails, unserved, when it has queued for the scenario's deadline. */
  public static final long OVERDUE = -1;

  /** The backend is down when the fetch arrives or ends, so it never answers. */
  public static final long SILENT = -2;

  private final BackendSpec spec;
  private final Timeline timeline;
  private final int backend;
  private final long deadlineNanos;
  private final SplittableRandom random;
  private final long[] freeAtNanos;
  private long offeredNanos;

  public WorkerQueue(Scenario scenario, Timeline timeline, int backend) {
    this.timeline = timeline;
    this.backend = backend;
    spec = scenario.backends().get(backend);
    deadlineNanos = scenario.deadlineNanos();
    random = Seeds.random(scenario.seed(), "service", backend);
    freeAtNanos = new long[spec.workers()];
  }

  /**
   * Queues the fetch of one key. Arrivals must not go back in time.
   *
   * @return when its answer is ready, or {@link #OVERDUE}, or {@link #SILENT}
   */
  public long admit(long arrivalNanos) {
    if (timeline.backendDown(backend, arrivalNanos)) {
      return SILENT;
    }
    long startNanos = Math.max(arrivalNanos, freeAtNanos[0]);
    double factor =
        timeline.slowdown(backend, startNanos)
            * Math.exp(spec.serviceSigma() * random.nextGaussian());
    long serviceNanos = (long) (spec.serviceNanos() * factor);
    offeredNanos += serviceNanos;
    if (startNanos - arrivalNanos > deadlineNanos) {
      return timeline.backendDown(backend, arrivalNanos + deadlineNanos) ? SILENT : OVERDUE;
    }
    long endNanos = startNanos + serviceNanos;
    occupyEarliestUntil(endNanos);
    return timeline.backendDown(backend, endNanos) ? SILENT : endNanos;
  }

  /** Returns the worker time that all fetches so far have asked for, served or not. */
  public long offeredNanos() {
    return offeredNanos;
  }

  private void occupyEarliestUntil(long nanos) {
    int slot = 0;
    for (int child = 1; child < freeAtNanos.length; child = 2 * slot + 1) {
      if (child + 1 < freeAtNanos.length && freeAtNanos[child + 1] < freeAtNanos[child]) {
        child++;
      }
      if (freeAtNanos[child] >= nanos) {
        break;
      }
      freeAtNanos[slot] = freeAtNanos[child];
      slot = child;
    }
    freeAtNanos[slot] = nanos;
  }
}
