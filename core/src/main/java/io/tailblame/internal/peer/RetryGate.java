package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Evidenced;

/**
 * Decides whether to fetch a key here after the backend has refused it to the key's home. That
 * helps if the fault is the home's alone, and otherwise doubles the load on a failing backend. So
 * it is done while such fetches succeed, and now and then to find out. Any thread may call it.
 */
final class RetryGate {
  private static final long TRIAL_GAP_NANOS = MILLISECONDS.toNanos(1000);

  private volatile boolean helping = true;
  private volatile long nextTrialNanos;

  void afterRefusal(Search search, Failure refusal, long nowNanos, Dispatch dispatch) {
    if (search.isOptional() || (!helping && nowNanos < nextTrialNanos)) {
      dispatch.fail(search, refusal);
      return;
    }
    nextTrialNanos = nowNanos + TRIAL_GAP_NANOS;
    search.pooled.fetcher().join(new Retry(search), dispatch);
  }

  /** Waits in a search's place, to see how it ends. */
  private final class Retry extends Waiter {
    private final Search search;

    Retry(Search search) {
      super(search.key, search.oldestNanos, search.expiresNanos);
      this.search = search;
    }

    @Override
    public boolean waiting(long nowNanos) {
      return search.waiting(nowNanos);
    }

    @Override
    public void answer(Evidenced answer, long backendNanos) {
      helping = true;
      search.answer(answer, backendNanos);
    }

    @Override
    public void fail(Failure failure) {
      helping = false;
      search.fail(failure);
    }
  }
}
