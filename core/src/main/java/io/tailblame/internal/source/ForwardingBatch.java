package io.tailblame.internal.source;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.Batch;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch that passes every call on to another. Each value goes by {@link #answerExpiring}. */
public abstract class ForwardingBatch implements Batch {
  private final Batch batch;

  protected ForwardingBatch(Batch batch) {
    this.batch = batch;
  }

  @Override
  public List<Key> keys() {
    return batch.keys();
  }

  @Override
  public long lifetimeNanos() {
    return batch.lifetimeNanos();
  }

  @Override
  public @Nullable Position notBefore() {
    return batch.notBefore();
  }

  @Override
  public final void answer(int index, Value value) {
    answerExpiring(index, value, Lease.FOREVER);
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    batch.answerExpiring(index, value, validForNanos);
  }

  @Override
  public void fail(int index, String reason) {
    batch.fail(index, reason);
  }

  @Override
  public void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
    batch.fail(index, fault, reason, cause);
  }

  @Override
  public void lose(String reason) {
    batch.lose(reason);
  }

  @Override
  public void onExpiry(Runnable cancel) {
    batch.onExpiry(cancel);
  }
}
