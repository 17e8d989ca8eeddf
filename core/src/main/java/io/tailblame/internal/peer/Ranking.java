package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ranks servers for each key, by rendezvous hashing weighted by capacity. Every server ranks alike,
 * and one that comes or goes does not change the order of the rest. So a cell's ranking is the
 * fleet's with the other cells left out, and the fleet's first server is also the first of its own
 * cell.
 *
 * <p>Keys fall into slots. A slot's best servers are worked out when it is first used and packed
 * into one word, so a lookup is one array read. Any thread may call it.
 */
final class Ranking {
  private static final int SLOT_BITS = 14;
  private static final int MOST_RANKS = 8;
  private static final long GOLDEN = 0x9e3779b97f4a7c15L;
  private static final double ROUNDING = 1 + 1e-9;
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  final List<Peer> servers;

  /** How many servers a word ranks. */
  final int depth;

  private final int numberBits;
  private final Map<Peer, Long> capacities = new HashMap<>();
  private final long[] seeds;
  private final long[] weights;
  private final long[] words = new long[1 << SLOT_BITS];

  Ranking(List<Peer> servers) {
    this.servers = servers;
    this.numberBits = Integer.SIZE - Integer.numberOfLeadingZeros(servers.size());
    this.depth = Math.min(Math.min(MOST_RANKS, Long.SIZE / numberBits), servers.size());
    servers.forEach(server -> capacities.put(server, server.capacityBytes));
    this.seeds = servers.stream().mapToLong(server -> Key.of(server.name).hash()).toArray();
    this.weights = servers.stream().mapToLong(server -> server.capacityBytes).toArray();
  }

  /** Returns whether it ranks just these servers, at their present capacities. */
  boolean isOf(List<Peer> others) {
    return others.size() == servers.size()
        && others.stream().allMatch(it -> capacities.getOrDefault(it, -1L) == it.capacityBytes);
  }

  boolean has(Peer server) {
    return capacities.containsKey(server);
  }

  /** Returns the numbers of the key's best servers, for {@link #numberAt}. */
  long of(Key key) {
    int slot = slotOf(key);
    long word = (long) WORDS.getOpaque(words, slot);
    return word != 0 || depth < 2 ? word : rank(slot);
  }

  int numberAt(int rank, long word) {
    return (int) (word >>> (rank * numberBits)) & ((1 << numberBits) - 1);
  }

  /** Returns a server's standing for a key, which is slow. The highest is the best. */
  double score(int server, Key key) {
    return score(server, slotOf(key));
  }

  private double score(int server, int slot) {
    return weights[server] / -Math.log(uniform(server, slot));
  }

  private double uniform(int server, int slot) {
    return ((mix(seeds[server] + slot * GOLDEN) >>> 12) + 0.5) * 0x1p-52;
  }

  private static int slotOf(Key key) {
    // Mixed again, so that a server's keys are spread over the whole of its store's index.
    return (int) (mix(key.hash()) >>> (Long.SIZE - SLOT_BITS));
  }

  /**
   * A score is at most weight / (1 - uniform). That rules out nearly all of a large fleet without
   * taking a logarithm, which would be most of the work.
   */
  private long rank(int slot) {
    int[] best = new int[depth];
    double[] scores = new double[depth];
    Arrays.fill(scores, -1);
    for (int server = 0; server < seeds.length; server++) {
      if (weights[server] * ROUNDING < scores[depth - 1] * (1 - uniform(server, slot))) {
        continue;
      }
      double score = score(server, slot);
      for (int rank = depth - 1; rank >= 0 && score > scores[rank]; rank--) {
        if (rank + 1 < depth) {
          scores[rank + 1] = scores[rank];
          best[rank + 1] = best[rank];
        }
        scores[rank] = score;
        best[rank] = server;
      }
    }
    long word = 0;
    for (int rank = 0; rank < depth; rank++) {
      word |= (long) best[rank] << (rank * numberBits);
    }
    WORDS.setOpaque(words, slot, word);
    return word;
  }

  /** The output function of SplitMix64. */
  private static long mix(long bits) {
    long mixed = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
