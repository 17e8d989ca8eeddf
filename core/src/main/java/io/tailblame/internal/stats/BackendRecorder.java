package io.tailblame.internal.stats;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts what happens to one backend, apart from pages' lookups. Any thread may call it. */
public final class BackendRecorder {
  /** How long a value can be served when no feed renews it: its lease, less a lookup's deadline. */
  private static final long UNRENEWED_NANOS = 1_500_000_000L;

  /** A backend that holds little still remembers enough to tell what a fair share would do. */
  private static final int LEAST_SPAN_DIVISOR = 16;

  // The counters and three histograms lie in one row, in this order.
  private static final int COUNTERS = Counter.values().length;
  private static final int BUCKETS = LatencyScale.BUCKETS;
  private static final int BLOCKED = COUNTERS;
  private static final int ALSO_BLOCKED = BLOCKED + BUCKETS;
  private static final int FETCH_LATENCY = ALSO_BLOCKED + BUCKETS;

  public final String name;

  /** Its place in the recorder's tables, which a later backend may take over. */
  final int slot;

  private final KeySample homeKeys;
  private final KeySample copyKeys;
  private final long salt;
  private final Recorder recorder;
  private final long opening;
  private final StripedCounts counts = new StripedCounts(FETCH_LATENCY + BUCKETS);
  private final Map<Condition, String> conditions = new ConcurrentHashMap<>();
  private volatile long feedAgeNanos = -1;
  private volatile long unrenewedNanos = UNRENEWED_NANOS;

  /** An estimate of the peers' asks that hit, and would have missed in one shared cache. */
  private final LongAdder favouredHits = new LongAdder();

  /** Null until the first measurement. */
  private volatile @Nullable ShadowPartition shadow;

  BackendRecorder(Recorder recorder, String name, int slot, long opening, long salt) {
    this.recorder = recorder;
    this.name = name;
    this.slot = slot;
    this.opening = opening;
    this.salt = salt;
    this.homeKeys = new KeySample(salt);
    this.copyKeys = new KeySample(salt);
  }

  /**
   * Returns about how many misses of keys at home here more space would have made hits. Peers' asks
   * that hit only in space taken from other backends count too.
   */
  public long capacityMisses() {
    return homeKeys.capacityMisses() + favouredHits.sum();
  }

  /** Notes that a peer asked this server, as home. The size is negative for a miss. */
  public void peerLookup(long keyHash, int hitSizeBytes) {
    countPeerLookup(hitSizeBytes >= 0);
    homeKeys.use(keyHash, hitSizeBytes);
    ShadowPartition sampling = shadowOf(keyHash);
    if (sampling != null && sampling.use(keyHash, Tier.HOME, hitSizeBytes)) {
      favouredHits.add(sampling.scale());
    }
  }

  /** Counts such an ask, and leaves it out of the miss curve. */
  public void unsampledPeerLookup(boolean hit) {
    countPeerLookup(hit);
    count(Counter.OVERLOOKED_HOME_LOOKUPS);
  }

  private void countPeerLookup(boolean hit) {
    count(Counter.HOME_LOOKUPS);
    if (hit) {
      count(Counter.HOME_HITS);
    }
  }

  /** Notes where such an ask came from, and whether it needed no fetch of its own. */
  public void hopServed(boolean fromOtherCell, boolean savedFetch) {
    if (savedFetch) {
      count(fromOtherCell ? Counter.SAVED_BY_FLEET : Counter.SAVED_BY_CELL);
    }
    if (fromOtherCell) {
      count(Counter.FLEET_HOME_LOOKUPS);
    }
  }

  /**
   * Counts a page's fresh read. It misses in a cache of any size, the shadow included. So it is no
   * use of its key, and no part of its kind's claim on space.
   */
  public void freshLookup() {
    count(Counter.LOOKUPS);
    count(Counter.FRESH_LOOKUPS);
    count(Counter.SAMPLED_MISSES);
    count(Counter.SHADOW_MISSES);
  }

  /** Shows a page's lookup to the samples. The size is negative for a miss. */
  void use(long keyHash, Tier tier, int hitSizeBytes) {
    (tier == Tier.HOME ? homeKeys : copyKeys).use(keyHash, hitSizeBytes);
    ShadowPartition sampling = shadowOf(keyHash);
    if (sampling != null) {
      sampling.use(keyHash, tier, hitSizeBytes);
    }
  }

  private @Nullable ShadowPartition shadowOf(long keyHash) {
    ShadowPartition current = shadow;
    return current != null && current.samples(keyHash) ? current : null;
  }

  /** Notes that a value arrived, whether or not the store kept it. */
  public void filled(long keyHash, Tier tier, int sizeBytes) {
    filled(keyHash, tier, sizeBytes, /* handedOver= */ false);
  }

  /**
   * Does the same for a value that a peer may have handed over. If the shadow took a handover for
   * misses, it would learn that this backend's keys are never used again.
   */
  public void filled(long keyHash, Tier tier, int sizeBytes, boolean handedOver) {
    add(Counter.FILLED_BYTES, sizeBytes);
    (tier == Tier.HOME ? homeKeys : copyKeys).filled(keyHash, sizeBytes);
    ShadowPartition sampling = shadowOf(keyHash);
    if (sampling != null) {
      sampling.filled(keyHash, tier, sizeBytes, handedOver);
    }
  }

  /**
   * Notes that a peer's value arrived, and was not offered to the store. Nor is it to the shadow.
   */
  public void passedOver(long keyHash, int sizeBytes) {
    add(Counter.FILLED_BYTES, sizeBytes);
    copyKeys.filled(keyHash, sizeBytes);
  }

  /** Notes that an entry has been packed or unpacked. */
  public void resized(long keyHash, int sizeBytes) {
    homeKeys.resized(keyHash, sizeBytes);
    copyKeys.resized(keyHash, sizeBytes);
    ShadowPartition sampling = shadowOf(keyHash);
    if (sampling != null) {
      sampling.resized(keyHash, sizeBytes);
    }
  }

  /** Notes a home entry that is being taken over from a peer, and has had this many uses. */
  public void inherited(long keyHash, int sizeBytes, int uses) {
    homeKeys.inherited(keyHash, sizeBytes, uses);
  }

  /** Returns the samples behind its miss curves, for this server's next process. */
  public ByteBuffer saveSamples() {
    ByteBuffer out = ByteBuffer.allocate(2 * KeySample.MAX_SAVED_BYTES);
    homeKeys.save(out);
    copyKeys.save(out);
    return out.flip();
  }

  /** Goes on from saved samples, before the backend's first lookup. */
  public void loadSamples(ByteBuffer in) {
    homeKeys.load(in);
    copyKeys.load(in);
  }

  /** Notes that the feed named these keys. */
  public void changed(long... keyHashes) {
    homeKeys.changed(keyHashes);
    copyKeys.changed(keyHashes);
    for (long keyHash : keyHashes) {
      ShadowPartition sampling = shadowOf(keyHash);
      if (sampling != null) {
        sampling.changed(keyHash);
      }
    }
  }

  public @Nullable Tracing tracing() {
    return recorder.tracing;
  }

  /** Notes why a key is being fetched. */
  public void fetching(Key key, FetchCause cause) {
    count(cause.counter());
    recorder.watch.fetching(name, key, cause.name());
  }

  public void fetchStarted(int keys) {
    add(Counter.FETCHES, keys);
  }

  /** Notes the end of one key's fetch. */
  public void fetchEnded(long latencyNanos, boolean failed) {
    count(Counter.FETCHES_ENDED);
    if (failed) {
      count(Counter.FETCH_FAILURES);
    } else {
      add(Counter.FETCH_MICROS, latencyNanos / 1000);
      counts.add(FETCH_LATENCY + LatencyScale.bucket(latencyNanos), 1);
    }
  }

  /** Counts an event that no other method of this class or of {@link PageTrace} reports. */
  public void count(Counter counter) {
    add(counter, 1);
  }

  /** Notes that a condition holds until {@link #end}. The reason is shown to the operator. */
  public void begin(Condition condition, String reason) {
    int length = Math.min(reason.length(), Condition.MAX_REASON_CHARS);
    conditions.put(condition, reason.substring(0, length));
  }

  public void end(Condition condition) {
    conditions.remove(condition);
  }

  /** Sets the age of the feed's last evidence. A negative one says that there is no feed. */
  public void feedAge(long nanos) {
    feedAgeNanos = nanos;
  }

  /** Says how much longer than usual a value can be served when no feed renews it. */
  public void extendUnrenewed(long extraNanos) {
    unrenewedNanos = UNRENEWED_NANOS + extraNanos;
  }

  /** Leaves this backend out of later measurements. */
  public void close() {
    recorder.close(this);
  }

  void closeShadow() {
    ShadowPartition current = shadow;
    if (current != null) {
      shadow = null;
      current.close();
    }
  }

  /** Counts several events at once. */
  public void add(Counter counter, long amount) {
    counts.add(counter.index(), amount);
  }

  /** Returns a count. Those of pages' lookups are as of the last measurement. */
  public long total(Counter counter) {
    return counts.sum(counter.index());
  }

  void heldUp(int bucket, boolean longest) {
    counts.add((longest ? BLOCKED : ALSO_BLOCKED) + bucket, 1);
  }

  BackendMeasurements measure(Usage usage, long capacityBytes, ShadowCache shared, long nowNanos) {
    ShadowPartition itsShadow = shadow;
    if (itsShadow == null) {
      itsShadow = shared.open(this, salt);
      shadow = itsShadow;
    }
    long leastBytes = capacityBytes / LEAST_SPAN_DIVISOR;
    homeKeys.ageEvery(Math.max(leastBytes, usage.heldBytes() - usage.copyBytes()));
    copyKeys.ageEvery(Math.max(leastBytes, usage.copyBytes()));
    List<Counts> series =
        List.of(
            counts.sums(BLOCKED, BUCKETS),
            counts.sums(ALSO_BLOCKED, BUCKETS),
            counts.sums(FETCH_LATENCY, BUCKETS),
            homeKeys.usesByHeat(),
            copyKeys.usesByHeat(),
            homeKeys.bytesByHeat(),
            copyKeys.bytesByHeat());
    expire(itsShadow, nowNanos);
    return measurements(usage, series);
  }

  /** Returns its measurements with every series empty. */
  BackendMeasurements totals(Usage usage) {
    return measurements(usage, Collections.nCopies(Series.values().length, Counts.NONE));
  }

  private BackendMeasurements measurements(Usage usage, List<Counts> series) {
    return new BackendMeasurements(
        opening, counts.sums(0, COUNTERS), series, usage, feedAgeNanos, conditions);
  }

  /**
   * A silent feed costs any cache its hits, so the shadow misses too. But the entries are still
   * worth their space, since the feed renews them when it returns.
   */
  private void expire(ShadowPartition itsShadow, long nowNanos) {
    long oldestNanos = nowNanos - unrenewedNanos;
    boolean hasFeed = feedAgeNanos >= 0;
    itsShadow.advanceTo(nowNanos, hasFeed && feedAgeNanos < unrenewedNanos ? 0 : oldestNanos);
    for (KeySample keys : List.of(homeKeys, copyKeys)) {
      keys.advanceTo(nowNanos);
      if (!hasFeed) {
        keys.expireBefore(oldestNanos);
      }
    }
  }
}
