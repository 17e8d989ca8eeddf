package io.tailblame.internal.stats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Usage;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Keeps one server's counts. Any thread may call any method. */
public final class Recorder {
  private static final Usage UNUSED = new Usage(0, 0, 0, 0, 0, 0);
  private static final int STRIPES =
      Integer.highestOneBit(4 * Runtime.getRuntime().availableProcessors() - 1);

  volatile @Nullable Tracing tracing;
  final StripedCounts blockedByPeers = new StripedCounts(LatencyScale.BUCKETS);
  final StripedCounts blockedOutside = new StripedCounts(LatencyScale.BUCKETS);

  private final Stripe[] stripes = new Stripe[STRIPES];
  private final SplittableRandom salts;
  private final Map<String, BackendRecorder> backends = new LinkedHashMap<>();
  private final BitSet usedSlots = new BitSet();
  private final long[] pages = new long[LatencyScale.BUCKETS];
  private volatile int slots;
  private long openings;

  /** Made by the first measurement, so that a cache which nobody measures pays nothing for it. */
  private @Nullable ShadowCache shadow;

  /** The seed picks the keys to sample, and should differ among servers. */
  public Recorder(long seed) {
    salts = new SplittableRandom(seed);
    Arrays.setAll(stripes, i -> new Stripe());
  }

  /** Starts counting for a backend that is not open already. */
  public synchronized BackendRecorder open(String name) {
    if (backends.containsKey(name)) {
      throw new IllegalArgumentException("there is already a backend named " + name);
    }
    if (backends.size() == Measurements.MAX_BACKENDS) {
      throw new IllegalArgumentException("a server takes at most " + backends.size() + " backends");
    }
    if (name.getBytes(UTF_8).length > Measurements.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "a backend's name takes at most " + Measurements.MAX_NAME_BYTES + " bytes");
    }
    int slot = usedSlots.nextClearBit(0);
    usedSlots.set(slot);
    slots = usedSlots.length();
    var backend = new BackendRecorder(this, name, slot, openings++, salts.nextLong());
    backends.put(name, backend);
    return backend;
  }

  public PageTrace startPage() {
    return new PageTrace(this, slots);
  }

  /** Returns everything counted so far, with what {@code store} holds. */
  public synchronized Measurements measure(Store store, long nowNanos) {
    for (Stripe stripe : stripes) {
      stripe.movePagesTo(pages);
      backends.values().forEach(stripe::moveLookupsTo);
    }
    Map<String, Usage> usage = store.usage();
    ShadowCache shared = ShadowCache.suiting(store.capacityBytes(), usage.values(), shadow);
    if (shared != shadow) {
      backends.values().forEach(BackendRecorder::closeShadow);
      shadow = shared;
    }
    Map<String, BackendMeasurements> measured = new HashMap<>();
    backends.forEach(
        (name, backend) ->
            measured.put(
                name,
                backend.measure(
                    usage.getOrDefault(name, UNUSED), store.capacityBytes(), shared, nowNanos)));
    return new Measurements(
        nowNanos,
        store.capacityBytes(),
        Counts.of(pages),
        pages[LatencyScale.FAILED],
        blockedByPeers.sums(0, LatencyScale.BUCKETS),
        blockedOutside.sums(0, LatencyScale.BUCKETS),
        measured);
  }

  /**
   * Returns how many pages so far have taken about this long or longer, less those that have not.
   */
  public synchronized long longPagesLessShort(long nanos) {
    for (Stripe stripe : stripes) {
      stripe.movePagesTo(pages);
    }
    int first = LatencyScale.bucket(nanos);
    return Arrays.stream(pages, first, pages.length).sum() - Arrays.stream(pages, 0, first).sum();
  }

  Stripe stripe() {
    return stripes[threadNumber() & (STRIPES - 1)];
  }

  @SuppressWarnings("deprecation") // Its replacement, threadId(), is not in Java 17.
  static int threadNumber() {
    return (int) Thread.currentThread().getId();
  }

  synchronized void close(BackendRecorder backend) {
    if (backends.remove(backend.name, backend)) {
      for (Stripe stripe : stripes) {
        stripe.moveLookupsTo(backend);
      }
      backend.closeShadow();
      usedSlots.clear(backend.slot);
    }
  }

  public void traceWith(Tracing tracing) {
    this.tracing = tracing;
  }
}
