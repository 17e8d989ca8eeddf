package io.tailblame.lab.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.backend.BackendLink;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.lab.traffic.WriteGenerator;
import io.tailblame.lab.traffic.Zipf;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the backends: keeps their clocks, sends their writes, and records what they report. It
 * runs on a thread of its own, so that an acknowledgement is timed as it arrives and not behind a
 * queue of pages. Any thread may call it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timers end with the thread.
public final class Writes implements AutoCloseable {
  private static final long TICK_MILLIS = 100;
  private static final long STORM_STEP_MILLIS = 10;

  /** Writes leave on this grid, so that those to one backend share a packet. */
  private static final long GRID_NANOS = MILLISECONDS.toNanos(25);

  /** A backend saves a frame of writes at once, and answers no fetch meanwhile. */
  private static final int MAX_WRITES_A_FRAME = 1024;

  private final Run run;
  private final Network network;
  private final EventLoop loop;
  private final List<Target> targets = new ArrayList<>();
  private final SplittableRandom random;
  private final LongAdder acknowledged = new LongAdder();
  private volatile int extraPerSecond;

  /** Starts the backends' clocks. It writes nothing until asked. */
  public Writes(Run run, Security security, List<Address> backends) {
    this.run = run;
    this.network = new Network(security, 1);
    this.loop = network.loops().next();
    this.random = Seeds.random(run.scenario().seed(), "extra writes", 0);
    for (Address address : backends) {
      targets.add(new Target(targets.size(), address));
    }
    loop.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, MILLISECONDS);
  }

  /**
   * Waits until every backend has set its clock, since until then it ignores the scenario's events.
   * Returns false if one has not done so in 30 s.
   */
  public boolean awaitClocks() throws InterruptedException {
    for (Target target : targets) {
      if (!target.clockSet.await(30, SECONDS)) {
        return false;
      }
    }
    return true;
  }

  /** Sends the scenario's writes from now on. */
  public void start() {
    targets.forEach(target -> loop.execute(() -> target.sendFrom(target.writes.next())));
    loop.scheduleAtFixedRate(this::storm, 0, STORM_STEP_MILLIS, MILLISECONDS);
  }

  /** Adds this many writes a second, spread over all backends and skewed as their lookups are. */
  public void setExtraPerSecond(int writes) {
    extraPerSecond = writes;
  }

  /** Returns how many writes the backends have acknowledged. */
  public long acknowledged() {
    return acknowledged.sum();
  }

  private void tick() {
    targets.forEach(target -> target.link.tick(run.elapsedNanos()));
  }

  private void storm() {
    long count = extraPerSecond * STORM_STEP_MILLIS / 1000;
    if (count == 0) {
      return;
    }
    long nanos = run.elapsedNanos();
    List<LongStream.Builder> ids = targets.stream().map(target -> LongStream.builder()).toList();
    for (; count > 0; count--) {
      Target target = targets.get(random.nextInt(targets.size()));
      ids.get(target.backend).add(target.keyspace.idOf(target.lookups.draw(random), nanos));
    }
    targets.forEach(target -> target.link.write(ids.get(target.backend).build().toArray()));
  }

  @Override
  public void close() {
    targets.forEach(target -> target.link.close());
    network.close();
  }

  private final class Target implements BackendLink.Listener {
    private final int backend;
    private final WriteGenerator writes;
    private final Keyspace keyspace;
    private final Zipf lookups;
    private final CountDownLatch clockSet = new CountDownLatch(1);
    private final BackendLink link;

    Target(int backend, Address address) {
      BackendSpec spec = run.scenario().backends().get(backend);
      this.backend = backend;
      this.writes = new WriteGenerator(run.scenario(), run.timeline(), backend);
      this.keyspace = new Keyspace(run.scenario(), run.timeline(), backend);
      this.lookups = new Zipf(spec.keys(), spec.zipf());
      this.link = new BackendLink(network, address, this);
    }

    /** Sends the writes that are due, from this one on, and waits for the next. */
    void sendFrom(WriteGenerator.@Nullable Write first) {
      LongStream.Builder due = LongStream.builder();
      WriteGenerator.Write write = first;
      for (int room = MAX_WRITES_A_FRAME;
          room > 0 && write != null && write.atNanos() <= run.elapsedNanos();
          room--) {
        due.add(write.id());
        write = writes.next();
      }
      long[] ids = due.build().toArray();
      if (ids.length > 0) {
        link.write(ids);
      }
      if (write != null) {
        WriteGenerator.Write next = write;
        long dueNanos = (write.atNanos() / GRID_NANOS + 1) * GRID_NANOS;
        loop.schedule(() -> sendFrom(next), dueNanos - run.elapsedNanos(), NANOSECONDS);
      }
    }

    @Override
    public void acknowledged(long id, long version, long arrivedNanos) {
      acknowledged.increment();
      run.checker().acknowledged(backend, id, version, arrivedNanos);
      run.writes().add(backend, id, version);
    }

    @Override
    public void fetched(long keys, long bytes) {
      clockSet.countDown();
      run.scores().fetched(run.elapsedNanos(), keys, bytes);
    }

    @Override
    public void duplicateFetch(String account) {
      run.checker().duplicateFetch(account, Clock.SYSTEM.nanos());
    }
  }
}
