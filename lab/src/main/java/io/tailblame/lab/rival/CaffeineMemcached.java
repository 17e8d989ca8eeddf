package io.tailblame.lab.rival;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Address;
import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.lab.load.AppCache;
import io.tailblame.lab.traffic.PageRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A Caffeine in the app, before a memcached beside each app. Misses of one item are one miss. The
 * rest go in one multi-get, and then to the backends.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its timers end with the loop.
final class CaffeineMemcached implements AppCache {
  /** The heap that an entry takes beside its value: node, item, id, future and array header. */
  private static final int ENTRY_BYTES = 180;

  /** By now another app has deleted the changed item from memcached, so it does not come back. */
  private static final long DROP_DELAY_MILLIS = Backends.POLL_MILLIS * 3 / 2;

  private final long tickMicros = Long.getLong("rival.tickMicros");
  private final Process memcached;
  private final Backends backends;
  private final EventLoop loop;
  private final Cache<Item, byte[]> near;
  private final Memcacheds shared;

  /**
   * The misses under way. An {@code AsyncCache} would walk past all of them each time that one
   * ended, so an app that once fell behind would never catch up.
   */
  private final Map<Item, Miss> pending = new ConcurrentHashMap<>();

  /** The misses of the next multi-get. Only the loop uses it. */
  private List<Miss> waiting = new ArrayList<>();

  CaffeineMemcached(AppPlan plan, long nearBytes, long sharedBytes) throws IOException {
    memcached = startMemcached(plan.layout().link(plan.node()), sharedBytes);
    backends = new Backends(plan);
    loop = backends.network().firstLoop();
    near =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(nearBytes)
            .weigher((Item item, byte[] value) -> ENTRY_BYTES + value.length)
            .build();
    shared = new Memcacheds(plan, backends.network());
    CompletableFuture.anyOf(shared.connected(), memcached.onExit()).join();
    if (!memcached.isAlive()) {
      throw new IOException("memcached has ended");
    }
    for (int i = 0; i < plan.layout().backends().size(); i++) {
      int backend = i;
      backends.follow(i, items -> invalidate(backend, items));
    }
  }

  private static Process startMemcached(Address address, long bytes) throws IOException {
    return new ProcessBuilder(
            "memcached",
            "--listen=" + address.host(),
            "--port=" + address.port(),
            "--udp-port=0",
            "--user=" + System.getProperty("user.name"),
            "--memory-limit=" + Math.max(2, bytes >> 20),
            "--threads=" + Integer.getInteger("rival.threads", 1),
            "--conn-limit=4096",
            "--max-reqs-per-event=200",
            "--disable-cas")
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  @Override
  public void lookUp(PageRequest page, Reply reply) {
    List<CompletableFuture<byte[]>> lookups = new ArrayList<>(page.lookups());
    List<Miss> misses = new ArrayList<>();
    for (int i = 0; i < page.lookups(); i++) {
      Item item = Item.of(page, i);
      byte[] value = near.getIfPresent(item);
      lookups.add(value != null ? CompletableFuture.completedFuture(value) : miss(item, misses));
    }
    Replies.whenDone(lookups, reply);
    if (!misses.isEmpty()) {
      loop.execute(() -> enqueue(misses));
    }
  }

  private CompletableFuture<byte[]> miss(Item item, List<Miss> misses) {
    Miss miss = new Miss(item);
    Miss earlier = pending.putIfAbsent(item, miss);
    if (earlier != null) {
      return earlier.value();
    }
    miss.value().whenComplete((value, failure) -> keep(miss, value));
    misses.add(miss);
    return miss.value();
  }

  private void keep(Miss miss, byte @Nullable [] value) {
    if (pending.remove(miss.item(), miss) && value != null) {
      near.put(miss.item(), value);
    }
  }

  private void enqueue(List<Miss> misses) {
    if (waiting.isEmpty()) {
      loop.schedule(this::multiGet, tickMicros, MICROSECONDS);
    }
    waiting.addAll(misses);
  }

  private void multiGet() {
    List<Miss> misses = waiting;
    waiting = new ArrayList<>();
    shared.get(misses, this::fetch);
  }

  private void fetch(List<Miss> misses) {
    misses.forEach(miss -> miss.value().thenAccept(fetched -> share(miss.item(), fetched)));
    backends.fetch(misses);
  }

  private void share(Item item, byte @Nullable [] value) {
    if (value != null) {
      shared.set(item, value);
    }
  }

  private void invalidate(int backend, List<Item> items) {
    boolean deleted = shared.isInvalidator(backend);
    if (deleted) {
      shared.delete(items);
    }
    loop.schedule(
        () -> {
          // The last invalidator may have died before it heard of these.
          if (!deleted && shared.isInvalidator(backend)) {
            shared.delete(items);
          }
          drop(items);
        },
        DROP_DELAY_MILLIS,
        MILLISECONDS);
  }

  private void drop(List<Item> items) {
    items.forEach(pending::remove);
    near.invalidateAll(items);
  }

  @Override
  public void close() {
    shared.close();
    backends.close();
    memcached.destroy();
  }
}
