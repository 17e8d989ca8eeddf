package io.tailblame.lab.baseline;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.policy.Allocation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The real Caffeine as one cache shared by all backends, for one thread of a simulation: keys are
 * {@link Keyspace} ids and values are {@link Tokens}. It ignores shares and tiers. An entry weighs
 * only its value's size, so Caffeine's own overhead is free.
 */
public final class CaffeineStore implements Store {
  private static final int PARTITION_SHIFT = 55;

  /** Serves as both key and value, which saves a quarter of the heap at true size. */
  private static final class Entry {
    private final long key;
    private long token;
    private long stamp;
    private int sizeBytes;

    Entry(long key) {
      this.key = key;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry entry && key == entry.key;
    }

    /**
     * Caffeine admits one losing candidate in 128 at random, and hashes keys before each draw.
     * Shaking the dice here keeps those odds, and makes a run repeatable.
     */
    @Override
    public int hashCode() {
      ThreadDice.shake();
      return (int) ((key * 0x9E3779B97F4A7C15L) >>> 32);
    }
  }

  private final long capacityBytes;
  private final Cache<Entry, Entry> cache;
  private final Tokens tokens = new Tokens();
  private final List<Part> parts = new ArrayList<>();
  private long calls;

  public CaffeineStore(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<Entry, Entry>weigher((key, entry) -> entry.sizeBytes)
            .evictionListener(this::evicted)
            .build();
  }

  private void evicted(@Nullable Entry key, @Nullable Entry entry, RemovalCause cause) {
    if (entry != null) {
      Part part = parts.get((int) (entry.key >>> PARTITION_SHIFT));
      part.forget(entry);
      part.evictions++;
    }
  }

  @Override
  public long capacityBytes() {
    return capacityBytes;
  }

  @Override
  public Partition open(String backend) {
    Part part = new Part(backend, parts.size());
    parts.add(part);
    return part;
  }

  @Override
  public void allocate(Allocation allocation) {}

  @Override
  public Map<String, Usage> usage() {
    Map<String, Usage> usage = new TreeMap<>();
    for (Part part : parts) {
      if (!part.closed) {
        usage.put(
            part.backend,
            new Usage(0, part.heldBytes, 0, part.heldBytes, part.entries, part.evictions));
      }
    }
    return usage;
  }

  private final class Part implements Partition {
    private final String backend;
    private final long number;
    private long heldBytes;
    private long entries;
    private long evictions;
    private boolean closed;

    Part(String backend, int number) {
      this.backend = backend;
      this.number = number;
    }

    /** Begins each call to the cache, whichever thread makes it. */
    private Entry blank(Key key) {
      ThreadDice.load(++calls);
      return new Entry(number << PARTITION_SHIFT | Keyspace.parse(key));
    }

    @Override
    public long read(Key key, ValueSink sink) {
      Entry entry = cache.getIfPresent(blank(key));
      if (entry == null) {
        return ABSENT;
      }
      tokens.give(entry.token, entry.sizeBytes, sink);
      return entry.stamp;
    }

    @Override
    public void write(Key key, Value value, long stamp, Tier tier) {
      if (closed) {
        return;
      }
      Entry entry = blank(key);
      entry.token = Tokens.of(value);
      entry.stamp = stamp;
      entry.sizeBytes = value.sizeBytes();
      heldBytes += entry.sizeBytes;
      entries++;
      forget(cache.asMap().put(entry, entry));
    }

    @Override
    public void restamp(Key key, LongUnaryOperator change) {
      Entry entry = cache.policy().getIfPresentQuietly(blank(key));
      if (entry != null) {
        entry.stamp = change.applyAsLong(entry.stamp);
      }
    }

    @Override
    public void remove(Key key) {
      forget(cache.asMap().remove(blank(key)));
    }

    @Override
    public void close() {
      closed = true;
      cache.asMap().keySet().removeIf(entry -> entry.key >>> PARTITION_SHIFT == number);
    }

    void forget(@Nullable Entry entry) {
      if (entry != null) {
        heldBytes -= entry.sizeBytes;
        entries--;
      }
    }
  }
}
