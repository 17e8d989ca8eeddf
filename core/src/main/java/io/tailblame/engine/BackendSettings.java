package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import org.jspecify.annotations.Nullable;

/**
 * How a server uses one backend. Start from {@link #of}.
 *
 * @param feed its changes. Without one, no entry is served once it is 2 s old.
 * @param deadlineNanos a lookup is answered, or fails, within this time
 * @param maxFetches the most keys outstanding at the backend from this server. Further misses wait.
 * @param fetchLifetimeNanos how long the backend may work on a fetch before it is given up
 * @param pooled whether its keys and values may go to other servers
 * @param refresh whether entries that have changed, or will soon expire, are fetched ahead of need.
 *     Spot checks are made either way.
 */
public record BackendSettings(
    String name,
    Source source,
    @Nullable ChangeFeed feed,
    long deadlineNanos,
    int maxFetches,
    long fetchLifetimeNanos,
    boolean pooled,
    boolean refresh) {
  /** A value must stay fresh until its lookup's deadline, and a feed needs the rest of the 2 s. */
  public static final long MAX_DEADLINE_NANOS = MILLISECONDS.toNanos(1500);

  public BackendSettings {
    if (deadlineNanos <= 0 || deadlineNanos > MAX_DEADLINE_NANOS) {
      throw new IllegalArgumentException(
          "backend %s: a deadline of %d ms cannot keep values under 2 s old; use 1 to %d ms"
              .formatted(
                  name,
                  NANOSECONDS.toMillis(deadlineNanos),
                  NANOSECONDS.toMillis(MAX_DEADLINE_NANOS)));
    }
    if (maxFetches < 1) {
      throw new IllegalArgumentException("backend " + name + ": allow at least 1 fetch in flight");
    }
    if (fetchLifetimeNanos <= 0) {
      throw new IllegalArgumentException("backend " + name + ": a fetch's lifetime must be over 0");
    }
  }

  /** Returns the defaults: no feed, 500 ms, 256 fetches that live 2 s, pooled, and refreshed. */
  public static BackendSettings of(String name, Source source) {
    return new BackendSettings(
        name, source, null, MILLISECONDS.toNanos(500), 256, MILLISECONDS.toNanos(2000), true, true);
  }

  public BackendSettings withSource(Source source) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withFeed(@Nullable ChangeFeed feed) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withDeadlineNanos(long deadlineNanos) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withMaxFetches(int maxFetches) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withFetchLifetimeNanos(long fetchLifetimeNanos) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withPooled(boolean pooled) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }

  public BackendSettings withRefresh(boolean refresh) {
    return new BackendSettings(
        name, source, feed, deadlineNanos, maxFetches, fetchLifetimeNanos, pooled, refresh);
  }
}
