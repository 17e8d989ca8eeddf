package io.tailblame.sources.templates;

import static java.util.Objects.requireNonNull;

import io.tailblame.source.Batch;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Counts one batch's requests. A loss ends the whole batch, so it is told only after the last. Any
 * thread may call it.
 */
public final class OpenRequests {
  private final Batch batch;

  /** It starts at one, which the sender ends once it has sent all the first requests. */
  private final AtomicInteger open = new AtomicInteger(1);

  private volatile @Nullable String loss;

  public OpenRequests(Batch batch) {
    this.batch = batch;
  }

  public void began() {
    open.incrementAndGet();
  }

  /** Notes that the service may still be at work on a request that is about to end. */
  public void noteLoss(String reason) {
    loss = reason;
  }

  public void ended() {
    if (open.decrementAndGet() == 0 && loss != null) {
      batch.lose(requireNonNull(loss));
    }
  }
}
