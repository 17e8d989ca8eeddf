package io.tailblame.internal.store;

import io.tailblame.data.Key;
import io.tailblame.policy.Allocation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
    this(capacityBytes, false);
  }

  /**
   * Returns a store for simulations. It charges and evicts as a real one does, by {@code
   * Value.sizeBytes()}, but keeps only each key and its stand-in's token, which together must fit
   * in 35 bytes. It takes direct memory as it fills, about 70 bytes an entry.
   */
  public static ArenaStore sizesOnly(long capacityBytes) {
    return new ArenaStore(capacityBytes, true);
  }

  private ArenaStore(long capacityBytes, boolean standIns) {
    if (capacityBytes < MIN_CAPACITY_BYTES || capacityBytes > MAX_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "a cache's capacity must be from 16 KB to 4 TB, not " + capacityBytes + " bytes");
    }
    // Each slab wastes half a segment, so segments are small: 256 B to 64 KB.
    int capacityShift = 63 - Long.numberOfLeadingZeros(capacityBytes);
    int segmentShift = clamp(capacityShift - 16, 8, 16);
    this.standIns = standIns;
    this.ledger = new Ledger(capacityBytes, segmentShift);
    this.upkeep = new Upkeep(ledger);
    this.memory =
        standIns
            ? Memory.growing(clamp(capacityShift - 5, 16, 25), Math.min(segmentShift, 13))
            : Memory.fixed(capacityBytes >>> segmentShift << segmentShift, segmentShift);
  }

  private static int clamp(int value, int least, int most) {
    return Math.max(least, Math.min(most, value));
  }

  @Override
  public long capacityBytes() {
    return ledger.capacityBytes();
  }

  @Override
  public synchronized Partition open(String backend) {
    if (partitions().stream().anyMatch(open -> open.backend.equals(backend))) {
      throw new IllegalStateException("backend " + backend + " already has an open partition");
    }
    ArenaPartition partition = new ArenaPartition(backend, memory, ledger, upkeep, standIns);
    ledger.open(partition.accounts());
    return partition;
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
  public Scan scan(Tier tier) {
    return new ArenaScan(partitions(), ArenaPartition.number(tier));
  }

  @Override
  public Map<String, Usage> usage() {
    Map<String, Usage> usage = new TreeMap<>();
    // This stops segments changing hands. The counts of entries may be one write behind.
    synchronized (ledger) {
      partitions().forEach(partition -> usage.put(partition.backend, partition.usage()));
    }
    return usage;
  }

  private List<ArenaPartition> partitions() {
    return Arrays.stream(ledger.accounts()).map(account -> account.partition).distinct().toList();
  }
}
