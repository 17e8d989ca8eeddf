package io.tailblame.internal.stats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElseGet;

import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Usage;
import io.tailblame.internal.watch.Watch;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one server's counts. Any thread may call any method. */
public final class Recorder {
  private static final Usage UNUSED = new Usage(0, 0, 0, 0, 0, 0);

  public final Watch watch = new Watch();

  volatile @Nullable Tracing tracing;
  final StripedCounts blockedByPeers = new StripedCounts(LatencyScale.BUCKETS);
  final StripedCounts blockedOutside = new StripedCounts(LatencyScale.BUCKETS);

  /** For the pages of a fleet that lists no kinds, which count as pages of the main kind. */
  private final KindRecorder unlisted = new KindRecorder();

  private volatile Map<String, KindRecorder> listed = Map.of();

  /** Those, and the kinds that the last edit removed, whose pages may still be open. */
  private List<KindRecorder> counted = List.of(unlisted);

  private final SplittableRandom salts;
  private final Map<String, BackendRecorder> backends = new LinkedHashMap<>();
  private final BitSet usedSlots = new BitSet();
  private final long[] pages = new long[LatencyScale.BUCKETS];
  private final long[] otherPages = new long[LatencyScale.BUCKETS];
  private volatile int slots;
  private long openings;

  /** Made by the first measurement, so that a cache which nobody measures pays nothing for it. */
  private @Nullable ShadowCache shadow;

  /** The seed picks the keys to sample, and should differ among servers. */
  public Recorder(long seed) {
    salts = new SplittableRandom(seed);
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

  /** Counts these kinds apart from now on. A kind that keeps its name keeps its counts. */
  public synchronized void setKinds(PageKinds kinds) {
    collect();
    Map<String, KindRecorder> next = new HashMap<>();
    for (PageKind kind : kinds.all()) {
      KindRecorder its = requireNonNullElseGet(listed.get(kind.name()), KindRecorder::new);
      its.isMain = kind.equals(kinds.main());
      its.goalNanos = kind.goalNanos();
      next.put(kind.name(), its);
    }
    counted =
        Stream.of(List.of(unlisted), listed.values(), next.values())
            .flatMap(Collection::stream)
            .distinct()
            .toList();
    listed = Map.copyOf(next);
  }

  public PageTrace startPage() {
    return startPage(unlisted);
  }

  public PageTrace startPage(PageKind kind) {
    return startPage(listed.getOrDefault(kind.name(), unlisted));
  }

  PageTrace startPage(KindRecorder kind) {
    return new PageTrace(this, kind, slots);
  }

  private void collect() {
    collectPages();
    counted.forEach(kind -> kind.moveLookupsTo(backends.values()));
  }

  private void collectPages() {
    counted.forEach(kind -> kind.movePagesTo(kind.isMain ? pages : otherPages));
  }

  /** Returns everything counted so far, with what {@code store} holds. */
  public synchronized Measurements measure(Store store, long nowNanos) {
    collect();
    Map<String, Usage> usage = store.usage();
    ShadowCache shared = ShadowCache.suiting(store.capacityBytes(), usage.values(), shadow);
    if (shared != shadow) {
      backends.values().forEach(BackendRecorder::closeShadow);
      shadow = shared;
    }
    return measurements(
        store,
        usage,
        (backend, held) -> backend.measure(held, store.capacityBytes(), shared, nowNanos),
        nowNanos);
  }

  /** Does the same without the backends' {@link Series}, which take most of the time. */
  public synchronized Measurements totals(Store store, long nowNanos) {
    collect();
    return measurements(store, store.usage(), BackendRecorder::totals, nowNanos);
  }

  private Measurements measurements(
      Store store,
      Map<String, Usage> usage,
      BiFunction<BackendRecorder, Usage, BackendMeasurements> ofBackend,
      long nowNanos) {
    Map<String, BackendMeasurements> measured = new HashMap<>();
    backends.forEach(
        (name, backend) ->
            measured.put(name, ofBackend.apply(backend, usage.getOrDefault(name, UNUSED))));
    Map<String, KindMeasurements> kinds = new HashMap<>();
    listed.forEach((name, kind) -> kinds.put(name, kind.measure()));
    return new Measurements(
        nowNanos,
        store.capacityBytes(),
        Counts.of(pages),
        pages[LatencyScale.FAILED],
        blockedByPeers.sums(0, LatencyScale.BUCKETS),
        blockedOutside.sums(0, LatencyScale.BUCKETS),
        measured,
        Counts.of(otherPages),
        kinds);
  }

  /**
   * Returns how many pages so far have taken about this long or longer, less those that have not.
   */
  public synchronized long longPagesLessShort(long nanos) {
    collectPages();
    int first = LatencyScale.bucket(nanos);
    return IntStream.range(0, pages.length)
        .mapToLong(bucket -> (bucket < first ? -1 : 1) * (pages[bucket] + otherPages[bucket]))
        .sum();
  }

  @SuppressWarnings("deprecation") // Its replacement, threadId(), is not in Java 17.
  static int threadNumber() {
    return (int) Thread.currentThread().getId();
  }

  synchronized void close(BackendRecorder backend) {
    if (backends.remove(backend.name, backend)) {
      for (KindRecorder kind : counted) {
        kind.moveLookupsTo(List.of(backend));
        kind.forget(backend);
      }
      backend.closeShadow();
      usedSlots.clear(backend.slot);
    }
  }

  public void traceWith(Tracing tracing) {
    this.tracing = tracing;
  }
}
