package io.tailblame.internal.freshness;

import io.tailblame.data.Key;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a later process needs to show that entries are fresh: each entry that this {@link #covers}
 * reflects every change up to the position, but for the {@link GroupLog}'s. It is written as
 *
 * <pre>
 * hash of the dataset 8 | epoch 8 | logs 4 | offsets 8 each | renews after 8 | verdict 16
 * </pre>
 *
 * @param renewsAfterNanos entries with evidence from then or earlier are not covered. It is on the
 *     clock that their stamps are on.
 */
record Proof(long datasetHash, Position position, long renewsAfterNanos, Verdict verdict) {
  /** Change this when a fix must end the entries that earlier releases made. */
  private static final String SALT = "2=";

  static long hashOf(String dataset) {
    return Key.of(SALT + dataset).hash();
  }

  /** Returns null for no bytes. */
  static @Nullable Proof read(ByteBuffer in) {
    if (!in.hasRemaining()) {
      return null;
    }
    return new Proof(
        in.getLong(),
        Position.of(in.getLong(), in.getInt(), log -> in.getLong()),
        in.getLong(),
        new Verdict(in.getLong(), in.getLong()));
  }

  ByteBuffer write() {
    ByteBuffer out = ByteBuffer.allocate((5 + position.logs()) * Long.BYTES + Integer.BYTES);
    out.putLong(datasetHash).putLong(position.epoch()).putInt(position.logs());
    for (int log = 0; log < position.logs(); log++) {
      out.putLong(position.offsetIn(log));
    }
    return out.putLong(renewsAfterNanos)
        .putLong(verdict.mark())
        .putLong(verdict.leftNanos())
        .flip();
  }

  /** An entry with a time to live is not covered, since the downtime is not measured. */
  boolean covers(long stamp) {
    return Lease.renewalLimitNanos(stamp) == Lease.FOREVER
        && Lease.evidenceNanos(stamp) > renewsAfterNanos;
  }

  /** Returns whether the feed has only moved on since an earlier proof, and has ended no entry. */
  boolean continues(Proof earlier) {
    return renewsAfterNanos == earlier.renewsAfterNanos && position.covers(earlier.position);
  }

  boolean hasVerdict() {
    return verdict.mark() != 0 || verdict.leftNanos() > 0;
  }
}
