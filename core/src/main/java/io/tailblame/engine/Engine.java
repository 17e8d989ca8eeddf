package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Key;
import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskUsage;
import io.tailblame.internal.chores.Chores;
import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.DropConfirmer;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Fetcher;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.pack.Compressor;
import io.tailblame.internal.pack.Repacker;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.stats.Tracing;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.watch.Watch;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Policy;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One server's read-through cache. It has no thread or socket of its own: time, backends and peers
 * are passed in. Any thread may call any method.
 *
 * <p>A hit takes no lock and goes from {@link Round} to the store. A miss goes to its key's home
 * through the {@link Pool}, or to the backend's {@link Fetcher}, and the answer is stored by {@link
 * Freshness}.
 */
public final class Engine implements AutoCloseable {
  /**
   * How often feeds are asked. They are asked together, so that a relay gets one packet for all.
   */
  static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  /** How much of their feeds' last few seconds all the backends may remember between them. */
  private static final long RECENT_CHANGES_BYTES = 32 << 20;

  /** How much they may remember of drops, and of changes to groups. */
  private static final long DROPS_AND_GROUPS_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final MemoryBudget memory =
      new MemoryBudget(DROPS_AND_GROUPS_BYTES, RECENT_CHANGES_BYTES);
  private final Store store;
  final DiskTier disks;
  private final DropConfirmer confirmer;
  private final Chores chores;
  private final Repacker repacker;
  private final Scheduler scheduler;
  private final Scheduler deadlines;
  private final Recorder recorder;
  private final long seed;
  private final SplittableRandom random;
  private final Remains remains = new Remains();

  // Replaced whole, under this engine's lock.
  private volatile Map<String, Backend> backends = Map.of();
  private volatile List<Backend> listed = List.of();
  private volatile long longestDeadlineNanos;
  private volatile Policy policy = Policy.INITIAL;
  private volatile PageKinds pageKinds = PageKinds.NONE;

  /** Those whose own setting explains why the policy does not pool them, and so may overrule it. */
  private final Set<String> unpooledHere = new HashSet<>();

  /** Whether any backend may be pooled. Guarded by this engine's lock. */
  private boolean mayPool = true;

  private volatile @Nullable Pool pool;
  private volatile Scheduler sendTimers;
  private volatile boolean closed;
  private final ProcessorGate gate = new ProcessorGate(this::sendTimers);

  /**
   * Starts an engine with no backends.
   *
   * @param seed must differ from server to server and from one start to the next
   */
  public Engine(Store store, Scheduler scheduler, long seed) {
    this(store, scheduler, scheduler, seed);
  }

  /** Does the same with other timers, on the same clock, for its {@link #deadlines}. */
  public Engine(Store store, Scheduler scheduler, Scheduler deadlines, long seed) {
    this(store, null, ZstdCompressor.INSTANCE, scheduler, deadlines, seed);
  }

  /** Does the same with a second tier, if a disk is given. The caller closes that afterwards. */
  @SuppressWarnings("exports") // It is for the server module.
  public Engine(Store store, @Nullable Disk disk, Scheduler scheduler, long seed) {
    this(store, disk, ZstdCompressor.INSTANCE, scheduler, scheduler, seed);
  }

  /** Takes all that the others do, and a compressor, such as one for a simulation's stand-ins. */
  @SuppressWarnings("exports")
  public Engine(
      Store store,
      @Nullable Disk disk,
      Compressor compressor,
      Scheduler scheduler,
      Scheduler deadlines,
      long seed) {
    this.disks = new DiskTier(store, disk, scheduler, seed);
    this.confirmer = new DropConfirmer(disks, this::askToKeepDrops, scheduler);
    this.store = store;
    this.deadlines = deadlines;
    this.chores = new Chores(() -> gate.isLate(scheduler.nanos()));
    this.repacker = new Repacker(compressor, scheduler, chores);
    this.scheduler = scheduler;
    this.sendTimers = scheduler;
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.recorder = new Recorder(random.nextLong());
    scheduler.schedule(1 + random.nextLong(TICK_NANOS), this::tick);
  }

  /** Adds a backend, whose name must be new. Its source and feed stay the caller's to close. */
  public Backend addBackend(BackendSettings settings) {
    String name = settings.name();
    Backend backend;
    synchronized (this) {
      if (closed || backends.containsKey(name)) {
        throw new IllegalStateException(
            closed ? "the cache is closed" : "there is already a backend named " + name);
      }
      backend = open(settings);
      publish(backend);
    }
    backend.tick();
    return backend;
  }

  private Backend open(BackendSettings settings) {
    String name = settings.name();
    BackendRecorder counts = recorder.open(name); // First, since it may refuse the name.
    Backend backend =
        new Backend(
            settings,
            store,
            disks,
            repacker,
            chores,
            counts,
            memory,
            scheduler,
            gate::lateNanos,
            seed + name.hashCode());
    backend.fetcher.setKinds(pageKinds);
    remains.passTo(backend);
    return backend;
  }

  /**
   * Puts an empty backend, with another source or feed, in the place of the one of that name. No
   * lookup fails for it: those that are waiting get their answers from the old source, and the new
   * one is not asked for a key while the old one is at work on it.
   *
   * @param oldSourceUnused is run by the scheduler once the old source may be closed
   */
  public Backend replaceBackend(BackendSettings settings, Runnable oldSourceUnused) {
    Dispatch dispatch = new Dispatch();
    Backend old;
    Backend backend;
    synchronized (this) {
      old = existing(settings.name());
      old.vacate(dispatch);
      backend = open(settings);
      backend.succeed(old);
      publish(backend);
    }
    dispatch.run();
    backend.tick();
    scheduler.schedule(
        old.settings.deadlineNanos(),
        () -> {
          Dispatch.after(old.fetcher::close);
          oldSourceUnused.run();
        });
    return backend;
  }

  private Backend existing(String name) {
    Backend backend = backends.get(name);
    if (backend == null) {
      throw new IllegalStateException("there is no backend named " + name);
    }
    return backend;
  }

  /**
   * Replaces the settings of the backend of that name. Its entries, waiting lookups and fetches go
   * on. Its source and feed must stay the same.
   */
  public void changeBackend(BackendSettings settings) {
    Backend backend;
    synchronized (this) {
      backend = existing(settings.name());
      backend.change(settings);
      publish(backends);
    }
    backend.tick();
  }

  /** Removes a backend, if there is one of that name. Its waiting lookups fail. */
  public void removeBackend(String name) {
    Dispatch.after(dispatch -> removeBackend(name, dispatch));
  }

  private synchronized void removeBackend(String name, Dispatch dispatch) {
    Map<String, Backend> next = new LinkedHashMap<>(backends);
    Backend removed = next.remove(name);
    if (removed != null) {
      publish(next);
      remains.add(removed, removed.close(dispatch));
    }
  }

  private void publish(Backend backend) {
    Map<String, Backend> next = new LinkedHashMap<>(backends);
    next.put(backend.name(), backend);
    publish(next);
    disks.quarantine.admit(backend.kept);
  }

  private void publish(Map<String, Backend> next) {
    Pool current = pool;
    long longestNanos = 0;
    for (Backend backend : next.values()) {
      longestNanos = Math.max(longestNanos, backend.settings.deadlineNanos());
      Share share = policy.allocation().shares().get(backend.name());
      if (!wantsPool(backend)) {
        unpooledHere.add(backend.name());
      }
      boolean vetoed = share != null && !share.pooled() && !unpooledHere.contains(backend.name());
      boolean pooled = wantsPool(backend) && !vetoed;
      backend.pooled.poolThrough(pooled ? current : null);
      backend.packer.describe(
          backend.settings.feed() != null || backend.settings.hasLongerBound(),
          pooled && current != null);
      if (backend.disk != null) {
        backend.disk.setMissCost(share == null ? Terms.MOST_COST : share.terms().missCost());
      }
      backend.refetcher.prefetch(share != null && share.prefetched());
    }
    longestDeadlineNanos = longestNanos;
    backends = next;
    listed = List.copyOf(next.values());
    if (current != null) {
      current.setBackends(
          listed.stream().map(it -> it.pooled).toList(),
          next.values().stream().filter(this::wantsPool).map(it -> it.pooled).toList());
    }
  }

  private boolean wantsPool(Backend backend) {
    return mayPool && backend.settings.pooled();
  }

  /** With false, keeps every backend's keys and values on this server, whatever its settings. */
  public synchronized void allowPooling(boolean allowed) {
    mayPool = allowed;
    publish(backends);
  }

  public @Nullable Backend backend(String name) {
    return backends.get(name);
  }

  /** Returns the backends in the order in which they were added. Any change makes a new list. */
  public Collection<Backend> backends() {
    return listed;
  }

  /** Gives pages and fetches spans. Apps call {@code CacheTracing.install} instead. */
  public void traceWith(Tracing tracing) {
    recorder.traceWith(tracing);
  }

  /** Replaces the kinds of page. Pages that are open keep theirs. */
  public synchronized void setPageKinds(PageKinds kinds) {
    recorder.setKinds(kinds);
    pageKinds = kinds;
    backends.values().forEach(backend -> backend.fetcher.setKinds(kinds));
  }

  public PageKinds pageKinds() {
    return pageKinds;
  }

  /** Opens a page of the main kind that starts now. */
  public Page openPage() {
    return openPage(scheduler.nanos());
  }

  /** Opens a page whose latency counts from an earlier reading of the engine's clock. */
  public Page openPage(long startedNanos) {
    return openPage(pageKinds.main(), startedNanos);
  }

  /** Does the same for a page of one of its {@link #pageKinds}. */
  public Page openPage(PageKind kind, long startedNanos) {
    return new Page(this, recorder.startPage(kind), kind, startedNanos);
  }

  /**
   * Hints that the first {@code count} keys are about to be looked up, each in the backend at the
   * same index. Their waits for memory then overlap.
   */
  public void warm(Backend[] from, Key[] keys, int count) {
    Partition[] partitions = new Partition[count];
    for (int i = 0; i < count; i++) {
      partitions[i] = from[i].partition;
    }
    Pool current = pool;
    if (current != null) {
      current.warm(keys, count);
    }
    store.warm(partitions, keys, count);
  }

  /** Applies a policy and returns true, unless it is no newer than the one in force. */
  public boolean apply(Policy next) {
    Dispatch dispatch = new Dispatch();
    synchronized (this) {
      if (!next.version().isAfter(policy.version())) {
        return false;
      }
      store.allocate(next.allocation());
      policy = next;
      unpooledHere.clear();
      publish(backends);
      Map<String, Float> budgets = next.allocation().fetchBudgets();
      backends.forEach(
          (name, each) -> each.fetcher.limit(budgets.getOrDefault(name, 0f), dispatch));
    }
    dispatch.run();
    return true;
  }

  public Policy policy() {
    return policy;
  }

  /** Returns everything counted since the engine started. */
  public Measurements measure() {
    noteFeedAges();
    return recorder.measure(store, scheduler.nanos());
  }

  /** See {@link Recorder#totals}. It is quick enough for the thread that serves pages. */
  public Measurements totals() {
    noteFeedAges();
    return recorder.totals(store, scheduler.nanos());
  }

  private void noteFeedAges() {
    backends.values().forEach(backend -> backend.recorder.feedAge(backend.feedAgeNanos()));
  }

  /** See {@link Recorder#longPagesLessShort}. */
  public long longPagesLessShort(long nanos) {
    return recorder.longPagesLessShort(nanos);
  }

  /**
   * Starts to pool memory with other servers, under a name that is unique in the cell.
   *
   * @param timers keeps this engine's time, and runs tasks wherever it is cheapest to send from
   */
  public synchronized Pool joinCell(String self, PeerNetwork network, Scheduler timers) {
    if (pool != null) {
      throw new IllegalStateException("this server is already in a cell");
    }
    Pool joined = new Pool(self, random.nextLong(), store, disks, timers, network, gate::lateNanos);
    pool = joined;
    sendTimers = timers;
    publish(backends);
    joined.start();
    return joined;
  }

  /** Waits until its peers, if any, have heard its drops: see {@link Pool#awaitDropsPassedOn}. */
  public void passDropsOn() {
    Pool current = pool;
    if (current != null) {
      current.awaitDropsPassedOn(disks.expectsPeers);
    }
  }

  /**
   * Says whether the fleet may have servers that this one has yet to meet. While it may, the disk
   * of a new server confirms no drop until a peer lists that server. The condition must not block.
   */
  public void expectPeersWhile(BooleanSupplier condition) {
    disks.expectsPeers = condition;
  }

  /** Says how many servers the fleet file lists. New servers start a fleet only if half are up. */
  public void expectServers(int count) {
    disks.serversInFile = count;
  }

  /** Says that it will join no cell. What it kept while it had peers is then discarded. */
  public void stayAlone() {
    disks.stayAlone();
  }

  /** Makes every key at home here again. The engine may then join another cell. */
  public void leaveCell() {
    Dispatch.after(this::leaveCell);
  }

  private synchronized void leaveCell(Dispatch dispatch) {
    Pool left = pool;
    if (left != null) {
      pool = null;
      sendTimers = scheduler;
      publish(backends);
      left.close(dispatch);
    }
  }

  /** Returns whether this server keeps stalling, while most of its cell does not. */
  public boolean stallsAlone() {
    Pool current = pool;
    return current != null && current.stallsAlone();
  }

  /** Returns whether entries from the last process are waiting for their feeds to catch up. */
  public boolean isReplaying() {
    return backends.values().stream().anyMatch(each -> each.kept.isReplaying(scheduler.nanos()));
  }

  /** Returns whether such entries may have yet to hear of the drops that were made meanwhile. */
  public boolean mayHaveMissedDrops() {
    Pool current = pool;
    return current != null && current.isStarting() && foundEntries();
  }

  /** Returns whether the last process left entries for any of its backends. */
  public boolean foundEntries() {
    return backends.values().stream().anyMatch(each -> each.kept.wereFound());
  }

  /**
   * Tells {@code done} whether the drops so far would outlive this server. With no disk, a peer
   * must have acknowledged them. With a disk, they must be able to survive a power cut. {@code
   * done} runs inside this call, or on another thread.
   */
  public void confirmDrops(Consumer<Boolean> done) {
    Pool current = pool;
    if (!disks.hasDisk() && current != null) {
      current.confirmDrops(done);
    } else if (!disks.hasDisk()) {
      done.accept(true);
    } else if (current != null) {
      current.afterDropsLeave(() -> confirmer.confirm(done));
    } else {
      confirmer.confirm(done);
    }
  }

  /**
   * Returns the backend of that name. If there is none, it gives up whatever is kept under that
   * name, and runs {@code givenUp} once that would survive a power cut.
   */
  synchronized @Nullable Backend backendOrGiveUp(String name, Runnable givenUp) {
    Backend backend = backends.get(name);
    if (backend == null) {
      disks.giveUpUnopened(name, givenUp);
    }
    return backend;
  }

  private boolean askToKeepDrops(Runnable kept) {
    Pool current = pool;
    return current != null && current.askToKeepDrops(kept);
  }

  /** Returns the state of its disk, if it has one. */
  @SuppressWarnings("exports")
  public Optional<DiskUsage> diskUsage() {
    return disks.usage();
  }

  public Store store() {
    return store;
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** Returns the timers that end overdue lookups. Their tasks must not send, fetch or store. */
  public Scheduler deadlines() {
    return deadlines;
  }

  /** Returns what decides whether there is processor time for another page. */
  public ProcessorGate gate() {
    return gate;
  }

  /** Returns what decides who does the work that no page waits for. */
  @SuppressWarnings("exports") // It is for the server module.
  public Chores chores() {
    return chores;
  }

  /** Returns the timers that run where misses are sent from, and so may wake no other thread. */
  public Scheduler sendTimers() {
    return sendTimers;
  }

  Watch watch() {
    return recorder.watch;
  }

  @Nullable Pool pool() {
    return pool;
  }

  long longestDeadlineNanos() {
    return longestDeadlineNanos;
  }

  private void tick() {
    if (closed) {
      return;
    }
    scheduler.schedule(TICK_NANOS, this::tick);
    recorder.watch.tick(scheduler.nanos());
    backends.values().forEach(Backend::tick);
    Tasks.runLogged(disks::tick);
    remains.forgetWhatIsOver(scheduler.nanos());
    repacker.tick(listed.stream().map(each -> each.packer).toList());
  }

  /** Removes every backend and stops the timers. The store may keep their entries. */
  @Override
  public void close() {
    Dispatch.after(this::close);
  }

  private synchronized void close(Dispatch dispatch) {
    closed = true;
    leaveCell(dispatch);
    backends.values().forEach(Backend::keep);
    backends.keySet().forEach(name -> removeBackend(name, dispatch));
  }
}
