package io.tailblame.internal.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskUsage;
import io.tailblame.disk.Keeper;
import io.tailblame.disk.Shelf;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Scan;
import io.tailblame.internal.store.Store;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one server keeps beyond its process: its {@link Lineage} and, if it has a disk, a {@link
 * DiskShare} for each backend. Any thread may call it. See journal/disk-tier.md.
 */
public final class DiskTier {
  /** The notes that a backend has on disk. */
  static final List<Topic> TOPICS = List.of(Topic.PROOF, Topic.GROUPS, Topic.DROPS);

  /** The shelf of the whole server's notes. No backend has this name. */
  private static final String SERVER = "";

  /** A sync that has taken this long shows that the disk hangs, so no more are started. */
  private static final long HUNG_NANOS = SECONDS.toNanos(2);

  /** Memory is walked at this pace for entries that the disk lacks, with a rest after each walk. */
  private static final int WALK_STEPS_A_TICK = 8;

  private static final int ENTRIES_A_STEP = 64;
  private static final long WALK_REST_NANOS = SECONDS.toNanos(5);

  /** While the budget is short, syncs are spaced this much, or they would leave values nothing. */
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(10);

  public final Lineage lineage;
  final WritePrice price;

  private final Store store;
  private final @Nullable Disk disk;
  private final Scheduler scheduler;
  private final Map<String, DiskShare> shares = new ConcurrentSkipListMap<>();

  private volatile boolean inFleet = true;

  // Guarded by this.
  private List<Runnable> awaitingSync = new ArrayList<>();
  private boolean syncing;
  private long syncBeganNanos;

  // For the thread that ticks.
  private Scan walk = Scan.EMPTY;
  private long nextWalkNanos;

  /** Takes a {@code seed} that differs from one start to the next. */
  public DiskTier(Store store, @Nullable Disk disk, Scheduler scheduler, long seed) {
    this.store = store;
    this.disk = disk;
    this.scheduler = scheduler;
    this.price = new WritePrice(disk == null ? () -> 0 : disk::budgetLeft);
    Shelf own = disk == null ? null : disk.shelf(SERVER, Keeper.OF_READ_VALUES);
    Function<Topic, Note> notes = topic -> own == null ? Note.NONE : new ShelfNote(own, topic);
    this.lineage = new Lineage(store, notes, seed);
    if (!lineage.diskIsInLine()) {
      forEachUnopened((backend, shelf) -> empty(shelf));
    }
    lineage.record();
    sync(() -> {});
  }

  private static void empty(Shelf shelf) {
    shelf.clear();
    TOPICS.forEach(topic -> new ShelfNote(shelf, topic).clear());
  }

  private synchronized void forEachUnopened(BiConsumer<String, Shelf> action) {
    if (disk != null) {
      for (String name : disk.names().stream().sorted().toList()) {
        if (!name.equals(SERVER) && !shares.containsKey(name)) {
          action.accept(name, disk.shelf(name, (key, stamp, sizeBytes, reads) -> 0));
        }
      }
    }
  }

  public boolean hasDisk() {
    return disk != null;
  }

  /**
   * Returns false while a server that has restarted still waits for the peers that it had. They may
   * have gone on without it, and would then not wait for its disk after a power cut.
   */
  public boolean isInFleet() {
    return inFleet;
  }

  public void noteInFleet(boolean inFleet) {
    this.inFleet = inFleet;
  }

  public Optional<DiskUsage> usage() {
    return Optional.ofNullable(disk).map(Disk::usage);
  }

  /** Returns a backend's part of the disk, as the last process left it, or null with no disk. */
  public synchronized @Nullable DiskShare open(String backend, BackendRecorder recorder) {
    if (disk == null) {
      return null;
    }
    DiskShare share = new DiskShare(this, disk, backend, recorder);
    shares.put(backend, share);
    return share;
  }

  void closed(DiskShare share) {
    shares.values().remove(share);
  }

  /** Returns the drops that the last process kept for each backend that has not been opened. */
  public Map<String, ByteBuffer> unopenedDrops() {
    Map<String, ByteBuffer> drops = new TreeMap<>();
    forEachUnopened(
        (backend, shelf) -> drops.put(backend, new ShelfNote(shelf, Topic.DROPS).read()));
    drops.putAll(store.unopenedNotes(Topic.DROPS));
    return drops;
  }

  /**
   * Takes the news that drops may have been lost. It starts a new line, and ends what both tiers
   * hold of the backends that have not been opened.
   */
  public void dropsWereLost() {
    store.clearUnopenedNotes(Topic.PROOF);
    forEachUnopened((backend, shelf) -> new ShelfNote(shelf, Topic.PROOF).clear());
    lineage.renew();
    sync(() -> {});
  }

  /**
   * Runs a task, on any thread, once all that has been done would survive a power cut. It is never
   * run inside this call, and may not be run at all if the disk hangs.
   */
  public synchronized void sync(Runnable task) {
    if (disk == null || hasHungFor(HUNG_NANOS)) {
      return;
    }
    awaitingSync.add(task);
    if (!syncing) {
      syncNext(disk);
    }
  }

  /** Returns whether a sync has been under way for so long. */
  synchronized boolean hasHungFor(long nanos) {
    return syncing && scheduler.nanos() - syncBeganNanos > nanos;
  }

  private synchronized void syncNext(Disk target) {
    syncing = !awaitingSync.isEmpty();
    if (syncing) {
      long nowNanos = scheduler.nanos();
      long dueNanos = target.budgetLeft() < 0.5 ? syncBeganNanos + SPACING_NANOS : nowNanos;
      syncBeganNanos = Math.max(nowNanos, dueNanos);
      scheduler.schedule(syncBeganNanos - nowNanos, () -> syncNow(target));
    }
  }

  private void syncNow(Disk target) {
    List<Runnable> tasks;
    synchronized (this) {
      tasks = awaitingSync;
      awaitingSync = new ArrayList<>();
    }
    long number = lineage.beginSync();
    var unused =
        target
            .sync()
            .thenRun(
                () -> {
                  lineage.endSync(number);
                  syncNext(target);
                  tasks.forEach(Runnable::run);
                });
  }

  /** Call it a few times a second. */
  public void tick() {
    if (disk == null) {
      return;
    }
    DiskUsage usage = disk.usage();
    price.tick((double) usage.heldBytes() / Math.max(1, usage.sizeBytes()));
    shares.values().forEach(DiskShare::tick);
    backUpMemory();
  }

  /**
   * Writes the entries that came while the budget was short, or that the log has since lost. Memory
   * hides their uses from the disk, and they are the first that a reboot would miss.
   */
  private void backUpMemory() {
    long nowNanos = scheduler.nanos();
    if (walk.done() && nowNanos >= nextWalkNanos) {
      walk = store.scan();
    }
    for (int step = 0; step < WALK_STEPS_A_TICK && !walk.done(); step++) {
      nextWalkNanos = nowNanos + WALK_REST_NANOS;
      for (Scan.Entry entry : walk.next(ENTRIES_A_STEP)) {
        DiskShare share = shares.get(entry.backend());
        if (share != null) {
          share.backUp(entry.key(), entry.sizeBytes(), entry.uses());
        }
      }
    }
  }
}
