package io.tailblame.internal.stats;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.nio.ByteBuffer;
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

  private static final int USED_WORDS = 512;

  /**
   * A bit for each key that has been looked up. Keys share bits, so in time all count as used. A
   * race can lose a bit, and so one miss.
   */
  private final long[] used = new long[USED_WORDS];

  private final Partition entries;
  private final BackendRecorder backend;
  private final long salt;
  private final int shift;

  /** The stamp of a value that arrives now. Stamps rise with the time of arrival. */
  private volatile long arriving = stampAt(0);

  /** The lowest stamp that could be served now. */
  private volatile long leastFresh = stampAt(0);

  private volatile boolean hasFilled;
  private volatile boolean stopped;

  ShadowPartition(Partition entries, BackendRecorder backend, long salt, int shift) {
    this.entries = entries;
    this.backend = backend;
    this.salt = salt;
    this.shift = shift;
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
    boolean firstUse = markUsed(key);
    if (hitSizeBytes < 0) {
      count(tier, Counter.SAMPLED_MISSES);
      if (stamp < leastFresh) {
        count(tier, Counter.SHADOW_MISSES);
      }
      return false;
    }
    if (stamp != Partition.ABSENT) {
      return false;
    }
    // The entry may be from before the shadow began. A shared cache would have kept it too.
    boolean evicted = !firstUse && (hasFilled || entries.isFull());
    if (evicted) {
      hasFilled = true;
      count(tier, Counter.SHADOW_MISSES);
    }
    offer(key, tier, hitSizeBytes, /* handedOver= */ false);
    return evicted;
  }

  /** Returns whether this is the key's first use. */
  private boolean markUsed(Key key) {
    int place = (int) (key.hash() >>> 20) & (USED_WORDS * Long.SIZE - 1);
    long bit = 1L << (place % Long.SIZE);
    boolean first = (used[place / Long.SIZE] & bit) == 0;
    if (first) {
      used[place / Long.SIZE] |= bit;
    }
    return first;
  }

  /** Notes that a sampled key's value arrived. */
  void filled(long keyHash, Tier tier, int sizeBytes, boolean handedOver) {
    Key key = key(keyHash);
    if (entries.peek(key, ValueSink.DISCARD) < leastFresh) {
      offer(key, tier, sizeBytes, handedOver);
    } else {
      entries.restamp(key, unused -> arriving);
    }
  }

  void resized(long keyHash, int sizeBytes) {
    entries.recast(key(keyHash), Value.wrap(NO_TOKEN), Value.standIn(NO_TOKEN, sizeBytes));
  }

  void changed(long keyHash) {
    entries.restamp(key(keyHash), stamp -> CHANGED);
  }

  /** Sets the time, and the earliest arrival whose value may still be served. */
  void advanceTo(long nowNanos, long servedSinceNanos) {
    arriving = stampAt(nowNanos);
    leastFresh = stampAt(servedSinceNanos);
  }

  private static long stampAt(long nanos) {
    return CHANGED + 1 + Math.max(0, nanos);
  }

  void close() {
    entries.close();
  }

  private void offer(Key key, Tier tier, int sizeBytes, boolean handedOver) {
    Value value = Value.standIn(NO_TOKEN, sizeBytes);
    try {
      if (handedOver) {
        entries.takeOver(key, value, arriving);
      } else {
        entries.write(key, value, arriving, tier);
      }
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
