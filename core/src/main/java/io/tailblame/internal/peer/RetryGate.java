package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.stats.FetchCause;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides whether to fetch a key here after the backend has refused it to the key's home. That
 * helps if the fault is the home's alone, and otherwise doubles the load on a failing backend. So
 * it stops once it has failed for several different keys in a row, which a few bad keys do not
 * bring about, and is then tried now and then. Any thread may call it.
 */
final class RetryGate {
  private static final long TRIAL_GAP_NANOS = MILLISECONDS.toNanos(1000);
  private static final int VAIN_KEYS = 8;
  private static final long FORGET_AFTER_NANOS = MILLISECONDS.toNanos(60_000);

  /** By hash, the latest keys to have failed here too since one succeeded, each with when. */
  private final Map<Long, Long> vain = new LinkedHashMap<>();

  private long nextTrialNanos;

  void afterRefusal(Search search, Failure refusal, long nowNanos, Dispatch dispatch) {
    if (search.mayRetry() && admits(search.key.hash(), nowNanos)) {
      search.pooled.fetcher().join(new Retry(search, nowNanos), dispatch);
    } else {
      dispatch.fail(search, refusal);
    }
  }

  private synchronized boolean admits(long hash, long nowNanos) {
    vain.values().removeIf(nanos -> nowNanos - nanos > FORGET_AFTER_NANOS);
    Long failedNanos = vain.get(hash);
    if (vain.size() < VAIN_KEYS) {
      return failedNanos == null || nowNanos - failedNanos >= TRIAL_GAP_NANOS;
    }
    // A hot bad key must not use up every trial.
    if (nowNanos < nextTrialNanos + (failedNanos == null ? 0 : TRIAL_GAP_NANOS)) {
      return false;
    }
    nextTrialNanos = nowNanos + TRIAL_GAP_NANOS;
    return true;
  }

  private synchronized void helped() {
    vain.clear();
  }

  private synchronized void failed(long hash, long triedNanos) {
    vain.remove(hash);
    vain.put(hash, triedNanos);
    if (vain.size() > VAIN_KEYS) {
      vain.remove(vain.keySet().iterator().next());
    }
  }

  /** Waits in a search's place, to see how it ends. */
  private final class Retry extends Waiter {
    private final Search search;
    private final long triedNanos;

    Retry(Search search, long triedNanos) {
      super(search.key, search.oldestNanos, search.expiresNanos);
      this.search = search;
      this.triedNanos = triedNanos;
    }

    @Override
    public FetchCause cause() {
      return FetchCause.RETRY;
    }

    @Override
    public boolean waiting(long nowNanos) {
      return search.waiting(nowNanos);
    }

    @Override
    public void answer(Evidenced answer, long backendNanos) {
      helped();
      search.answer(answer, backendNanos);
    }

    @Override
    public void fail(Failure failure) {
      failed(key.hash(), triedNanos);
      search.fail(failure);
    }
  }
}
