package io.tailblame.lab.sim;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.WorkerQueue;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One backend's machine: its queue, its writes and its feed. */
final class SimBackend {
  private static final long LOG_BYTES = 16 << 20;

  final int index;
  final BackendSpec spec;
  final Host host;
  final Versions versions;

  private final World world;
  private final Workload workload;
  private final WorkerQueue queue;
  private final WriteGenerator writes;
  private final ChangeLog log = ChangeLog.origin(1, LOG_BYTES);
  private int version;

  long fetches;
  long servedBytes;

  SimBackend(World world, Host host, int index, Workload workload) {
    this.world = world;
    this.host = host;
    this.index = index;
    this.workload = workload;
    spec = world.scenario.backends().get(index);
    versions = new Versions(world.checker, index, spec);
    queue = new WorkerQueue(world.scenario, world.timeline, index);
    writes = new WriteGenerator(world.scenario, world.timeline, index);
    scheduleWrite();
  }

  long offeredNanos() {
    return queue.offeredNanos();
  }

  private void scheduleWrite() {
    WriteGenerator.Write write = writes.next();
    if (write != null) {
      host.at(write.atNanos(), () -> write(write.id()));
    }
  }

  private void write(long id) {
    version = Math.incrementExact(version);
    versions.written(id, version, host.nanos());
    log.append(Keyspace.key(id));
    scheduleWrite();
  }

  void readFeed(Host server, @Nullable Position since, CompletableFuture<Changes> answer) {
    if (!world.timeline.backendDown(index, host.nanos())) {
      Changes changes = log.read(since);
      host.send(server, () -> answer.complete(changes));
    }
  }

  /** Queues a fetch. Its value is read before it queues, so that it is as old as it can be. */
  void admit(SimSource.Fetch fetch) {
    fetches++;
    long readyNanos = queue.admit(host.nanos());
    if (readyNanos == WorkerQueue.OVERDUE) {
      host.send(fetch.refusal(), host.nanos() + world.scenario.deadlineNanos());
    } else if (readyNanos == WorkerQueue.SILENT) {
      host.send(fetch.forgetting(), host.nanos() + fetch.lifetimeNanos);
    } else {
      int sizeBytes = workload.sizeBytes(index, fetch.id);
      servedBytes += sizeBytes;
      host.send(fetch.answer(versions.token(fetch.id, version), sizeBytes), readyNanos);
    }
  }
}
