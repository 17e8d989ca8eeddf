package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.VirtualTime.HOP_NANOS;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.traffic.WorkerQueue;
import io.tailblame.lab.traffic.Workload;
import java.util.Arrays;

/**
 * One backend's machine. It runs between the servers' steps, and during them they only read it.
 *
 * <p>It puts every fetch of the step that has ended through its one queue, in order of arrival, and
 * notes at each millisecond how long a newcomer would have waited. In the next step a fetch takes
 * its wait from that record, so it meets the queue as it truly was one step earlier. The queue
 * builds and drains as it would, and pages arrive independently of it, so their waits have the
 * right distribution. Writes depend on nothing, so they are made a step ahead, and are exact.
 */
final class SimBackend {
  private static final long SAMPLE_NANOS = 1_000_000;

  /** The record has the waits of this many workers. A longer batch repeats the last. */
  private static final int SAMPLED_WORKERS = 16;

  /** When one server's fetches reached the backend. Only that server adds to it. */
  static final class Arrivals {
    private long[] nanos = new long[16];
    private int count;

    void add(long atNanos) {
      if (count == nanos.length) {
        nanos = Arrays.copyOf(nanos, 2 * count);
      }
      nanos[count++] = atNanos;
    }

    private void moveTo(Arrivals all) {
      for (int i = 0; i < count; i++) {
        all.add(nanos[i]);
      }
      count = 0;
    }
  }

  final int index;
  final BackendSpec spec;
  final Workload workload;
  final SimWrites writes;

  private final WorkerQueue queue;
  private final Arrivals[] fromServers;
  private final Arrivals merged = new Arrivals();
  private final long stepNanos;
  private final long[][] waitsNanos;
  private long stepStartNanos;

  long fetches;

  SimBackend(World world, VirtualTime time, int index, Workload workload) {
    this.index = index;
    this.workload = workload;
    spec = world.scenario.backends().get(index);
    writes = new SimWrites(world, index);
    queue = new WorkerQueue(world.scenario, world.timeline, index);
    fromServers = new Arrivals[world.scenario.servers()];
    Arrays.setAll(fromServers, server -> new Arrivals());
    stepNanos = time.stepNanos;
    waitsNanos = new long[(int) -Math.floorDiv(-stepNanos, SAMPLE_NANOS)][];
    Host host = time.newService();
    host.repeat(0, stepNanos, () -> prepareStep(host.nanos() + HOP_NANOS));
  }

  Arrivals arrivalsFrom(int server) {
    return fromServers[server];
  }

  /** Returns how long a batch that arrives in this step waits for each worker, shortest first. */
  long[] waitsNanos(long arrivalNanos) {
    return waitsNanos[(int) ((arrivalNanos - stepStartNanos) / SAMPLE_NANOS)];
  }

  long offeredNanos() {
    return queue.offeredNanos();
  }

  private void prepareStep(long startNanos) {
    merged.count = 0;
    for (Arrivals arrivals : fromServers) {
      arrivals.moveTo(merged);
    }
    Arrays.sort(merged.nanos, 0, merged.count);
    fetches += merged.count;
    int next = 0;
    for (int sample = 0; sample < waitsNanos.length; sample++) {
      long sampleNanos = Math.min(startNanos, startNanos - stepNanos + (sample + 1) * SAMPLE_NANOS);
      while (next < merged.count && merged.nanos[next] < sampleNanos) {
        queue.admit(merged.nanos[next++]);
      }
      waitsNanos[sample] = queue.waitsNanos(sampleNanos, SAMPLED_WORKERS);
    }
    stepStartNanos = startNanos;
    writes.makeBefore(startNanos + stepNanos);
  }
}
