package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaPartition.State;
import io.tailblame.policy.Allocation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store in one fixed arena outside the heap, which holds the entries and their index alike.
 *
 * <p>The arena is cut into segments, and each belongs to one backend and tier. When space runs out
 * it keeps the entries with the highest expected rate of use per byte, and may decline a new one.
 * It has no thread, clock or unseeded randomness: the same calls in the same order give the same
 * results. Any thread may call any method. The memory is freed when the store is collected.
 *
 * <p>A store with an {@link Annex} is <em>recoverable</em>: whenever its process ends, the next can
 * take up its entries and notes.
 */
public final class ArenaStore implements Store {
  /** The smallest capacity. */
  public static final long MIN_CAPACITY_BYTES = 16 << 10;

  /** The largest capacity. */
  public static final long MAX_CAPACITY_BYTES = 4L << 40;

  /** The size of the pieces that {@link #over} takes. */
  public static final int CHUNK_BYTES = 1 << Memory.FIXED_CHUNK_SHIFT;

  /** A kill leaves an entry half written for each thread at most. More than this is damage. */
  private static final int MOST_HALF_WRITTEN = 256;

  /** The annex of a store of stand-ins has owners for this many segments, which is 8 GB. */
  private static final int MOST_STAND_IN_SEGMENTS = 1 << 20;

  /** Leaves room for the notes of about twenty backends, samples and all. */
  private static final int LEAST_ANNEX_BYTES = 27 << 17;

  /** The length of the note that {@link #noteLastRanWithoutDisk} leaves. */
  private static final int WITHOUT_DISK_BYTES = 1;

  private static final List<Note.Topic> WORTH_KEEPING =
      List.of(Note.Topic.PROOF, Note.Topic.DROPS, Note.Topic.FETCHES);

  private final Memory memory;
  private final @Nullable Annex annex;
  private final Ledger ledger;
  private final Upkeep upkeep;
  private final boolean standIns;
  private Inheritance inheritance = Inheritance.NOTHING;
  private Allocation allocation = Allocation.SHARED;

  /**
   * Takes {@code capacityBytes} of direct memory.
   *
   * @throws IllegalStateException if the machine has less, or {@code -XX:MaxDirectMemorySize}
   *     allows less
   */
  public ArenaStore(long capacityBytes) {
    this(capacityBytes, false, Memory.fixed(capacityBytes, segmentShift(capacityBytes)), null);
  }

  /**
   * Returns a store for simulations. It charges and evicts as a real one does, by {@code
   * Value.sizeBytes()}, but keeps only each key and its stand-in's token, which together must fit
   * in 39 bytes. It takes direct memory as it fills, about 80 bytes an entry.
   */
  public static ArenaStore sizesOnly(long capacityBytes) {
    int segmentShift = Math.min(segmentShift(capacityBytes), 13);
    int chunkShift = clamp(log2(capacityBytes) - 5, 16, 25);
    return new ArenaStore(capacityBytes, true, Memory.growing(chunkShift, segmentShift), null);
  }

  /** Returns the size of the annex that a recoverable store of this capacity should have. */
  public static long annexBytes(long capacityBytes) {
    return LEAST_ANNEX_BYTES + capacityBytes / 1024;
  }

  /**
   * Returns a recoverable store in memory that the caller has mapped. Each list has {@link
   * #CHUNK_BYTES} in every buffer but the last.
   *
   * @param arena at least {@code capacityBytes} in all
   * @param inherits whether to take up what the memory holds, and not start empty
   */
  public static ArenaStore over(
      List<ByteBuffer> arena, List<ByteBuffer> annex, long capacityBytes, boolean inherits) {
    return over(
        capacityBytes,
        false,
        Memory.over(arena, segmentShift(capacityBytes)),
        Memory.over(annex, Annex.SEGMENT_SHIFT),
        annex.stream().mapToLong(ByteBuffer::limit).sum(),
        inherits);
  }

  static ArenaStore over(
      long capacityBytes,
      boolean standIns,
      Memory arena,
      Memory beside,
      long annexBytes,
      boolean inherits) {
    long segments = capacityBytes >>> arena.segmentShift;
    int owned = (int) (standIns ? Math.min(segments, MOST_STAND_IN_SEGMENTS) : segments);
    Annex annex = new Annex(beside, annexBytes, arena, owned);
    ArenaStore store = new ArenaStore(capacityBytes, standIns, arena, annex);
    store.start(annex, inherits);
    return store;
  }

  /**
   * Returns a recoverable store in this one's memory, for a test or a simulation. This one must not
   * be used again. If it was recoverable, the result is what the next process would find if this
   * one ended now. Otherwise the result is empty.
   */
  public ArenaStore successor() {
    // A large store of stand-ins takes little memory, and has few segments to list.
    long bytes = annexBytes(Math.min(capacityBytes(), standIns ? 16L << 30 : Long.MAX_VALUE));
    Memory beside = annex == null ? Memory.fixed(bytes, Annex.SEGMENT_SHIFT) : annex.memory.again();
    return over(capacityBytes(), standIns, memory.again(), beside, bytes, annex != null);
  }

  ArenaStore(long capacityBytes, boolean standIns, Memory memory, @Nullable Annex annex) {
    this.annex = annex;
    this.standIns = standIns;
    this.ledger = new Ledger(capacityBytes, segmentShift(capacityBytes));
    this.upkeep = new Upkeep(ledger);
    this.memory = memory;
  }

  /** Each slab wastes half a segment, so segments are small: 256 B to 64 KB. */
  static int segmentShift(long capacityBytes) {
    if (capacityBytes < MIN_CAPACITY_BYTES || capacityBytes > MAX_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "a cache's capacity must be from 16 KB to 4 TB, not " + capacityBytes + " bytes");
    }
    return clamp(log2(capacityBytes) - 16, 8, 16);
  }

  private static int log2(long value) {
    return 63 - Long.numberOfLeadingZeros(value);
  }

  private static int clamp(int value, int least, int most) {
    return Math.max(least, Math.min(most, value));
  }

  @Override
  public long capacityBytes() {
    return ledger.capacityBytes();
  }

  /**
   * Says that this server's last process had no disk, which may then have missed drops. It leaves a
   * note that names no line of processes.
   */
  public void noteLastRanWithoutDisk() {
    boolean unused = note(Note.Topic.DROPS).replace(ByteBuffer.allocate(WITHOUT_DISK_BYTES));
  }

  /** Returns what it found in its memory. */
  public Inheritance inheritance() {
    return inheritance;
  }

  private void start(Annex own, boolean inherits) {
    List<String> losses = new ArrayList<>();
    String doubt = inherits ? own.doubt(capacityBytes()) : null;
    if (doubt != null) {
      losses.add("the whole cache, since " + doubt);
    }
    if (!inherits || doubt != null) {
      own.format(capacityBytes());
    }
    boolean crashed = own.isRunning();
    boolean harmful = own.trials() >= Annex.MOST_TRIALS;
    if (harmful) {
      losses.add("every entry, since the last two processes that had them soon crashed");
    }
    List<Head> heads = own.listedHeads();
    own.setTrials(heads.isEmpty() ? 0 : own.trials() + 1);
    own.setRunning(true);
    Claims inArena = own.claimsInArena();
    Claims inAnnex = own.ownClaims();
    boolean damaged = !own.storeHead.recover(inArena, inAnnex);
    if (damaged) {
      losses.add("every entry, since the store's own notes are damaged");
    }
    for (Head head : heads) {
      if (!inherit(head, inArena, inAnnex, harmful || damaged, crashed ? MOST_HALF_WRITTEN : 0)) {
        losses.add("a backend's entries, since they are damaged");
      }
    }
    if (harmful || damaged) {
      own.storeHead.clearAllBut(Set.of());
      own.setTrials(0);
    }
    inArena.freeTheRest();
    inAnnex.freeTheRest();
    long entries = partitions().stream().mapToLong(each -> each.slabs.entries()).sum();
    inheritance = new Inheritance(crashed, entries, List.copyOf(losses));
  }

  /** Returns false if it is damaged. Drops are kept if they can be, since they may be untold. */
  private boolean inherit(
      Head head, Claims inArena, Claims inAnnex, boolean onlyDrops, int mostUnsound) {
    if (!head.recover(inArena, inAnnex)) {
      head.discardNotes();
      head.release();
      note(Note.Topic.DROPS).clear(); // That names a line of processes that has lost no drop.
      return false;
    }
    if (onlyDrops) {
      head.setBuckets(0);
      head.clearAllBut(Set.of(Note.Topic.NAME, Note.Topic.DROPS));
    }
    ArenaPartition partition = add(head.backend(), head);
    boolean sound = partition.inherit(inArena, mostUnsound);
    if (!sound) {
      partition.clear();
    }
    return sound;
  }

  @Override
  public Partition open(String backend) {
    return open(backend, /* inherits= */ false);
  }

  @Override
  public Partition reopen(String backend) {
    return open(backend, /* inherits= */ true);
  }

  private synchronized Partition open(String backend, boolean inherits) {
    for (ArenaPartition earlier : partitions()) {
      if (earlier.backend.equals(backend)) {
        if (earlier.state() == State.OPEN) {
          throw new IllegalStateException("backend " + backend + " already has an open partition");
        }
        if (earlier.state() == State.INHERITED && inherits) {
          earlier.adopt();
          allocate(allocation);
          return earlier;
        }
        earlier.discard();
      }
    }
    Partition added = add(backend, annex == null ? Head.NONE : annex.newHead(backend));
    allocate(allocation);
    return added;
  }

  private ArenaPartition add(String backend, Head head) {
    ArenaPartition partition = new ArenaPartition(backend, memory, head, ledger, upkeep, standIns);
    ledger.open(partition.accounts());
    return partition;
  }

  @Override
  public Note note(Note.Topic topic) {
    return annex == null ? Note.NONE : annex.storeHead.get(topic);
  }

  @Override
  public Map<String, ByteBuffer> unopenedNotes(Note.Topic topic) {
    Map<String, ByteBuffer> notes = new TreeMap<>();
    partitions().stream()
        .filter(each -> each.state() == State.INHERITED)
        .forEach(each -> notes.put(each.backend, each.note(topic).read()));
    return notes;
  }

  @Override
  public void clearUnopenedNotes(Note.Topic topic, Predicate<String> backends) {
    partitions().stream()
        .filter(each -> each.state() == State.INHERITED && backends.test(each.backend))
        .forEach(each -> each.note(topic).clear());
  }

  @Override
  public void passTrial() {
    if (annex != null) {
      partitions().forEach(ArenaPartition::unlistIfUnopened);
      annex.setTrials(0);
    }
  }

  /**
   * Ends the store cleanly, and discards the partitions that were not {@linkplain Partition#keep
   * kept}. Returns whether the next process could use any of the others: they have a proof, drops
   * or outstanding fetches. The same goes if a start has failed before it could empty a disk that
   * was left out.
   */
  public synchronized boolean close() {
    partitions().stream()
        .filter(each -> each.state() != State.KEPT)
        .forEach(ArenaPartition::discard);
    if (annex != null) {
      annex.storeHead.freezeNotes();
      annex.setTrials(0);
      annex.setRunning(false);
    }
    return note(Note.Topic.DROPS).length() == WITHOUT_DISK_BYTES
        || partitions().stream()
            .anyMatch(it -> WORTH_KEEPING.stream().anyMatch(topic -> it.note(topic).length() > 0));
  }

  @Override
  public synchronized void allocate(Allocation next) {
    allocation = next;
    // Hard limits would leave nothing for a backend that is newer than they are.
    boolean isOutdated =
        next.mode() == Allocation.Mode.HARD
            && !openPartitions().stream().allMatch(each -> next.shares().containsKey(each.backend));
    ledger.allocate(isOutdated ? new Allocation(Allocation.Mode.LENDING, next.shares()) : next);
    partitions().forEach(ArenaPartition::cutToLimit);
  }

  @Override
  public void warm(Partition[] partitions, Key[] keys, int count) {
    if (count > 1) {
      Warmer.warm(memory, partitions, keys, count);
    }
  }

  @Override
  public Scan scan(Predicate<String> backends) {
    return new ArenaScan(
        openPartitions().stream().filter(each -> backends.test(each.backend)).toList());
  }

  @Override
  public Map<String, Usage> usage() {
    Map<String, Usage> usage = new TreeMap<>();
    // This stops segments changing hands. The counts of entries may be one write behind.
    synchronized (ledger) {
      openPartitions().forEach(partition -> usage.put(partition.backend, partition.usage()));
    }
    return usage;
  }

  private List<ArenaPartition> openPartitions() {
    return partitions().stream().filter(partition -> partition.state() == State.OPEN).toList();
  }

  private List<ArenaPartition> partitions() {
    return Arrays.stream(ledger.accounts()).map(account -> account.partition).distinct().toList();
  }
}
