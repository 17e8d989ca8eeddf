package io.tailblame.lab.baseline;

import static io.tailblame.lab.baseline.LruNodes.NONE;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Exact LRU, for one thread of a simulation: keys are {@link Keyspace} ids and values are {@link
 * Tokens}. It is an ideal rival, since an entry costs only its value's size, with nothing for its
 * key, the index or fragmentation.
 *
 * <p>Each tier of each partition has its own list in every mode. Entries carry the time of their
 * last use, so one shared LRU is just a matter of evicting from the list whose end is oldest.
 */
public final class LruStore implements Store {
  private static final Share NOTHING = new Share(0, 0, false);

  private final long capacityBytes;
  private final LruNodes nodes = new LruNodes();
  private final Tokens tokens = new Tokens();
  private final Map<String, LruPartition> partitions = new TreeMap<>();
  private LruList[] lists = {};
  private Allocation allocation = Allocation.SHARED;
  private long heldBytes;
  private long copyBytes;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the loads that it sums.
  private long touched;

  public LruStore(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  @Override
  public long capacityBytes() {
    return capacityBytes;
  }

  @Override
  public Partition open(String backend) {
    LruPartition partition = new LruPartition(backend);
    partitions.put(backend, partition);
    allocate(allocation);
    return partition;
  }

  @Override
  public void allocate(Allocation next) {
    allocation = next;
    lists =
        partitions.values().stream()
            .flatMap(partition -> Stream.of(partition.homes, partition.copies))
            .toArray(LruList[]::new);
    partitions.forEach(
        (backend, partition) -> {
          boolean shared = next.mode() == Allocation.Mode.SHARED;
          Share share = shared ? NOTHING : next.shares().getOrDefault(backend, NOTHING);
          partition.copies.targetBytes = Share.bytes(share.copyMillionths(), capacityBytes);
          partition.homes.targetBytes =
              Share.bytes(share.millionths(), capacityBytes) - partition.copies.targetBytes;
        });
    for (LruList list : lists) {
      makeRoom(list);
    }
  }

  @Override
  public void warm(Partition[] from, Key[] keys, int count) {
    for (int i = 0; i < count; i++) {
      touched += ((LruPartition) from[i]).index.touch(Keyspace.parse(keys[i]));
    }
    for (int i = 0; i < count; i++) {
      touched += ((LruPartition) from[i]).index.find(Keyspace.parse(keys[i]));
    }
  }

  @Override
  public Map<String, Usage> usage() {
    Map<String, Usage> usage = new TreeMap<>();
    partitions.forEach((backend, partition) -> usage.put(backend, partition.usage()));
    return usage;
  }

  private void makeRoom(LruList grown) {
    if (allocation.mode() == Allocation.Mode.HARD) {
      while (grown.heldBytes > grown.targetBytes) {
        evictFrom(grown);
      }
    } else {
      while (heldBytes > capacityBytes) {
        evictFrom(allocation.mode() == Allocation.Mode.SHARED ? oldest() : furthestOverTarget());
      }
    }
  }

  private LruList oldest() {
    boolean copies = copyBytes > capacityBytes / 10;
    LruList victim = lists[copies ? 1 : 0];
    long victimUse = Long.MAX_VALUE;
    for (LruList list : lists) {
      if (list.holdsCopies() == copies && list.oldestUse() < victimUse) {
        victim = list;
        victimUse = list.oldestUse();
      }
    }
    return victim;
  }

  private LruList furthestOverTarget() {
    LruList victim = lists[0];
    for (LruList list : lists) {
      if (list.heldBytes - list.targetBytes > victim.heldBytes - victim.targetBytes) {
        victim = list;
      }
    }
    return victim;
  }

  private void evictFrom(LruList list) {
    count(list, -list.evictOldest());
  }

  private void count(LruList list, long changeBytes) {
    heldBytes += changeBytes;
    copyBytes += list.holdsCopies() ? changeBytes : 0;
  }

  private final class LruPartition implements Partition {
    private final String backend;
    private final LruIndex index = new LruIndex(nodes);
    private final LruList homes = new LruList(nodes, index, false);
    private final LruList copies = new LruList(nodes, index, true);
    private boolean closed;

    LruPartition(String backend) {
      this.backend = backend;
    }

    @Override
    public long read(Key key, ValueSink sink) {
      int node = index.find(Keyspace.parse(key));
      if (node == NONE) {
        return ABSENT;
      }
      listOf(node).use(node);
      tokens.give(nodes.token(node), nodes.sizeBytes(node), sink);
      return nodes.stamp(node);
    }

    @Override
    public void write(Key key, Value value, long stamp, Tier tier) {
      remove(key);
      LruList list = tier == Tier.COPY ? copies : homes;
      boolean hard = allocation.mode() == Allocation.Mode.HARD;
      if (closed || value.sizeBytes() > (hard ? list.targetBytes : capacityBytes)) {
        return;
      }
      long id = Keyspace.parse(key);
      list.add(nodes.create(id, stamp, Tokens.of(value), value.sizeBytes(), list.holdsCopies()));
      count(list, value.sizeBytes());
      makeRoom(list);
    }

    @Override
    public void restamp(Key key, LongUnaryOperator change) {
      int node = index.find(Keyspace.parse(key));
      if (node != NONE) {
        nodes.restamp(node, change.applyAsLong(nodes.stamp(node)));
      }
    }

    @Override
    public void remove(Key key) {
      int node = index.find(Keyspace.parse(key));
      if (node != NONE) {
        LruList list = listOf(node);
        count(list, -list.remove(node));
      }
    }

    @Override
    public void close() {
      closed = true;
      for (LruList list : new LruList[] {homes, copies}) {
        while (!list.isEmpty()) {
          evictFrom(list);
        }
      }
      partitions.remove(backend, this);
      allocate(allocation);
    }

    private LruList listOf(int node) {
      return nodes.isCopy(node) ? copies : homes;
    }

    Usage usage() {
      long bytes = homes.heldBytes + copies.heldBytes;
      return new Usage(
          homes.targetBytes + copies.targetBytes,
          bytes,
          copies.heldBytes,
          bytes,
          index.size(),
          homes.evictions + copies.evictions);
    }
  }
}
