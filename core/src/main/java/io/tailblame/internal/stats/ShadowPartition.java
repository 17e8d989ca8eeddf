package io.tailblame.internal.stats;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One backend's part of the {@link ShadowCache}. It counts the sampled keys' misses there, and in
 * the real store. Any thread may call it. A key that is not sampled costs a multiplication, and a
 * sampled hit takes no lock.
 */
final class ShadowPartition {
  private static final Logger LOG = LoggerFactory.getLogger(ShadowPartition.class);
  private static final byte[] NO_TOKEN = {};

  /** The stamp of an entry whose key has changed. */
  private static final long CHANGED = 0;

  private final Partition entries;
  private final BackendRecorder backend;
  private final long salt;
  private final int shift;

  /** The stamp of the entries that could be served now. */
  private final AtomicLong fresh = new AtomicLong(CHANGED + 1);

  /**
   * At most how many sampled keys the real store held before the shadow began, and it has not met.
   */
  private final AtomicLong unmetKeys;

  private volatile boolean hasFilled;
  private volatile boolean stopped;

  ShadowPartition(
      Partition entries, BackendRecorder backend, long salt, int shift, long realEntries) {
    this.entries = entries;
    this.backend = backend;
    this.salt = salt;
    this.shift = shift;
    double sampled = (double) realEntries / scale();
    unmetKeys = new AtomicLong((long) Math.ceil(sampled + 3 * Math.sqrt(sampled)));
  }

  /** Returns how many keys each sampled key stands for. */
  long scale() {
    return 1L << shift;
  }

  boolean samples(long keyHash) {
    return Long.numberOfLeadingZeros((keyHash ^ salt) * 0x9E3779B97F4A7C15L) >= shift && !stopped;
  }

  /**
   * Notes a lookup of a sampled key, and returns whether it hit only in the real store.
   *
   * @param hitSizeBytes negative if the real store missed
   */
  boolean use(long keyHash, Tier tier, int hitSizeBytes) {
    Key key = key(keyHash);
    long stamp = entries.read(key, ValueSink.DISCARD);
    if (hitSizeBytes < 0) {
      count(tier, Counter.SAMPLED_MISSES);
      if (stamp != fresh.get()) {
        count(tier, Counter.SHADOW_MISSES);
      }
      return false;
    }
    if (stamp != Partition.ABSENT) {
      return false;
    }
    boolean evicted = wasEvicted(key);
    if (evicted) {
      count(tier, Counter.SHADOW_MISSES);
    }
    offer(key, tier, hitSizeBytes);
    return evicted;
  }

  /**
   * Returns whether the shadow lacks a real entry for want of space. If not, the entry is older
   * than the shadow, as after a restart that kept the cache, and a shared cache would have kept it
   * too.
   */
  private boolean wasEvicted(Key key) {
    hasFilled = hasFilled || entries.isFull();
    return entries.remembers(key) || (unmetKeys.decrementAndGet() < 0 && hasFilled);
  }

  /** Notes how often a key that is being taken over was used at its last home. */
  void inherited(long keyHash, int sizeBytes, int uses) {
    entries.wants(key(keyHash), sizeBytes, uses);
  }

  /** Notes that a sampled key's value arrived. */
  void filled(long keyHash, Tier tier, int sizeBytes) {
    Key key = key(keyHash);
    if (entries.peek(key, ValueSink.DISCARD) != fresh.get()) {
      offer(key, tier, sizeBytes);
    }
  }

  void resized(long keyHash, int sizeBytes) {
    entries.recast(key(keyHash), Value.wrap(NO_TOKEN), Value.standIn(NO_TOKEN, sizeBytes));
  }

  void changed(long keyHash) {
    entries.restamp(key(keyHash), stamp -> CHANGED);
  }

  /** Notes that no value fetched so far may be served again. */
  void expireAll() {
    fresh.incrementAndGet();
  }

  void close() {
    entries.close();
  }

  private void offer(Key key, Tier tier, int sizeBytes) {
    try {
      entries.write(key, Value.standIn(NO_TOKEN, sizeBytes), fresh.get(), tier);
    } catch (OutOfMemoryError e) {
      // The shadow takes direct memory as it grows, and no lookup should fail for its sake.
      stopped = true;
      LOG.warn(
          "{}: no longer measuring what one shared cache would fetch. Raise -XX:MaxDirectMemorySize. {}",
          backend.name,
          e.getMessage());
    }
  }

  /** A copy's miss costs only a hop, so copies matter here only for the space that they take. */
  private void count(Tier tier, Counter counter) {
    if (tier == Tier.HOME) {
      backend.add(counter, scale());
    }
  }

  private static Key key(long keyHash) {
    return Key.wrap(ByteBuffer.allocate(Long.BYTES).putLong(keyHash).array());
  }
}
