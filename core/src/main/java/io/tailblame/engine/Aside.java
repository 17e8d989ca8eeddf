package io.tailblame.engine;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.freshness.UnwatchedFetches;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Tier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a backend that has no source, because its callers load their own misses. Nothing
 * can fetch its keys, so it must be neither pooled nor refreshed. Thread-safe.
 */
public final class Aside {
  /**
   * An entry that was fresh enough.
   *
   * @param sizeBytes what it takes in the store
   * @param evidenceNanos it misses no write that was acknowledged before this instant
   */
  public record FreshEntry(Value value, int sizeBytes, long evidenceNanos) {}

  private final Backend backend;

  public Aside(Backend backend) {
    this.backend = backend;
    backend.freshness.checks().turnOff();
  }

  /** Says which key an operator means by a text. A key must be given back as it is. */
  public void spellKeysBy(Engine engine, UnaryOperator<String> spelling) {
    engine.watch().spellings.put(backend.name(), spelling);
  }

  /** Returns the key's entry, if it was fresh for a deadline after the instant of the lookup. */
  public @Nullable FreshEntry read(Key key, long askedNanos) {
    HeapSink sink = new HeapSink();
    HitSink hit = new HitSink(sink);
    Reading entry = backend.freshness.read(key, hit);
    long untilNanos = askedNanos + backend.settings.deadlineNanos();
    long oldestNanos = untilNanos - backend.pooled.leaseNanos(askedNanos);
    return entry.satisfies(Math.max(oldestNanos, backend.scheduler.wokeNanos()), untilNanos)
            && hit.deliver(backend.packer, key, Tier.HOME)
        ? new FreshEntry(sink.value(), hit.sizeBytes, entry.evidenceNanos())
        : null;
  }

  /** Counts a load as a fetch, until {@link #loadEnded}. */
  public void loadBegan(Key key) {
    backend.recorder.fetching(key, backend.freshness.whyMissed(key));
    backend.recorder.fetchStarted(1);
  }

  public void loadEnded(long tookNanos, boolean failed) {
    backend.recorder.fetchEnded(tookNanos, failed);
    if (failed) { // An exception says nothing about the backend's load.
      backend.recorder.count(Counter.FETCH_ERRORS);
      backend.recorder.count(Counter.FAILED_LOOKUPS);
      backend.recorder.count(Counter.LOOKUP_ERRORS);
    }
  }

  /**
   * Stores a value, unless its key's entry or drop is more recent.
   *
   * @param asOfNanos the value misses no write that was acknowledged before this instant
   * @param spanNanos how long after that the feed may renew it
   */
  public void store(Key key, Value value, long asOfNanos, long spanNanos) {
    backend.packer.timeFetch(value, asOfNanos);
    Value kept = backend.packer.fetched(key, value);
    Evidenced dated = backend.freshness.dateLoad(key, kept, asOfNanos);
    Evidenced arrival = UnwatchedFetches.screen(dated, backend.freshness.feed(), asOfNanos);
    var unused = backend.freshness.admit(key, arrival, spanNanos, Tier.HOME);
  }
}
