package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.RecentValues;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Carried values in a few arrays, as logs keep them. In a storm of writes the collector would
 * otherwise copy five objects for each value, over and over. Immutable.
 */
public final class PackedValues extends AbstractList<CarriedValue>
    implements RecentValues.SharedList {
  /** Fewer values take less room as they are. */
  private static final int LEAST_TO_PACK = 4;

  private static final int HEADER_BYTES = Short.BYTES + Long.BYTES;
  private static final int RUN_OVERHEAD_BYTES = 160;

  /** Each value as its key's length, its version, its key and its bytes. */
  private static final class PackedRun {
    final int[] keyHashes;

    /** Has one more, for the end of the last value. */
    final int[] starts;

    final byte[] packed;
    final AtomicBoolean charged = new AtomicBoolean();

    PackedRun(List<CarriedValue> values) {
      keyHashes = new int[values.size()];
      starts = new int[values.size() + 1];
      packed =
          new byte
              [Math.toIntExact(
                  values.stream()
                      .mapToLong(
                          each -> HEADER_BYTES + each.key().length() + each.value().bytes().length)
                      .sum())];
      ByteBuffer out = ByteBuffer.wrap(packed);
      int index = 0;
      for (CarriedValue each : values) {
        Key key = each.key();
        out.putShort((short) key.length()).putLong(each.value().version());
        out.put(key.array(), key.offset(), key.length()).put(each.value().bytes());
        keyHashes[index] = key.hashCode();
        starts[++index] = out.position();
      }
    }

    CarriedValue get(int index) {
      ByteBuffer in = ByteBuffer.wrap(packed, starts[index], starts[index + 1] - starts[index]);
      byte[] key = new byte[in.getShort()];
      long version = in.getLong();
      byte[] bytes = new byte[in.remaining() - key.length];
      in.get(key).get(bytes);
      return new CarriedValue(Key.wrap(key), Value.wrap(bytes).withVersion(version));
    }
  }

  private final List<PackedRun> runs;
  private final int size;

  private PackedValues(List<PackedRun> runs) {
    this.runs = runs;
    size = runs.stream().mapToInt(run -> run.keyHashes.length).sum();
  }

  /** Returns the same values, packed if they are many. */
  public static List<CarriedValue> pack(List<CarriedValue> values) {
    return join(List.of(values));
  }

  /** Joins lists, and copies none that is already packed. */
  public static List<CarriedValue> join(List<List<CarriedValue>> parts) {
    if (parts.isEmpty()) {
      return List.of();
    }
    if (parts.stream().allMatch(part -> part.size() < LEAST_TO_PACK)
        || parts.stream().anyMatch(PackedValues::hasStandIn)) {
      return parts.stream().flatMap(List::stream).toList();
    }
    List<PackedRun> runs = new ArrayList<>();
    for (List<CarriedValue> part : parts) {
      if (part instanceof PackedValues packed) {
        runs.addAll(packed.runs);
      } else if (!part.isEmpty()) {
        runs.add(new PackedRun(part));
      }
    }
    return new PackedValues(runs);
  }

  private static boolean hasStandIn(List<CarriedValue> values) {
    return !(values instanceof PackedValues)
        && values.stream()
            .anyMatch(each -> each.value().sizeBytes() != each.value().bytes().length);
  }

  /** Returns every value whose key has one of these hash codes, and unpacks no other. */
  public static List<CarriedValue> select(List<CarriedValue> values, List<Integer> keyHashes) {
    Set<Integer> wanted = new HashSet<>(keyHashes);
    if (!(values instanceof PackedValues packed)) {
      return values.stream().filter(each -> wanted.contains(each.key().hashCode())).toList();
    }
    // Few are wanted, and a bit says no far sooner than the set does.
    int mask = (Integer.highestOneBit(wanted.size() | 1) << 6) - 1;
    BitSet maybe = new BitSet(mask + 1);
    keyHashes.forEach(hash -> maybe.set(hash & mask));
    List<CarriedValue> selected = new ArrayList<>();
    for (PackedRun run : packed.runs) {
      for (int index = 0; index < run.keyHashes.length; index++) {
        if (maybe.get(run.keyHashes[index] & mask) && wanted.contains(run.keyHashes[index])) {
          selected.add(run.get(index));
        }
      }
    }
    return selected;
  }

  @Override
  public long charge() {
    long bytes = 0;
    for (PackedRun run : runs) {
      bytes +=
          RUN_OVERHEAD_BYTES
              + (run.charged.getAndSet(true)
                  ? 0
                  : run.packed.length + 2L * Integer.BYTES * run.starts.length);
    }
    return bytes;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public CarriedValue get(int index) {
    int rest = Objects.checkIndex(index, size);
    int run = 0;
    while (rest >= runs.get(run).keyHashes.length) {
      rest -= runs.get(run++).keyHashes.length;
    }
    return runs.get(run).get(rest);
  }
}
