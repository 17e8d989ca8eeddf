package io.tailblame.lab.micro;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy.Eviction;
import io.tailblame.data.Key;
import io.tailblame.internal.store.Usage;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A weighted Caffeine cache with expiry for each backend. An entry weighs what it would in the
 * arena, so that both hold as many; Caffeine's own overhead is free. Hits are read in place.
 */
final class CaffeineContender implements Contender {
  private static final int ARENA_OVERHEAD_BYTES = 32;

  private final long capacityBytes;
  private final Values values;
  private final List<Cache<Key, byte[]>> caches;

  CaffeineContender(long capacityBytes, int backends, Values values) {
    this.capacityBytes = capacityBytes;
    this.values = values;
    caches = IntStream.range(0, backends).mapToObj(i -> cache(capacityBytes / backends)).toList();
  }

  private static Cache<Key, byte[]> cache(long capacityBytes) {
    return Caffeine.newBuilder()
        .maximumWeight(capacityBytes)
        .<Key, byte[]>weigher((key, value) -> ARENA_OVERHEAD_BYTES + key.length() + value.length)
        .expireAfterWrite(Duration.ofHours(1))
        .build();
  }

  private Cache<Key, byte[]> cacheOf(long id) {
    return caches.get(Contender.backendOf(id, caches.size()));
  }

  @Override
  public Session session() {
    return new CaffeineSession();
  }

  @Override
  public void drop(long id) {
    cacheOf(id).invalidate(Values.key(id));
  }

  @Override
  public void share(double[] parts) {
    for (int i = 0; i < parts.length; i++) {
      eviction(i).setMaximum((long) (parts[i] * capacityBytes));
    }
  }

  private Eviction<Key, byte[]> eviction(int backend) {
    return caches.get(backend).policy().eviction().orElseThrow();
  }

  @Override
  public Usage usage(int backend) {
    long entries = caches.get(backend).estimatedSize();
    long weight = eviction(backend).weightedSize().orElseThrow();
    long liveBytes = weight - ARENA_OVERHEAD_BYTES * entries;
    return new Usage(eviction(backend).getMaximum(), weight, 0, liveBytes, entries, 0);
  }

  @Override
  public void close() {}

  private final class CaffeineSession implements Session, Function<Key, byte[]> {
    private int missed;

    @Override
    public int page(long[] ids) {
      missed = 0;
      for (long id : ids) {
        byte[] value = cacheOf(id).get(Values.key(id), this);
        values.check(id, value, value.length);
      }
      return missed;
    }

    @Override
    public byte[] apply(Key key) {
      missed++;
      return values.make(Values.idOf(key));
    }
  }
}
