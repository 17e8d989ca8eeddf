package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A batch that passes every call on to another. Each value goes by {@link #answer(int, Value,
 * Dating)}, so a wrapper overrides only that.
 */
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
  public @Nullable Position feedPosition() {
    return batch.feedPosition();
  }

  @Override
  public boolean mayBeRenewed() {
    return batch.mayBeRenewed();
  }

  @Override
  public long maxAgeNanos() {
    return batch.maxAgeNanos();
  }

  @Override
  public long checkAgeNanos() {
    return batch.checkAgeNanos();
  }

  @Override
  public boolean hasFreshRead() {
    return batch.hasFreshRead();
  }

  @Override
  public boolean isRetry() {
    return batch.isRetry();
  }

  @Override
  public @Nullable TraceParent traceParent() {
    return batch.traceParent();
  }

  @Override
  public <T> Callable<T> inTrace(Callable<T> call) {
    return batch.inTrace(call);
  }

  @Override
  public @Nullable Value held(int index) {
    return batch.held(index);
  }

  @Override
  public final void answer(int index, Value value) {
    answer(index, value, Dating.CURRENT);
  }

  @Override
  public final void answerExpiring(int index, Value value, long validForNanos) {
    answer(index, value, Dating.CURRENT.validFor(validForNanos));
  }

  @Override
  public void answer(int index, Value value, Dating dating) {
    batch.answer(index, value, dating);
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
  public void putOff(int index, String reason, long forNanos) {
    batch.putOff(index, reason, forNanos);
  }

  @Override
  public void lose(String reason) {
    batch.lose(reason);
  }

  @Override
  public void onExpiry(Runnable cancel) {
    batch.onExpiry(cancel);
  }

  @Override
  public void keepKeysUntil(CompletableFuture<?> stopped) {
    batch.keepKeysUntil(stopped);
  }
}
