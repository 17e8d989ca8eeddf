package io.tailblame.lab.traffic;

import static java.util.Comparator.comparingLong;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.util.PriorityQueue;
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

  private static final long[] NO_WAIT = {0};

  private final BackendSpec spec;
  private final Timeline timeline;
  private final int backend;
  private final long deadlineNanos;
  private final SplittableRandom random;
  private long[] freeAtNanos = {};
  private long offeredNanos;

  public WorkerQueue(Scenario scenario, Timeline timeline, int backend) {
    this(scenario, timeline, backend, Seeds.random(scenario.seed(), "service", backend));
    freeAtNanos = new long[spec.workers()];
  }

  /** Makes a queue for one batch at a time, each of which must begin with {@link #restart}. */
  public WorkerQueue(Scenario scenario, Timeline timeline, int backend, SplittableRandom random) {
    this.timeline = timeline;
    this.backend = backend;
    spec = scenario.backends().get(backend);
    deadlineNanos = scenario.deadlineNanos();
    this.random = random;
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

  /**
   * Returns how long a batch that arrived now would wait for each of the workers that fall free
   * first, up to {@code limit} of them. The last wait stands for any that follow. Do not change it.
   */
  public long[] waitsNanos(long nanos, int limit) {
    int count = Math.min(limit, freeAtNanos.length);
    int idle = 0;
    for (int slot = 0; slot < Math.min(4 * count, freeAtNanos.length) && idle < count; slot++) {
      idle += freeAtNanos[slot] <= nanos ? 1 : 0;
    }
    if (idle == count) {
      return NO_WAIT;
    }
    long[] waits = new long[count];
    var candidates = new PriorityQueue<Integer>(comparingLong(slot -> freeAtNanos[slot]));
    candidates.add(0);
    for (int i = 0; i < count; i++) {
      int slot = candidates.remove();
      waits[i] = Math.max(0, freeAtNanos[slot] - nanos);
      for (int child = 2 * slot + 1; child < Math.min(2 * slot + 3, freeAtNanos.length); child++) {
        candidates.add(child);
      }
    }
    return waits;
  }

  /**
   * Makes this the queue that a batch of so many keys meets, given another's {@link #waitsNanos}.
   */
  public void restart(long nanos, long[] waitsNanos, int keys) {
    freeAtNanos = new long[Math.min(keys, spec.workers())];
    for (int i = 0; i < freeAtNanos.length; i++) {
      freeAtNanos[i] = nanos + waitsNanos[Math.min(i, waitsNanos.length - 1)];
    }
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
