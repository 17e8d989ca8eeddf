package io.tailblame.lab.traffic;

import static java.util.Comparator.comparingLong;

import java.util.PriorityQueue;

/**
 * Workers behind one first-come-first-served queue. For one thread at a time.
 *
 * <p>Nothing that arrives later can change a job's fate, so all that is kept is a heap of the times
 * at which the workers fall free.
 */
public final class Workers {
  private static final long[] NO_WAIT = {0};

  private final long[] freeAtNanos;

  /** Makes idle workers. */
  public Workers(int count) {
    freeAtNanos = new long[count];
  }

  /** Makes the first workers of others to fall free, from their {@link #waitsNanos} at a time. */
  public Workers(int count, long nanos, long[] waitsNanos) {
    this(count);
    for (int i = 0; i < count; i++) {
      freeAtNanos[i] = nanos + waitsNanos[Math.min(i, waitsNanos.length - 1)];
    }
  }

  /** Returns when a job that arrives at this time would start. */
  long startNanos(long arrivalNanos) {
    return Math.max(arrivalNanos, freeAtNanos[0]);
  }

  /** Queues a job, and returns when it ends. Arrivals must not go back in time. */
  public long serve(long arrivalNanos, long serviceNanos) {
    long endNanos = startNanos(arrivalNanos) + serviceNanos;
    int slot = 0;
    for (int child = 1; child < freeAtNanos.length; child = 2 * slot + 1) {
      if (child + 1 < freeAtNanos.length && freeAtNanos[child + 1] < freeAtNanos[child]) {
        child++;
      }
      if (freeAtNanos[child] >= endNanos) {
        break;
      }
      freeAtNanos[slot] = freeAtNanos[child];
      slot = child;
    }
    freeAtNanos[slot] = endNanos;
    return endNanos;
  }

  /**
   * Returns how long after a time the first {@code limit} workers fall free, shortest first. The
   * last wait stands for any that follow. The array must not be changed.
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
}
