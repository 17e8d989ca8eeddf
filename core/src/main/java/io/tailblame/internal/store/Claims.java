package io.tailblame.internal.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The segments that the last process's regions held in one {@link Memory}, until they are adopted.
 */
final class Claims {
  private static final int GAP = -1;

  private final Memory memory;
  private final Map<Integer, int[]> byOwner = new HashMap<>();
  private final BitSet waiting = new BitSet();

  /** Makes the memory go on from its table, with the segments before {@code first} left out. */
  Claims(Memory memory, Owners owners, int first) {
    this.memory = memory;
    Map<Integer, Integer> counts = new HashMap<>();
    for (int segment = first; segment < owners.segments(); segment++) {
      long word = owners.get(segment);
      if (word != 0) {
        waiting.set(segment);
        counts.merge(Owners.owner(word), 1, Integer::sum);
      }
    }
    counts.forEach((owner, count) -> byOwner.put(owner, gaps(count)));
    waiting.stream()
        .forEach(
            segment -> {
              long word = owners.get(segment);
              int[] table = byOwner.getOrDefault(Owners.owner(word), gaps(0));
              if (Integer.compareUnsigned(Owners.place(word), table.length) < 0) {
                table[Owners.place(word)] = segment;
              }
            });
    memory.resume(owners, first, waiting);
  }

  private static int[] gaps(int count) {
    int[] table = new int[count];
    Arrays.fill(table, GAP);
    return table;
  }

  /** Hands over a region's segments in order, up to the first that is missing. */
  int[] take(int owner) {
    int[] table = byOwner.remove(owner);
    int[] taken =
        table == null ? new int[0] : Arrays.stream(table).takeWhile(each -> each != GAP).toArray();
    Arrays.stream(taken).forEach(waiting::clear);
    return taken;
  }

  /** Frees the segments that no region has taken. */
  void freeTheRest() {
    int[] rest = waiting.stream().toArray();
    memory.giveBack(rest, 0, rest.length);
  }
}
