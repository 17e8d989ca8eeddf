package io.tailblame.lab.micro;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.lab.baseline.Tokens;
import io.tailblame.lab.traffic.Keyspace;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** A way of choosing what to keep, played over one run of {@link Requests}. For one thread. */
@FunctionalInterface
interface Rule {
  /** Looks a key up, offers it to the cache on a miss, and returns whether it was a hit. */
  boolean hits(int key);

  static Rule of(Store store, Requests requests) {
    Partition[] partitions = new Partition[requests.backends()];
    Arrays.setAll(partitions, backend -> store.open(Integer.toString(backend)));
    HeapSink sink = new HeapSink();
    return number -> {
      Partition partition = partitions[requests.backend(number)];
      Key key = Keyspace.key(requests.id(number));
      boolean hit = partition.read(key, sink) != Partition.ABSENT;
      if (!hit) {
        partition.write(key, Tokens.value(number, requests.sizesBytes[number]), 0, Tier.HOME);
      } else if (Tokens.of(sink.value()) != number) {
        throw new IllegalStateException("key " + key + " got another key's value");
      }
      return hit;
    };
  }

  /** The best fixed set of keys, chosen with the future known. A key's first use still misses. */
  static Rule hindsight(long capacityBytes, Requests requests) {
    int[] sizesBytes = requests.sizesBytes;
    int[] hits = new int[sizesBytes.length];
    boolean[] seen = new boolean[sizesBytes.length];
    for (int i = 0; i < requests.keys.length; i++) {
      int key = requests.keys[i];
      hits[key] += seen[key] && i >= requests.firstScored ? 1 : 0;
      seen[key] = true;
    }
    boolean[] chosen = new boolean[sizesBytes.length];
    long freeBytes = capacityBytes;
    for (int key :
        IntStream.range(0, hits.length)
            .filter(key -> hits[key] > 0)
            .boxed()
            .sorted(Comparator.comparingDouble(key -> (double) sizesBytes[key] / hits[key]))
            .toList()) {
      chosen[key] = sizesBytes[key] <= freeBytes;
      freeBytes -= chosen[key] ? sizesBytes[key] : 0;
    }
    boolean[] held = new boolean[sizesBytes.length];
    return key -> {
      boolean hit = held[key];
      held[key] = chosen[key];
      return hit;
    };
  }
}
