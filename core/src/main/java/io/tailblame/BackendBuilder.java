package io.tailblame;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.data.Value;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Source;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Describes a backend. Set what differs from the defaults, then call one of the {@code build}
 * methods, which adds it to the cache.
 *
 * @param <V> the type of its values
 */
public final class BackendBuilder<V> {

  private static final int MAX_BLOCKING_LOADS = 64;

  private final Tailblame cache;
  private final Codec<V> codec;
  private BackendSettings settings;
  private String version = "";
  private ToLongFunction<? super V> versionOf = value -> Value.NO_VERSION;

  BackendBuilder(Tailblame cache, String name, Codec<V> codec) {
    this.cache = cache;
    this.codec = codec;
    this.settings = BackendSettings.of(name, batch -> batch.failAll("it has no source"));
  }

  /**
   * Sets the feed that tells which keys have changed. <b>Without one, nothing stays cached for as
   * long as 2 s</b>, since nothing else can show that a value is still current. For values that
   * never change, give {@link ChangeFeed#immutable}.
   */
  public BackendBuilder<V> feed(ChangeFeed feed) {
    settings = settings.withFeed(feed);
    return this;
  }

  /**
   * Sets the time within which a lookup is answered or fails. The default is 500 ms.
   *
   * @throws IllegalArgumentException if it is over 1.5 s, which would leave no time to cache in
   */
  public BackendBuilder<V> deadline(Duration deadline) {
    settings = settings.withDeadlineNanos(deadline.toNanos());
    return this;
  }

  /**
   * Lets values be served for longer than 2 s after a write has replaced them. With no feed, a
   * value then stays cached for that long, less the deadline.
   *
   * @throws IllegalArgumentException unless it is from 2 s to 24 h
   */
  public BackendBuilder<V> maxStaleness(Duration bound) {
    settings = settings.withMaxStalenessNanos(NANOSECONDS.convert(bound));
    return this;
  }

  /** Sets the most keys that this server fetches from the backend at once. The default is 256. */
  public BackendBuilder<V> maxFetches(int maxFetches) {
    settings = settings.withMaxFetches(maxFetches);
    return this;
  }

  /**
   * Sets how long a fetch may go on, waited for or not, before it is cancelled. Its key may then be
   * fetched again, once the loader has returned. The default is 2 s.
   */
  public BackendBuilder<V> fetchLifetime(Duration lifetime) {
    settings = settings.withFetchLifetimeNanos(lifetime.toNanos());
    return this;
  }

  /**
   * Sets whether the backend's keys and values may go to other servers. By default they may, but a
   * loader's only if it has a {@link #version}. Either way, a relay that serves its feed sees the
   * keys that change.
   */
  public BackendBuilder<V> pooled(boolean pooled) {
    settings = settings.withPooled(pooled);
    return this;
  }

  /**
   * Names the form of the values. Change it whenever the loader or the codec starts to give other
   * bytes for the same data: servers with different versions do not read from each other. A
   * loader's entries are pooled, and outlive a restart of the server, only if it has a version.
   */
  public BackendBuilder<V> version(String version) {
    this.version = version;
    return this;
  }

  /**
   * Says how to read the {@linkplain Value#withVersion version} of a value that the loader gives,
   * such as its row's. The feed can then {@linkplain io.tailblame.source.CarriedValue carry} later
   * values, which saves loading them.
   */
  public BackendBuilder<V> valueVersion(ToLongFunction<? super V> versionOf) {
    this.versionOf = versionOf;
    return this;
  }

  /** Adds the backend, read through a source such as those for HTTP, PostgreSQL and Redis. */
  public BackendCache<V> buildOn(Source source) {
    settings = settings.withSource(source);
    return add(null);
  }

  /** Adds the backend, read one key to a call, with up to 64 calls at once. */
  public BackendCache<V> build(Loader<V> loader) {
    return addLoader(
        keys -> {
          Map<String, @Nullable V> values = new HashMap<>(2);
          for (String key : keys) {
            values.put(key, loader.load(key));
          }
          return completedFuture(values);
        },
        Concurrency.ofKeys(MAX_BLOCKING_LOADS));
  }

  /** Adds the backend, read one batch of misses to a call, with up to 64 calls at once. */
  public BackendCache<V> buildBulk(BulkLoader<V> loader) {
    return addLoader(
        keys -> completedFuture(loader.loadAll(keys)), Concurrency.ofBatches(MAX_BLOCKING_LOADS));
  }

  /** Adds the backend, read one batch of misses to a call, which holds no thread while it waits. */
  public BackendCache<V> buildAsync(AsyncBulkLoader<V> loader) {
    return addLoader(loader::loadAll, Concurrency.UNLIMITED);
  }

  private BackendCache<V> addLoader(LoaderSource.Load<V> load, Concurrency concurrency) {
    return add(calls -> new LoaderSource<>(calls, load, codec, versionOf, concurrency));
  }

  private BackendCache<V> add(@Nullable Function<AppCalls, Source> loader) {
    Backend backend = cache.addBackend(cache.opener.open(settings, version, loader));
    return new BackendCache<>(cache, backend, codec, /* byName= */ false);
  }
}
