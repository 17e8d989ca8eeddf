package io.tailblame.internal.watch;

import io.tailblame.data.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One server's memory of recent keys and pages. Any thread may call it.
 *
 * <p>It goes by the time of the engine's last tick, so that no lookup or fetch reads the clock for
 * it. See journal/operators-questions.md.
 */
public final class Watch {
  public final KeySampler reads = new KeySampler();
  public final KeySampler fetches = new KeySampler();
  public final FetchLog fetchLog = new FetchLog();
  public final SlowPages slowPages = new SlowPages();

  /** For each backend whose keys are not what its app passes, turns that into a key. */
  public final Map<String, UnaryOperator<String>> spellings = new ConcurrentHashMap<>();

  private volatile long tickNanos;

  /**
   * Remembers enough to answer an operator. Until then it does the same work in next to no memory,
   * for an engine that nobody can ask, as in a simulation or a warm-up.
   */
  public void keepHistory(long nowNanos) {
    reads.keepHistory(nowNanos);
    fetches.keepHistory(nowNanos);
    fetchLog.keepHistory();
    slowPages.keepHistory();
    tick(nowNanos);
  }

  public void tick(long nowNanos) {
    tickNanos = nowNanos;
    reads.tick(nowNanos);
    fetches.tick(nowNanos);
    slowPages.tick(nowNanos);
  }

  /** Notes that a key is being fetched. */
  public void fetching(String backend, Key key, String cause) {
    int weight = fetches.weightOf(fetchLog.add(backend, key, cause, tickNanos));
    if (weight > 0) {
      fetches.add(backend, key, weight, 0);
    }
  }

  /** Returns the rates of each key that has been sampled lately, in the backends that pass. */
  public Collection<KeyRates> rates(Predicate<String> backends, long nowNanos) {
    Map<KeyRates.Id, KeyRates> rates = new HashMap<>();
    reads.forEach(
        backends,
        nowNanos,
        (backend, key, perSecond, bytes) ->
            add(rates, new KeyRates(backend, key, perSecond, 0, perSecond * bytes, 1)));
    fetches.forEach(
        backends,
        nowNanos,
        (backend, key, perSecond, bytes) ->
            add(rates, new KeyRates(backend, key, 0, perSecond, 0, 1)));
    return rates.values();
  }

  private static void add(Map<KeyRates.Id, KeyRates> rates, KeyRates more) {
    rates.merge(more.id(), more, KeyRates::plus);
  }
}
