package io.tailblame.engine;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.store.Tier;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the store and a page's sink. A plain value goes straight through. A packed one is
 * held back until the lookup is known to be a hit, so the page's sink sees only the backend's own
 * bytes and their true length.
 */
final class HitSink implements ValueSink {
  final ValueSink target;

  /** What the value takes in the store. */
  int sizeBytes;

  /** The same before it was packed. */
  int servedBytes;

  private @Nullable HeapSink packed;

  HitSink(ValueSink target) {
    this.target = target;
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    this.sizeBytes = sizeBytes;
    servedBytes = sizeBytes;
    packed = null;
    target.begin(lengthBytes, sizeBytes);
  }

  @Override
  public void beginTagged(int lengthBytes, int sizeBytes, int encoding, long version) {
    this.sizeBytes = sizeBytes;
    servedBytes = sizeBytes;
    packed = encoding == Value.PLAIN ? null : new HeapSink();
    (packed == null ? target : packed).beginTagged(lengthBytes, sizeBytes, encoding, version);
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    if (packed == null) {
      target.append(source, offset, length);
    } else {
      packed.append(source, offset, length);
    }
  }

  @Override
  public void notFound() {
    sizeBytes = 0;
    servedBytes = 0;
    packed = null;
    target.notFound();
  }

  /** Completes a hit, and returns false if its value is damaged. */
  boolean deliver(Packer packer, Key key, Tier tier) {
    if (packed == null) {
      return true;
    }
    Value value = packed.value();
    int plainBytes = ZstdCompressor.plainBytes(value);
    if (plainBytes > 0 && !target.hasRoomFor(plainBytes)) {
      packed = null;
      target.begin(plainBytes, plainBytes);
      return true;
    }
    return deliver(packer.hit(key, value, tier));
  }

  private boolean deliver(@Nullable Value plain) {
    packed = null;
    if (plain != null) {
      servedBytes = plain.sizeBytes();
      target.accept(plain);
    }
    return plain != null;
  }
}
