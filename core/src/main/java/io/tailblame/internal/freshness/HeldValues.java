package io.tailblame.internal.freshness;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.pack.Packer;
import io.tailblame.internal.store.Partition;
import org.jspecify.annotations.Nullable;

/** Compares arriving values with one backend's entries, however either is packed. */
final class HeldValues {
  private final Partition partition;
  private final Packer packer;

  HeldValues(Partition partition, Packer packer) {
    this.partition = partition;
    this.packer = packer;
  }

  /** Compares the backend's own bytes. A damaged value is the same as no sound one. */
  boolean same(Key key, Value one, Value other) {
    if (one.encoding() == other.encoding() && SpotChecks.same(one, other)) {
      return true;
    }
    Value plain = packer.plain(key, one);
    Value otherPlain = packer.plain(key, other);
    return plain != null && otherPlain != null && SpotChecks.same(plain, otherPlain);
  }

  boolean differFrom(Key key, Value arrival) {
    Value held = peek(key);
    return held != null && !same(key, held, arrival);
  }

  /** A carried value may have overtaken a fetch. */
  boolean haveHigherVersion(Key key, Value arrival) {
    Value held = arrival.version() == Value.NO_VERSION ? null : peek(key);
    return held != null && held.version() > arrival.version();
  }

  private @Nullable Value peek(Key key) {
    HeapSink sink = new HeapSink();
    return partition.peek(key, sink) == Partition.ABSENT ? null : sink.value();
  }
}
