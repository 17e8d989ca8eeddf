package io.tailblame;

import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Holds a hit between the store and its codec. Each thread reuses one, which stays in the
 * processor's cache, where a new array for each hit would have to come from memory.
 */
final class HitBuffer implements ValueSink, AutoCloseable {
  /** What a thread may keep. A longer value gets an array of its own. */
  private static final int MAX_KEPT_BYTES = 64 << 10;

  /** Weak, or a container's thread would keep the app's class loader after the app has gone. */
  private static final ThreadLocal<WeakReference<HitBuffer>> OF_THREAD = new ThreadLocal<>();

  private byte[] kept = new byte[0];
  private byte[] bytes = kept;
  private int filledBytes;
  private boolean found;
  private boolean taken;

  /** Returns the calling thread's buffer, or a new one if a codec has called back into a cache. */
  static HitBuffer take() {
    WeakReference<HitBuffer> held = OF_THREAD.get();
    HitBuffer own = held == null ? null : held.get();
    if (own == null) {
      own = new HitBuffer();
      OF_THREAD.set(new WeakReference<>(own));
    }
    HitBuffer buffer = own.taken ? new HitBuffer() : own;
    buffer.taken = true;
    return buffer;
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    if (lengthBytes > MAX_KEPT_BYTES) {
      bytes = new byte[lengthBytes];
    } else if (lengthBytes > kept.length) {
      kept = new byte[Math.min(MAX_KEPT_BYTES, Math.max(lengthBytes, 2 * kept.length))];
      bytes = kept;
    } else {
      dropLongValue();
    }
    filledBytes = 0;
    found = true;
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    source.get(offset, bytes, filledBytes, length);
    filledBytes += length;
  }

  @Override
  public void notFound() {
    found = false;
  }

  /** Decodes the value of the last hit. */
  <V> Optional<V> decode(BackendCache<V> from) {
    if (!found) {
      return Optional.empty();
    }
    return bytes == kept ? from.decodeBorrowed(bytes, filledBytes) : from.decode(Value.wrap(bytes));
  }

  @Override
  public void close() {
    dropLongValue();
    taken = false;
  }

  private void dropLongValue() {
    if (bytes != kept) { // Storing a reference is not free, under most collectors.
      bytes = kept;
    }
  }
}
