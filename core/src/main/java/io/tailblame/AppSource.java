package io.tailblame;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.source.SettlingKeys;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A source that the app wrote, called off the engine's threads. */
record AppSource(Source inner, AppCalls calls, SettlingKeys settling) implements Source {
  @Override
  public void fetch(Batch batch) {
    CompletableFuture<Runnable> sourcesCancel = new CompletableFuture<>();
    Batch lent = new Lent(batch, sourcesCancel, settling.among(batch.keys()));
    Runnable cancel =
        calls.<Batch>start(
            () -> {
              inner.fetch(lent);
              return completedFuture(batch);
            },
            fetched -> {},
            cause -> {
              for (int index = 0; index < batch.keys().size(); index++) {
                LoaderSource.fail(batch, index, "the source failed", cause);
              }
            });
    batch.onExpiry(
        () -> {
          cancel.run();
          var unused = sourcesCancel.thenAccept(calls::run);
        });
  }

  @Override
  public Concurrency concurrency() {
    return inner.concurrency();
  }

  @Override
  public String dataset() {
    return inner.dataset();
  }

  @Override
  public boolean sameHistory(long epoch, long otherEpoch) {
    return inner.sameHistory(epoch, otherEpoch);
  }

  @Override
  public boolean doubts(long evidenceNanos) {
    return inner.doubts(evidenceNanos);
  }

  @Override
  public boolean distrustsFeed() {
    return inner.distrustsFeed();
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return settling.watch(inner.follow(feed));
  }

  /** The batch as the source sees it, which keeps the source's own cancel from the engine. */
  private record Lent(Batch batch, CompletableFuture<Runnable> cancel, BitSet unsettled)
      implements Batch {
    @Override
    public void onExpiry(Runnable task) {
      cancel.obtrudeValue(task);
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
    public void answer(int index, Value value) {
      answerExpiring(index, value, Lease.FOREVER);
    }

    @Override
    public void answerExpiring(int index, Value value, long validForNanos) {
      batch.answerExpiring(index, value, unsettled.get(index) ? 0 : validForNanos);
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
  }
}
