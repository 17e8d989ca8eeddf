package io.tailblame.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.internal.store.ArenaPartition.State;
import io.tailblame.policy.Allocation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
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
 */
public final class ArenaStore implements Store {
  /** The smallest capacity. */
  public static final long MIN_CAPACITY_BYTES = 16 << 10;

  /** The largest capacity. */
  public static final long MAX_CAPACITY_BYTES = 4L << 40;

  /** The size of the pieces that {@link #over} takes. */
  public static final int CHUNK_BYTES = 1 << Memory.FIXED_CHUNK_SHIFT;

  private final Memory memory;
  private final Ledger ledger;
  private final Upkeep upkeep;
  private final boolean standIns;

  /**
   * Takes {@code capacityBytes} of direct memory.
   *
   * @throws IllegalStateException if the machine has less, or {@code -XX:MaxDirectMemorySize}
   *     allows less
   */
  public ArenaStore(long capacityBytes) {
    this(capacityBytes, false, Memory.fixed(capacityBytes, segmentShift(capacityBytes)));
  }

  /**
   * Returns a store for simulations. It charges and evicts as a real one does, by {@code
   * Value.sizeBytes()}, but keeps only each key and its stand-in's token, which together must fit
   * in 35 bytes. It takes direct memory as it fills, about 70 bytes an entry.
   */
  public static ArenaStore sizesOnly(long capacityBytes) {
    int segmentShift = Math.min(segmentShift(capacityBytes), 13);
    int chunkShift = clamp(log2(capacityBytes) - 5, 16, 25);
    return new ArenaStore(capacityBytes, true, Memory.growing(chunkShift, segmentShift));
  }

  /**
   * Returns an empty store in memory that the caller has mapped.
   *
   * @param chunks at least {@code capacityBytes} in all, and {@link #CHUNK_BYTES} in each but the
   *     last
   */
  public static ArenaStore over(List<ByteBuffer> chunks, long capacityBytes) {
    return new ArenaStore(capacityBytes, false, Memory.over(chunks, segmentShift(capacityBytes)));
  }

  private ArenaStore(long capacityBytes, boolean standIns, Memory memory) {
    this.standIns = standIns;
    this.ledger = new Ledger(capacityBytes, segmentShift(capacityBytes));
    this.upkeep = new Upkeep(ledger);
    this.memory = memory;
  }

  /** Each slab wastes half a segment, so segments are small: 256 B to 64 KB. */
  private static int segmentShift(long capacityBytes) {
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

  @Override
  public Partition open(String backend) {
    return reopen(backend, note -> false);
  }

  @Override
  public synchronized Partition reopen(String backend, Predicate<byte[]> usable) {
    for (ArenaPartition earlier : partitions()) {
      if (earlier.backend.equals(backend)) {
        if (earlier.state() == State.OPEN) {
          throw new IllegalStateException("backend " + backend + " already has an open partition");
        }
        if (earlier.state() == State.INHERITED && usable.test(earlier.note())) {
          earlier.adopt();
          return earlier;
        }
        earlier.discard();
      }
    }
    return add(backend);
  }

  private ArenaPartition add(String backend) {
    ArenaPartition partition = new ArenaPartition(backend, memory, ledger, upkeep, standIns);
    ledger.open(partition.accounts());
    return partition;
  }

  /**
   * Ends the store, and returns the layout that {@link #restore} needs to find the partitions that
   * were {@linkplain Partition#keep kept}, or null if there is none. Others are discarded. One with
   * no entry still has its note.
   */
  public synchronized byte @Nullable [] save() {
    partitions().stream()
        .filter(each -> each.state() != State.KEPT)
        .forEach(ArenaPartition::discard);
    if (partitions().isEmpty()) {
      return null;
    }
    Layout tables = new Layout();
    for (ArenaPartition kept : partitions()) {
      tables.putBytes(kept.backend.getBytes(UTF_8));
      kept.save(tables);
    }
    // The checksum comes after the readers have been turned away, since they count their uses.
    Layout out = new Layout();
    out.putLong(capacityBytes());
    memory.save(out);
    out.putBytes(tables.written());
    return out.written();
  }

  /**
   * Returns a store in this one's memory, with the partitions of a saved layout waiting to be
   * {@linkplain #reopen reopened}. This store must not be used again, unless that fails.
   *
   * @throws IllegalArgumentException if the layout is not that of the memory as it now is
   */
  public ArenaStore restore(byte[] layout) {
    Layout in = new Layout(layout);
    if (in.getLong() != capacityBytes()) {
      throw new IllegalArgumentException("it has another capacity");
    }
    ArenaStore restored = new ArenaStore(capacityBytes(), standIns, memory.again());
    BitSet unclaimed = restored.memory.load(in);
    Layout tables = new Layout(in.getBytes());
    Set<String> backends = new HashSet<>();
    while (!tables.atEnd()) {
      String backend = new String(tables.getBytes(), UTF_8);
      Layout.require(backends.add(backend));
      restored.add(backend).load(tables, unclaimed);
    }
    Layout.require(in.atEnd() && unclaimed.isEmpty());
    return restored;
  }

  @Override
  public void allocate(Allocation allocation) {
    ledger.allocate(allocation);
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
