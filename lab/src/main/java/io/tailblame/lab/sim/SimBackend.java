package io.tailblame.lab.sim;

import static io.tailblame.lab.sim.VirtualTime.HOP_NANOS;

import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.check.FetchWatch;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.WorkerQueue;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One backend in virtual time, and the judge of the values that servers give for it.
 *
 * <p>A value is a token: a check on its key, and as its version the number of writes that the whole
 * backend had taken when it was read. That is read when the fetch is sent, the earliest that a
 * source may, so a value is as old as it can be. A small table holds the last write to any key in
 * each of its slots. It proves nearly every reply current, and the checker judges the rest.
 */
final class SimBackend {
  private static final long LOG_BYTES = 16 << 20;
  private static final long MAX_SLOTS = 1 << 21;

  final BackendSpec spec;
  final Runnable noteWait;

  private final World world;
  private final int index;
  private final Workload workload;
  private final WorkerQueue queue;
  private final WriteGenerator writes;
  private final ChangeLog log = ChangeLog.origin(1, LOG_BYTES);
  private final FetchWatch watch;
  private final int[] lastWrite;
  private int version;

  long lookups;
  long misses;
  long fetches;
  long slowPagesBlocked;
  long provenCurrent;

  SimBackend(World world, int index, Workload workload) {
    this.world = world;
    this.index = index;
    this.workload = workload;
    spec = world.scenario.backends().get(index);
    noteWait = () -> world.lastWaitedFor = this;
    queue = new WorkerQueue(world.scenario, world.timeline, index);
    writes = new WriteGenerator(world.scenario, world.timeline, index);
    watch =
        new FetchWatch(spec.name(), found -> world.checker.duplicateFetch(found, world.nanos()));
    long slots = spec.writesPerSecond() == 0 ? 1 : Math.min(MAX_SLOTS, 2 * spec.keys());
    lastWrite = new int[(int) Long.highestOneBit(slots)];
    scheduleWrite();
  }

  /** Returns how one run of one server reaches this backend. */
  BackendSettings settingsFor(Host server, long incarnation) {
    return BackendSettings.of(spec.name(), batch -> fetch(server, incarnation, batch))
        .withFeed(spec.feed() ? since -> changesSince(server, since) : null)
        .withDeadlineNanos(world.scenario.deadlineNanos())
        .withRefresh(world.setup.refresh());
  }

  long offeredNanos() {
    return queue.offeredNanos();
  }

  private void scheduleWrite() {
    WriteGenerator.Write write = writes.next();
    if (write != null) {
      world.outside.at(write.atNanos(), () -> write(write.id()));
    }
  }

  private void write(long id) {
    version = Math.incrementExact(version);
    lastWrite[slot(id)] = version;
    log.append(Keyspace.key(id));
    world.checker.acknowledged(index, id, version, world.nanos());
    scheduleWrite();
  }

  private CompletableFuture<Changes> changesSince(Host server, @Nullable Position since) {
    CompletableFuture<Changes> answer = new CompletableFuture<>();
    world.outside.deliver(
        () -> {
          if (!world.timeline.backendDown(index, world.nanos())) {
            Changes changes = log.read(since);
            server.deliver(() -> answer.complete(changes));
          }
        });
    return answer;
  }

  /** Every fetch takes the same time to arrive, so it can join the queue as it is sent. */
  private void fetch(Host server, long incarnation, Batch batch) {
    long sentNanos = world.nanos();
    long arrivalNanos = sentNanos + HOP_NANOS;
    long servedBytes = 0;
    List<Key> keys = batch.keys();
    for (int i = 0; i < keys.size(); i++) {
      long id = Keyspace.parse(keys.get(i));
      FetchWatch.Fetch watched = watch.arrived(incarnation, id, sentNanos, batch.lifetimeNanos());
      long readyNanos = queue.admit(arrivalNanos);
      if (readyNanos == WorkerQueue.SILENT) {
        world.outside.at(sentNanos + batch.lifetimeNanos(), watched::end);
      } else if (readyNanos == WorkerQueue.OVERDUE) {
        long refusedNanos = arrivalNanos + world.scenario.deadlineNanos();
        world.time.at(refusedNanos + HOP_NANOS, new Answer(server, batch, i, watched, 0, 0));
      } else {
        int sizeBytes = workload.sizeBytes(index, id);
        servedBytes += sizeBytes;
        long token = (long) keyCheck(id) << 32 | version;
        world.time.at(
            readyNanos + HOP_NANOS, new Answer(server, batch, i, watched, token, sizeBytes));
      }
    }
    fetches += keys.size();
    world.scores.fetched(arrivalNanos, keys.size(), servedBytes);
  }

  /** Judges the token that a page was given, as the page ends. */
  void check(int server, long id, long token, long sentNanos) {
    int readVersion = (int) token;
    if ((int) (token >>> 32) != keyCheck(id) || readVersion < 0 || readVersion > version) {
      world.checker.wrongValue(server, index, id, Long.toHexString(token), world.nanos());
    } else if (readVersion >= lastWrite[slot(id)]) {
      provenCurrent++;
    } else {
      world.checker.read(server, index, id, readVersion, sentNanos, world.nanos());
    }
  }

  private int slot(long id) {
    return (int) id & (lastWrite.length - 1);
  }

  private int keyCheck(long id) {
    return (int) ((((id << 7) + index) * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /** The answer to one key as it reaches its server, or with a size of 0 the refusal. */
  private static final class Answer extends Task {
    private final Batch batch;
    private final int place;
    private final FetchWatch.Fetch watched;
    private final long token;
    private final int sizeBytes;

    Answer(Host server, Batch batch, int place, FetchWatch.Fetch watched, long token, int size) {
      super(server);
      this.batch = batch;
      this.place = place;
      this.watched = watched;
      this.token = token;
      this.sizeBytes = size;
    }

    @Override
    void run() {
      watched.end();
      if (sizeBytes == 0) {
        batch.fail(place, "it queued for longer than the deadline");
      } else {
        batch.answer(place, Tokens.value(token, sizeBytes));
      }
    }
  }
}
