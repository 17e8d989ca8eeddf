package io.tailblame.source;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Distinct keys to fetch from one backend, and the place to put the answers.
 *
 * <p>Any thread may answer, key by key and in any order. Only the first answer for a key counts. A
 * key stays outstanding, and is not fetched again, until it is answered or the lifetime ends.
 * Reasons are shown to clients and logged, so they must hold no value and no secret.
 */
public interface Batch {
  List<Key> keys();

  /** Returns how long the backend may work on this batch. Pass it on if the backend can be told. */
  long lifetimeNanos();

  /**
   * Returns the feed position that this server has reached, if any. A source that can tell that its
   * answer is from an earlier position must fail the fetch.
   */
  @Nullable Position notBefore();

  /**
   * Returns that position even if the feed is {@linkplain Source#pairedWith not the source's own}.
   * It may then follow anything, so a source can use it only as a reason not to have a value
   * renewed. A batch that wraps another must pass this call on.
   */
  default @Nullable Position feedPosition() {
    return notBefore();
  }

  /**
   * Returns whether a feed may renew these values. If none may, a source need not find out when
   * they {@linkplain #answerExpiring expire}.
   */
  default boolean mayBeRenewed() {
    return notBefore() != null;
  }

  /**
   * Returns how fresh the values must be: each must reflect every write that was acknowledged this
   * long before the fetch began. It is 0 for a lookup that skips the cache. A source that cannot
   * meet it should wait, read the primary, or fail the fetch. A lookup that gets an older value
   * fails.
   */
  default long maxAgeNanos() {
    return 0;
  }

  /**
   * Returns whether a lookup that skips the cache waits for it. Not even the promised 2 s then
   * excuse a value from a primary that has just been replaced.
   */
  default boolean hasFreshRead() {
    return false;
  }

  /**
   * Returns how long before the fetch began the source may last have ruled out a failover. That is
   * less for a page with a longer deadline, since its values must be fresh until then. A batch that
   * wraps another must pass this call on.
   */
  default long checkAgeNanos() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns whether it follows a fetch, here or on a peer, that has failed or is overdue. There is
   * no time for a third, so a source that has a choice should read its primary.
   */
  default boolean isRetry() {
    return false;
  }

  /**
   * Returns a copy of this server's entry for a key, however old, or null. A source that can ask
   * its backend whether those bytes are still current may then answer with them.
   */
  default @Nullable Value held(int index) {
    return null;
  }

  /** Returns the fetch's span, if it is being traced. Pass it on if the backend can be told. */
  default @Nullable TraceParent traceParent() {
    return null;
  }

  /** Returns a call whose spans, on whatever thread it runs, belong to this fetch's trace. */
  default <T> Callable<T> inTrace(Callable<T> call) {
    return call;
  }

  /** Gives the current value for the key at {@code index}. */
  void answer(int index, Value value);

  /** Gives a value, and says how fresh it is. A batch that wraps another must pass this call on. */
  default void answer(int index, Value value, Dating dating) {
    Position goodAt = dating.goodAt();
    Position needed = notBefore();
    if (dating.ageNanos() > 0 || (goodAt != null && needed != null && !goodAt.covers(needed))) {
      fail(index, "the value may be behind, and a wrapper of its batch cannot pass that on");
    } else if (dating.doubtful()) {
      answerExpiring(index, value, 0);
    } else if (dating.validForNanos() == Long.MAX_VALUE) {
      answer(index, value);
    } else {
      answerExpiring(index, value, dating.validForNanos());
    }
  }

  /**
   * Gives a value that may end by itself, with no word from the feed, this long after the fetch
   * began. That end is treated as a write.
   */
  void answerExpiring(int index, Value value, long validForNanos);

  /** Fails one key with an error of its own: a {@link Fault#KEY}. */
  void fail(int index, String reason);

  /** Fails one key with an error of its own, and a cause. */
  default void fail(int index, String reason, Throwable cause) {
    fail(index, Fault.KEY, reason, cause);
  }

  /**
   * Fails one key that the backend is not at work on. It may be fetched again at once, but for a
   * {@link Fault#GATEWAY}. A batch that wraps another must pass this call on.
   *
   * @param cause what an embedding app sees, but no client or log does
   */
  default void fail(int index, Fault fault, String reason, @Nullable Throwable cause) {
    fail(index, reason);
  }

  /**
   * Fails one key whose backend has asked for time, as with {@code Retry-After}. Lookups of the key
   * fail for that long, up to 30 s. Once five batches in a row are put off, every miss does. A
   * batch that wraps another must pass this call on.
   */
  default void putOff(int index, String reason, long forNanos) {
    fail(index, Fault.OVERLOAD, reason, null);
  }

  /** Fails every key that has no answer yet, each with a {@link Fault#KEY}. */
  default void failAll(String reason) {
    failAll(Fault.KEY, reason);
  }

  /** Fails every key that has no answer yet. */
  default void failAll(Fault fault, String reason) {
    for (int index = 0; index < keys().size(); index++) {
      fail(index, fault, reason, null);
    }
  }

  /**
   * Says that no more answers will come although the backend may still be at work, as when a
   * connection breaks. Until the lifetime ends, lookups of the unanswered keys fail, and those keys
   * count toward the most fetches in flight.
   */
  void lose(String reason);

  /**
   * Sets what to run if the lifetime ends with keys unanswered, to free what the fetch holds. From
   * just before it runs, answers are ignored.
   */
  void onExpiry(Runnable cancel);

  /**
   * Keeps the unanswered keys outstanding past the lifetime, until {@code stopped} completes. It is
   * for work that may ignore its cancel. A batch that wraps another must pass this call on.
   */
  default void keepKeysUntil(CompletableFuture<?> stopped) {}
}
