package io.tailblame.lab.rival;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** One request to one backend, which completes its misses. */
final class Fetch implements Batch {
  private final List<Miss> misses;
  private final List<Key> keys;
  private final long lifetimeNanos;
  private final long sentNanos = Clock.SYSTEM.nanos();
  private volatile Runnable cancel = () -> {};

  Fetch(List<Miss> misses, long lifetimeNanos) {
    this.misses = misses;
    this.keys = misses.stream().map(miss -> Key.of(miss.item().id())).toList();
    this.lifetimeNanos = lifetimeNanos;
  }

  /** Fails what is unanswered if the lifetime is over, and returns whether it is. */
  boolean expire(long nanos) {
    if (nanos - sentNanos < lifetimeNanos) {
      return false;
    }
    cancel.run();
    failAll("the backend did not answer in time");
    return true;
  }

  @Override
  public List<Key> keys() {
    return keys;
  }

  @Override
  public long lifetimeNanos() {
    return lifetimeNanos;
  }

  @Override
  public @Nullable Position notBefore() {
    return null;
  }

  @Override
  public void answer(int index, Value value) {
    misses.get(index).value().complete(value.found() ? value.bytes() : null);
  }

  @Override
  public void answerExpiring(int index, Value value, long validForNanos) {
    throw new UnsupportedOperationException("simulated values do not expire");
  }

  /** Caffeine would log any other kind of failure. */
  @Override
  public void fail(int index, String reason) {
    if (!misses.get(index).value().isDone()) {
      misses.get(index).value().completeExceptionally(new CancellationException(reason));
    }
  }

  @Override
  public void lose(String reason) {
    failAll(reason);
  }

  @Override
  public void onExpiry(Runnable cancel) {
    this.cancel = cancel;
  }
}
