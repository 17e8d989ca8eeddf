package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.StreamSupport;
import javax.cache.Caching;
import javax.cache.configuration.Configuration;
import javax.cache.configuration.MutableConfiguration;
import javax.cache.spi.CachingProvider;
import org.jspecify.annotations.Nullable;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.jcache.JCacheCacheManager;
import org.springframework.context.ApplicationContext;

/**
 * Of the JCaches that Spring Boot would have made, those that read or write through. No other cache
 * can stand in for them. Thread-safe.
 */
final class BootsJCaches implements CacheManager {
  /** Any other may join a cluster, with settings that Spring Boot gives only to its own manager. */
  private static final Set<String> LOCAL_PROVIDERS =
      Set.of("com.github.benmanes.caffeine.jcache.spi", "org.ehcache.jsr107");

  private static final String CUSTOMIZER = "JCacheManagerCustomizer";

  private final JCacheCacheManager all;
  private final Map<String, Optional<Cache>> through = new ConcurrentHashMap<>();

  /** Whether the app has the manager, and so may make a cache at any time. */
  private final boolean isShared;

  private BootsJCaches(JCacheCacheManager all, boolean isShared) {
    this.isShared = isShared;
    this.all = all;
  }

  /** Returns null if the app has no JCaches. */
  static @Nullable CacheManager of(BootsManager boots, ApplicationContext app) {
    var jcaches = app.getBeanProvider(javax.cache.CacheManager.class).getIfUnique();
    boolean isBean = jcaches != null;
    if (!isBean) {
      jcaches = make(boots, app);
    }
    if (jcaches == null) {
      return null;
    }
    JCacheCacheManager all = new JCacheCacheManager(jcaches);
    boots.customize(all, "CacheManagerCustomizer");
    all.afterPropertiesSet();
    return new BootsJCaches(all, isBean || boots.has(CUSTOMIZER));
  }

  private static javax.cache.@Nullable CacheManager make(
      BootsManager boots, ApplicationContext app) {
    CachingProvider provider = providerOf(app);
    if (provider == null) {
      return null;
    }
    String file = app.getEnvironment().getProperty("spring.cache.jcache.config", "");
    Configuration<?, ?> defaults = app.getBeanProvider(Configuration.class).getIfUnique();
    boolean hasSettings = !file.isEmpty() || defaults != null || boots.has(CUSTOMIZER);
    if (!LOCAL_PROVIDERS.contains(provider.getClass().getPackageName())) {
      throw new IllegalStateException(
          "tailblame cannot tell whether the caches of %s read or write through. If any does, make it in a javax.cache.CacheManager bean of your own. If none does, set spring.cache.type=caffeine"
              .formatted(provider.getClass().getName()));
    }
    Properties properties = new Properties();
    boots.customize(properties, "JCachePropertiesCustomizer");
    javax.cache.CacheManager jcaches;
    try {
      jcaches =
          provider.getCacheManager(
              file.isEmpty() ? provider.getDefaultURI() : app.getResource(file).getURI(),
              app.getClassLoader(),
              properties);
    } catch (IOException e) {
      throw new UncheckedIOException("spring.cache.jcache.config cannot be read", e);
    }
    if (hasSettings) { // Otherwise it is the JVM's default manager, which other code may be using.
      boots.onClose(jcaches::close);
    }
    for (String name : boots.names()) {
      if (jcaches.getCache(name) == null) {
        Configuration<?, ?> settings = defaults != null ? defaults : new MutableConfiguration<>();
        jcaches.createCache(name, settings);
      }
    }
    boots.customize(jcaches, CUSTOMIZER);
    return jcaches;
  }

  private static @Nullable CachingProvider providerOf(ApplicationContext app) {
    String named = app.getEnvironment().getProperty("spring.cache.jcache.provider", "");
    if (!named.isEmpty()) {
      return Caching.getCachingProvider(named);
    }
    List<CachingProvider> found =
        StreamSupport.stream(Caching.getCachingProviders().spliterator(), false).toList();
    return found.size() == 1 ? found.get(0) : null;
  }

  @Override
  public @Nullable Cache getCache(String name) {
    if (isShared
        && !through.containsKey(name)
        && (requireNonNull(all.getCacheManager()).isClosed() || all.getCache(name) == null)) {
      return null;
    }
    return through.computeIfAbsent(name, this::find).orElse(null);
  }

  private Optional<Cache> find(String name) {
    return Optional.ofNullable(all.getCache(name))
        .filter(it -> WriteThrough.isSetInJCache(SpringsCaches.undecorated(it)));
  }

  @Override
  public Collection<String> getCacheNames() {
    return all.getCacheNames().stream().filter(name -> getCache(name) != null).toList();
  }
}
