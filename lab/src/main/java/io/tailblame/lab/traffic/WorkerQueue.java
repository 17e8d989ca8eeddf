package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;

/** One backend's first-come-first-served queue and its workers. For one thread at a time. */
public final class WorkerQueue {
  /** The fetch fails, unserved, when it has queued for the scenario's deadline. */
  public static final long OVERDUE = -1;

  /** The backend is down when the fetch arrives or ends, so it never answers. */
  public static final long SILENT = -2;

  private final Workers workers;
  private final Service service;

  public WorkerQueue(Scenario scenario, Timeline timeline, int backend) {
    workers = new Workers(scenario.backends().get(backend).workers());
    service =
        new Service(scenario, timeline, backend, Seeds.random(scenario.seed(), "service", backend));
  }

  /**
   * Queues the fetch of the key with this id. Arrivals must not go back in time.
   *
   * @return when its answer is ready, or {@link #OVERDUE}, or {@link #SILENT}
   */
  public long admit(long id, long arrivalNanos) {
    return service.admit(workers, id, arrivalNanos);
  }
}
