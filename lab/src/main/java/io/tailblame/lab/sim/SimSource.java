package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.VirtualTime.HOP_NANOS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.lab.check.FetchWatch;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.Service;
import io.tailblame.lab.traffic.WorkerQueue;
import io.tailblame.lab.traffic.Workers;
import io.tailblame.source.Batch;
import io.tailblame.source.Fault;
import io.tailblame.source.Source;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How one run of one server reaches one backend. It works out each answer as the request leaves,
 * and watches for duplicate fetches on the way. Only that server's thread may call it.
 */
final class SimSource implements Source {
  private final SimServer server;
  private final Host process;
  private final SimBackend backend;
  private final SimBackend.Load load;
  private final Service service;
  private final FetchWatch watch;

  SimSource(SimServer server, Host process, SimBackend backend, SplittableRandom random) {
    this.server = server;
    this.process = process;
    this.backend = backend;
    World world = server.world;
    load = backend.loadFrom(server.index);
    service = new Service(world.scenario, world.timeline, backend.index, random);
    watch =
        new FetchWatch(
            backend.spec.name(), found -> world.checker.duplicateFetch(found, process.nanos()));
  }

  @Override
  public String dataset() {
    return backend.spec.name();
  }

  /** A value is read before its fetch queues, so that it is as old as it can be. */
  @Override
  public void fetch(Batch batch) {
    List<Key> keys = batch.keys();
    long sentNanos = process.nanos();
    long arrivalNanos = sentNanos + HOP_NANOS;
    int version = backend.writes.versionAt(arrivalNanos);
    long intoNanos = backend.intoStepNanos(arrivalNanos + process.agenda.earlyNanos());
    Workers workers = backend.workersFor(keys.size(), arrivalNanos, intoNanos);
    for (int i = 0; i < keys.size(); i++) {
      int place = i;
      long id = Keyspace.parse(keys.get(place));
      FetchWatch.Fetch watched = watch.arrived(server.index, id, sentNanos, batch.lifetimeNanos());
      long readyNanos = admit(workers, id, arrivalNanos, intoNanos);
      if (readyNanos == WorkerQueue.OVERDUE) {
        process.at(
            arrivalNanos + server.world.scenario.deadlineNanos() + HOP_NANOS,
            () -> {
              watched.end();
              batch.fail(place, Fault.OVERLOAD, "it queued for longer than the deadline", null);
            });
      } else if (readyNanos == WorkerQueue.SILENT) {
        process.at(arrivalNanos + batch.lifetimeNanos() + HOP_NANOS, watched::end);
      } else {

        int sizeBytes = backend.workload.sizeBytes(backend.index, id);
        Value value = backend.writes.value(id, version, sizeBytes);
        server.tally.fetchedBytes += sizeBytes;
        process.at(
            readyNanos + HOP_NANOS,
            new Task(process) {
              @Override
              void run() {
                watched.end();
                if (server.world.setup.capacity().linkCarriesFetches()) {
                  afterLink(sizeBytes, () -> batch.answer(place, value));
                } else {
                  batch.answer(place, value);
                }
              }
            });
      }
    }
  }

  private void afterLink(int sizeBytes, Runnable answer) {
    SimNic link = server.receiving;
    long beginsNanos = link.carry(backend.spec.name(), sizeBytes, process.nanos());
    long endsNanos = beginsNanos + link.nanosFor(sizeBytes);
    server.machine.at(endsNanos, () -> link.leaveOut(sizeBytes));
    process.at(endsNanos, answer);
  }

  private long admit(Workers workers, long id, long arrivalNanos, long intoNanos) {
    long offeredNanos = service.offeredNanos();
    long servedNanos = service.servedNanos();
    long readyNanos = service.admit(workers, id, arrivalNanos);
    load.add(intoNanos, service.offeredNanos() - offeredNanos, service.servedNanos() - servedNanos);
    return readyNanos;
  }
}
