package io.tailblame;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import java.util.concurrent.CompletableFuture;

/** A source that the app wrote, called off the engine's threads. */
final class AppSource extends ForwardingSource {
  private final AppCalls calls;
  private final AppCalls polls;

  AppSource(Source inner, AppCalls calls, AppCalls polls) {
    super(inner);
    this.calls = calls;
    this.polls = polls;
  }

  @Override
  public void fetch(Batch batch) {
    CompletableFuture<Runnable> sourcesCancel = new CompletableFuture<>();
    Batch lent =
        new ForwardingBatch(batch) {
          /** The source's own cancel is its code too, so it is kept from the engine. */
          @Override
          public void onExpiry(Runnable task) {
            sourcesCancel.obtrudeValue(task);
          }
        };
    AppCalls.Started call =
        calls.<Batch>start(
            batch.inTrace(
                () -> {
                  inner.fetch(lent);
                  return completedFuture(batch);
                }),
            fetched -> {},
            cause -> {
              for (int index = 0; index < batch.keys().size(); index++) {
                LoaderSource.fail(batch, index, "the source failed", cause);
              }
            });
    batch.keepKeysUntil(call.stopped());
    batch.onExpiry(
        () -> {
          call.cancel();
          var unused = sourcesCancel.thenAccept(calls::run);
        });
  }

  /** Whatever the source wraps round its feed is its code too. */
  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return AppFeed.around(inner.follow(feed), polls);
  }
}
