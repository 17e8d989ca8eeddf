package io.tailblame.lab.sim;

import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.disk.Disk;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.pack.Compressor;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.check.FaultLog;
import io.tailblame.lab.scenario.Deploy;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Spell;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.policy.Policy;
import io.tailblame.source.ChangeFeed;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One server's machine: its disk, its faults, and whichever run of its process is alive. */
final class SimServer {
  private static final long AUDIT_NANOS = 1_000_000_000L;
  private static final long POLL_NANOS = 10_000_000;

  /** One run of the process. */
  @SuppressWarnings("ArrayRecordComponent") // Read for every lookup.
  record Run(
      Host host, Engine engine, Backend[] backends, Reporter reporter, @Nullable Pool pool) {}

  private static final class Deploying {
    final Deploy deploy;
    final Runnable ready;
    final FaultLog.Entry noted;
    boolean exited;
    boolean mayStart;

    Deploying(Deploy deploy, Runnable ready, FaultLog.Entry noted) {
      this.deploy = deploy;
      this.ready = ready;
      this.noted = noted;
    }
  }

  final World world;
  final Host machine;
  final int index;
  final Versions[] versions;
  final Tally tally;
  final Set<OpenPage> open = new LinkedHashSet<>();

  final SimNic sending;
  final SimNic receiving;

  private final List<SimBackend> backends;
  private final SimFeeds feeds;
  private final SimCell cell;
  private final SimControl control;
  private final SharedMemory memory;
  private final SimDisk disk;
  private final Queue<Runnable> laterDeploys = new ArrayDeque<>();
  private LongConsumer readyListener = startedNanos -> {};
  private String name;
  private Policy saved = Policy.INITIAL;

  private int starts;
  private boolean listening;
  private @Nullable Run run;

  /** The process that is alive. It has no run while it opens or closes its disk. */
  private @Nullable Host process;

  /** The deploy that is under way, from its signal until the server is ready again. */
  private @Nullable Deploying deploying;

  SimServer(
      World world,
      Host machine,
      int index,
      List<SimBackend> backends,
      SimFeeds feeds,
      SimCell cell,
      SimControl control) {
    this.world = world;
    this.machine = machine;
    this.index = index;
    this.backends = backends;
    this.feeds = feeds;
    this.cell = cell;
    this.control = control;
    sending = new SimNic(world.setup.capacity().linkBytesASecond());
    receiving = new SimNic(world.setup.capacity().linkBytesASecond());
    memory = new SharedMemory(world, index);
    disk = new SimDisk(world.scenario);
    name = "server-" + index;
    versions = backends.stream().map(backend -> backend.writes.versions).toArray(Versions[]::new);
    tally = new Tally(backends.size());
    machine.repeat(0, AUDIT_NANOS, this::audit);
    for (Spell spell : world.timeline.spells(Effect.RESTART_SERVERS, index)) {
      scheduleFault(spell, "killed", spell.keepsMemory() ? this::kill : this::losePower);
    }
    for (Spell spell : world.timeline.spells(Effect.PAUSE_SERVERS, index)) {
      scheduleFault(spell, "paused", this::followTimeline);
    }
  }

  private void scheduleFault(Spell spell, String what, Runnable begin) {
    world.checker.faults().hit(index, name + " " + what, spell.startNanos()).end(spell.endNanos());
    machine.at(spell.startNanos(), begin);
    machine.at(spell.endNanos(), this::followTimeline);
  }

  /** Returns its id, which is new after it has been replaced. */
  String name() {
    return name;
  }

  int zone() {
    return world.scenario.zoneOf(index);
  }

  /** Returns whether what it sends now can reach another server. */
  boolean reaches(SimServer other) {
    return world.timeline.reaches(index, other.index, machine.nanos());
  }

  /** Has each process tell the listener when it started, once it is ready for pages. */
  void whenReady(LongConsumer listener) {
    readyListener = listener;
  }

  /** Returns the process, or null while it is dead. */
  @Nullable Run run() {
    return run;
  }

  /** Does the same, but a real server opens its port only once its kept entries have caught up. */
  @Nullable Run listeningRun() {
    if (run != null && !listening) {
      listening = !run.engine().isReplaying() && !run.engine().mayHaveMissedDrops();
    }
    return listening ? run : null;
  }

  /** Hands a message that has reached this machine to its process, if one is alive. */
  void receive(Consumer<Run> message) {
    Run current = run;
    if (current != null && current.host().running()) {
      message.accept(current);
    } else if (current != null) {
      current.host().execute(Task.of(current.host(), () -> message.accept(current)));
    }
  }

  /** Starts, freezes or wakes the process, as the time requires. */
  void followTimeline() {
    boolean held = deploying != null && !deploying.mayStart;
    if (process == null && !held && !world.timeline.serverDown(index, machine.nanos())) {
      start();
    }
    if (process != null) {
      process.setPaused(world.timeline.serverPaused(index, machine.nanos()));
    }
  }

  /**
   * Starts the process, with what shared memory and the disk hold, and the policy that it last
   * saved.
   */
  private void start() {
    Host host = machine.spawn();
    long incarnation = Seeds.derive(world.scenario.seed(), name, starts++);
    process = host;
    disk.open(host, incarnation, opened -> start(host, incarnation, opened));
  }

  private void start(Host host, long incarnation, @Nullable Disk opened) {
    Store store = memory.open();
    Compressor compressor = StandInCompressor.of(world.scenario.content());
    // Its ticks keep the phase of the first, and each is as much work as several pages.
    Engine engine =
        host.gathering(() -> new Engine(store, opened, compressor, host, host, incarnation));
    engine.setPageKinds(world.kinds);
    apply(engine, saved);
    SplittableRandom service = Seeds.random(incarnation, "service", 0);
    Function<SimBackend, ChangeFeed> feedOf = feeds.openedBy(index, machine, host, incarnation);
    Backend[] added =
        backends.stream()
            .map(backend -> engine.addBackend(settings(host, backend, feedOf, service)))
            .toArray(Backend[]::new);
    Pool pool = world.setup.allocator().pooling() ? cell.join(this, host, engine) : null;
    Address peerAddress = pool == null ? null : new Address(name, 0);
    Reporter reporter = new Reporter(new ServerId(name, incarnation, cell.name, peerAddress));
    listening = false;
    run = new Run(host, engine, added, reporter, pool);
    control.startReports(this, run, incarnation);
    audit();
    long startedNanos = host.nanos();
    onStarted(run, () -> becameReady(startedNanos));
  }

  /** What a process does between its start and saying that it is ready for pages. */
  private static void onStarted(Run current, Runnable ready) {
    if (current.engine().isReplaying()) {
      current.host().schedule(POLL_NANOS, () -> onStarted(current, ready));
    } else if (current.pool() == null) {
      ready.run();
    } else {
      var unused = current.pool().serving().thenRun(ready);
    }
  }

  /** What a process does between SIGTERM and its exit. */
  private void onSigterm(Run current, Runnable exit) {
    if (open.isEmpty()) {
      Runnable leave =
          () -> {
            control.sendLastReport(this, current);
            exit.run();
          };
      Pool pool = current.pool();
      if (pool == null) {
        leave.run();
      } else {
        var unused = pool.handOver().thenRun(leave);
      }
    } else {
      current.host().schedule(POLL_NANOS, () -> onSigterm(current, exit));
    }
  }

  /** Signals the process, starts it again after its exit, and runs {@code ready} once it is. */
  void deploy(Deploy deploy, Runnable ready) {
    if (deploying != null) {
      laterDeploys.add(() -> deploy(deploy, ready));
      return;
    }
    Deploying begun =
        new Deploying(
            deploy, ready, world.checker.faults().note(name + " deployed", machine.nanos()));
    deploying = begun;
    machine.schedule(
        run == null ? 0 : Deploy.GRACE_NANOS,
        () -> {
          if (!begun.exited) {
            kill();
          }
        });
    receive(current -> onSigterm(current, () -> exit(current)));
  }

  /** Ends the process cleanly. */
  private void exit(Run current) {
    current.engine().close();
    memory.close();
    endRun();
    disk.close(this::kill);
  }

  private void losePower() {
    memory.lose();
    disk.cutPower();
    kill();
  }

  private void restartAfter(Deploying stopped) {
    stopped.exited = true;
    machine.schedule(
        stopped.deploy.downNanos(),
        () -> {
          if (stopped.deploy.newMachines()) {
            moveToNewMachine();
          }
          stopped.mayStart = true;
          followTimeline();
        });
  }

  private void moveToNewMachine() {
    name = "server-" + index + "." + starts;
    saved = Policy.INITIAL;
    memory.lose();
    disk.replace();
    world.checker.diskLost(index, machine.nanos());
    if (world.setup.allocator().pooling()) {
      cell.members.announce(this);
    }
  }

  private void becameReady(long startedNanos) {
    readyListener.accept(startedNanos);
    if (deploying != null && deploying.mayStart) {
      deploying.noted.end(machine.nanos());
      deploying.ready.run();
      deploying = null;
      if (!laterDeploys.isEmpty()) {
        machine.schedule(0, laterDeploys.remove());
      }
    }
  }

  private BackendSettings settings(
      Host host,
      SimBackend backend,
      Function<SimBackend, ChangeFeed> feedOf,
      SplittableRandom service) {
    SimSource source = new SimSource(this, host, backend, service);
    return world
        .setup
        .backends()
        .apply(
            BackendSettings.of(backend.spec.name(), source)
                .withFeed(backend.spec.feed() ? feedOf.apply(backend) : null)
                .withDeadlineNanos(world.scenario.deadlineNanos()));
  }

  private void endRun() {
    if (run != null) {
      run = null;
      abandonPages();
      cell.disconnect(this);
    }
  }

  private void kill() {
    if (process != null) {
      process.kill();
      process = null;
    }
    disk.kill();
    endRun();
    if (deploying != null && !deploying.exited) {
      restartAfter(deploying);
    }
  }

  void abandonPages() {
    List.copyOf(open).forEach(OpenPage::abandon);
  }

  /** Saves and applies a policy, if it is newer than the one in force. */
  void offer(Policy policy) {
    if (run != null && apply(run.engine(), policy)) {
      saved = policy;
      audit();
    }
  }

  private boolean apply(Engine engine, Policy policy) {
    return engine.apply(world.setup.prefetch().overrule(policy, world.scenario.backends()));
  }

  Map<String, Usage> usage() {
    return run == null ? Map.of() : run.engine().store().usage();
  }

  /** Shows the checker its policy and its shares. */
  private void audit() {
    if (run == null) {
      return;
    }
    world.checker.policySeen(index, run.engine().policy().version(), machine.nanos());
    long targetBytes = 0;
    long heldBytes = disk.heldBytes();
    for (Usage usage : usage().values()) {
      targetBytes += usage.targetBytes();
      heldBytes += usage.heldBytes();
    }
    world.checker.sharesSeen(
        index, targetBytes, heldBytes, world.scenario.cacheBytes(), machine.nanos());
  }
}
