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
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one server keeps beyond its process: its {@link Lineage}, its {@link Quarantine} and, if it
 * has a disk, a {@link DiskShare} for each backend. Any thread may call it. See
 * journal/disk-tier.md.
 */
public final class DiskTier {
  /** The notes that a backend has on disk. */
  static final List<Topic> TOPICS = List.of(Topic.PROOF, Topic.GROUPS, Topic.DROPS);

  /** The shelf of the whole server's notes. No backend has this name. */
  private static final String SERVER = "";

  // The whole server has no other use for these topics.
  private static final Topic STRAY_DROPS = Topic.GROUPS;
  private static final Topic VERDICTS = Topic.NAME;
  private static final Topic RECEIPTS = Topic.SAMPLES;

  /** A sync that has taken this long shows that the disk hangs, so no more are started. */
  private static final long HUNG_NANOS = SECONDS.toNanos(2);

  /** Memory is walked at this pace for entries that the disk lacks, with a rest after each walk. */
  private static final int WALK_STEPS_A_TICK = 8;

  private static final int ENTRIES_A_STEP = 64;
  private static final long WALK_REST_NANOS = SECONDS.toNanos(5);

  /** While the budget is short, syncs are spaced this much, or they would leave values nothing. */
  private static final long SPACING_NANOS = MILLISECONDS.toNanos(10);

  /** An app that has joined no pool this long after its start is taken to have none. */
  private static final long JOINS_WITHIN_NANOS = SECONDS.toNanos(600);

  public final Lineage lineage;
  public final Quarantine quarantine;

  /** The place for the drops of the backends that are not open here. */
  public final Note strayDrops;

  /** The place for the verdicts on all feeds. */
  public final Note verdicts;

  /** The place that says which of an operator's drops a server with no peers has heard. */
  public final Note receipts;

  /** Tells whether the fleet may have servers that this one has yet to meet. */
  public volatile BooleanSupplier expectsPeers = () -> false;

  /** How many servers the fleet file gives the addresses of. */
  public volatile int serversInFile;

  final WritePrice price;

  private final Store store;
  private final @Nullable Disk disk;
  private final Scheduler scheduler;
  private final Map<String, DiskShare> shares = new ConcurrentSkipListMap<>();

  private volatile BooleanSupplier inFleet;
  private volatile long aloneAfterNanos;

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
    Function<Topic, Note> notes = topic -> disk == null ? Note.NONE : serverNote(disk, topic);
    this.lineage = new Lineage(store, notes, seed);
    this.strayDrops = MirroredNote.of(store.note(STRAY_DROPS), notes.apply(STRAY_DROPS));
    this.verdicts = MirroredNote.of(store.note(VERDICTS), notes.apply(VERDICTS));
    Note receiptsOnDisk = notes.apply(RECEIPTS);
    this.receipts = MirroredNote.of(store.note(RECEIPTS), receiptsOnDisk);
    if (!lineage.diskIsInLine()) {
      receiptsOnDisk.clear();
      forEachUnopened((backend, shelf) -> empty(shelf));
    }
    lineage.begin();
    this.quarantine = new Quarantine(lineage.roll().hasRemaining(), this::discardUnopened);
    this.inFleet = () -> !quarantine.isClosed();
    this.aloneAfterNanos = scheduler.nanos() + JOINS_WITHIN_NANOS;
    sync(() -> {});
  }

  static Note serverNote(Disk disk, Topic topic) {
    return new ShelfNote(disk.shelf(SERVER, Keeper.OF_READ_VALUES), topic);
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
   * Returns whether the fleet would wait for this disk after a power cut. Only then may the disk
   * count toward a drop.
   */
  public boolean isInFleet() {
    return inFleet.getAsBoolean();
  }

  /** Is for the pool, which takes charge of the quarantine by calling it. */
  public void noteInFleet(BooleanSupplier inFleet) {
    this.aloneAfterNanos = Long.MAX_VALUE;
    this.inFleet = inFleet;
  }

  /** Says that this process joins no pool, and so will never hear what its peers have dropped. */
  public void stayAlone() {
    quarantine.giveUp();
    boolean unused = lineage.replaceRoll(ByteBuffer.allocate(0));
    noteInFleet(() -> true);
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

  /** Gives each tier's note of the drops of each backend that has not been opened. */
  public void readUnopenedDrops(BiConsumer<String, ByteBuffer> reader) {
    forEachUnopened(
        (backend, shelf) -> reader.accept(backend, new ShelfNote(shelf, Topic.DROPS).read()));
    store.unopenedNotes(Topic.DROPS).forEach(reader);
  }

  /**
   * Frees the room that such notes take on disk, once the {@link #strayDrops} have their drops. A
   * note stays while there are values that it speaks for.
   *
   * @param copied tells whether a note's drops are among those
   */
  public void freeUnopenedDrops(Predicate<Note> copied) {
    forEachUnopened(
        (backend, shelf) -> {
          Note drops = new ShelfNote(shelf, Topic.DROPS);
          if (shelf.bytes() == 0 && copied.test(drops)) {
            drops.clear();
          }
        });
  }

  /** Starts a new line too, since the drops that could not be heard may be lost. */
  private void discardUnopened() {
    endProofsOfUnopened(backend -> true);
    lineage.renew();
    sync(() -> {});
  }

  /** Gives up the entries kept for a backend that is not open, and runs a task once that lasts. */
  public void giveUpUnopened(String backend, Runnable done) {
    endProofsOfUnopened(backend::equals);
    if (disk == null) {
      done.run();
    } else {
      sync(done);
    }
  }

  private void endProofsOfUnopened(Predicate<String> backends) {
    store.clearUnopenedNotes(Topic.PROOF, backends);
    forEachUnopened(
        (backend, shelf) -> {
          if (backends.test(backend)) {
            new ShelfNote(shelf, Topic.PROOF).clear();
          }
        });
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
    if (scheduler.nanos() > aloneAfterNanos) {
      stayAlone();
    }
    if (disk == null) {
      return;
    }
    if (lineage.needsSync()) {
      sync(() -> {});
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
