package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.CaffeineSpec;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.BeanUtils;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.BeanCreationException;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.DependencyDescriptor;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.util.LambdaSafe;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.support.CompositeCacheManager;
import org.springframework.cache.support.NoOpCacheManager;
import org.springframework.context.ApplicationContext;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.SingletonSupplier;

/**
 * Spring Boot makes no manager once it sees tailblame's. This stands in for it, with the beans that
 * it would have used. An app may lack any of their classes.
 */
final class BootsManager implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BootsManager.class);
  private static final ClassLoader CLASSES = BootsManager.class.getClassLoader();
  private static final String CAFFEINES = "org.springframework.cache.caffeine.CaffeineCacheManager";
  private static final String JCACHES = "javax.cache.CacheManager";
  private static final String REDIS = "org.springframework.data.redis.";

  /** Those of Boot 3 and 4. */
  private static final List<String> PACKAGES =
      List.of(
          "org.springframework.boot.autoconfigure.cache.",
          "org.springframework.boot.cache.autoconfigure.");

  /** The manager's properties, in the types that Spring Boot asks for. */
  private record Wanted(
      ObjectProvider<Caffeine<Object, Object>> caffeine,
      ObjectProvider<CacheLoader<Object, Object>> cacheLoader) {}

  private final ApplicationContext beans;
  private final String type;
  private final List<String> names;

  /** A JCache can be created only once. */
  private final SingletonSupplier<Optional<CacheManager>> jcaches =
      SingletonSupplier.of(this::makeJCaches);

  private volatile Runnable onClose = () -> {};

  BootsManager(ApplicationContext beans) {
    Environment environment = beans.getEnvironment();
    this.beans = beans;
    this.type = environment.getProperty("spring.cache.type", "");
    this.names =
        Binder.get(environment)
            .bind("spring.cache.cache-names", Bindable.listOf(String.class))
            .orElseGet(List::of);
  }

  /** Returns a manager of local caches, in the class that the app expects. */
  CacheManager plain() {
    return type.equalsIgnoreCase("simple") || !ClassUtils.isPresent(CAFFEINES, CLASSES)
        ? new ConcurrentMapCacheManager()
        : BeanUtils.instantiateClass(classOf(CAFFEINES), CacheManager.class);
  }

  /** Returns such a manager for an app that has none of its own. */
  CacheManager customized() {
    refuseGrid(
        "hazelcast",
        "com.hazelcast.spring.cache.HazelcastCacheManager",
        "com.hazelcast.core.HazelcastInstance");
    refuseGrid(
        "infinispan", "org.infinispan.spring.embedded.provider.SpringEmbeddedCacheManager", null);
    CacheManager local = local();
    return jcaches
        .obtain()
        .<CacheManager>map(it -> new CompositeCacheManager(it, local))
        .orElse(local);
  }

  /** Stops an app for which Spring Boot would have made this manager, given such a bean. */
  private void refuseGrid(String kind, String manager, @Nullable String bean) {
    if (type.equalsIgnoreCase(kind)
        || (type.isEmpty()
            && ClassUtils.isPresent(manager, CLASSES)
            && (bean == null
                || (ClassUtils.isPresent(bean, CLASSES)
                    && beans.getBeanNamesForType(classOf(bean)).length > 0))
            && !prefersAnotherToGrids())) {
      throw new IllegalStateException(
          "tailblame cannot tell whether the caches of %s read or write through. If any does, declare a %s bean. If none does, set spring.cache.type=caffeine"
              .formatted(kind, ClassUtils.getShortName(manager)));
    }
  }

  /** Spring Boot tries the app's cache beans first, and then JCache. */
  private boolean prefersAnotherToGrids() {
    return beans.getBeanNamesForType(Cache.class, true, false).length > 0
        || jcaches.obtain().isPresent();
  }

  private Optional<CacheManager> makeJCaches() {
    return mayBe("jcache")
            && ClassUtils.isPresent("javax.cache.Caching", CLASSES)
            && ClassUtils.isPresent("org.springframework.cache.jcache.JCacheCacheManager", CLASSES)
        ? Optional.ofNullable(BootsJCaches.of(this, beans))
        : Optional.empty();
  }

  /** Names the app's JCache managers, if Spring Boot would have served the annotations from one. */
  List<String> jcacheBeans() {
    return mayBe("jcache") && ClassUtils.isPresent(JCACHES, CLASSES)
        ? List.of(beans.getBeanNamesForType(classOf(JCACHES)))
        : List.of();
  }

  private boolean mayBe(String kind) {
    return type.isEmpty() || type.equalsIgnoreCase(kind);
  }

  List<String> names() {
    return names;
  }

  void onClose(Runnable task) {
    onClose = task;
  }

  @Override
  public void close() {
    onClose.run();
  }

  private CacheManager local() {
    String adder = mayBe("redis") ? adderToRedisKeys() : null;
    if (adder != null) {
      LOG.warn(
          "Each cache stores nothing: the settings for Redis may keep callers apart by more than their keys, through {}. Put any tenant in the key, as with a KeyGenerator, and set spring.cache.type=caffeine",
          adder);
      return new NoOpCacheManager();
    }
    CacheManager manager = plain();
    if (!(manager instanceof ConcurrentMapCacheManager)) {
      BeanWrapperImpl settings = new BeanWrapperImpl(manager);
      inject(settings, "cacheLoader");
      if (mayBe("caffeine")) {
        limit(settings);
      }
    }
    if (!names.isEmpty()) {
      new BeanWrapperImpl(manager).setPropertyValue("cacheNames", names);
    }
    customize(manager, "CacheManagerCustomizer");
    return new CompositeCacheManager(manager, plain()); // A list of names need not be complete.
  }

  /** Sets the app's size limit and expiry, for what Caffeine keeps itself. The last one wins. */
  private void limit(BeanWrapperImpl manager) {
    String spec = beans.getEnvironment().getProperty("spring.cache.caffeine.spec", "");
    manager.setPropertyValue("cacheSpecification", spec);
    beans
        .getBeanProvider(CaffeineSpec.class)
        .ifUnique(it -> manager.setPropertyValue("caffeineSpec", it));
    inject(manager, "caffeine");
  }

  /** Only injection heeds the type arguments with which a bean was declared. */
  private void inject(BeanWrapperImpl manager, String property) {
    Field wanted = requireNonNull(ReflectionUtils.findField(Wanted.class, property));
    Object provider =
        beans
            .getAutowireCapableBeanFactory()
            .resolveDependency(new DependencyDescriptor(wanted, false), null);
    ((ObjectProvider<?>) requireNonNull(provider))
        .ifUnique(it -> manager.setPropertyValue(property, it));
  }

  boolean has(String customizer) {
    return PACKAGES.stream()
        .filter(each -> ClassUtils.isPresent(each + customizer, CLASSES))
        .anyMatch(each -> beans.getBeanNamesForType(classOf(each + customizer)).length > 0);
  }

  @SuppressWarnings("unchecked")
  void customize(Object target, String customizer) {
    for (String each : PACKAGES) {
      if (ClassUtils.isPresent(each + customizer, CLASSES)) {
        Class<Object> kind = (Class<Object>) classOf(each + customizer);
        Method method =
            requireNonNull(BeanUtils.findMethodWithMinimalParameters(kind, "customize"));
        LambdaSafe.callbacks(kind, beans.getBeanProvider(kind).orderedStream().toList(), target)
            .invoke(it -> ReflectionUtils.invokeMethod(method, it, target));
      }
    }
  }

  /** Names any of the app's code that would have had a hand in Redis's keys. */
  private @Nullable String adderToRedisKeys() {
    if (!ClassUtils.isPresent(REDIS + "cache.RedisCacheManager", CLASSES)) {
      return null;
    }
    List<Object> settings =
        new ArrayList<>(
            beans.getBeanProvider(classOf(REDIS + "cache.RedisCacheConfiguration")).stream()
                .toList());
    try {
      Object builder =
          BeanUtils.instantiateClass(
              classOf(REDIS + "cache.RedisCacheManager$RedisCacheManagerBuilder"));
      List<String> usualConverters = convertersOf(defaultsOf(builder));
      @SuppressWarnings("unchecked")
      var byName = (Map<String, Object>) requireNonNull(field(builder, "initialCaches"));
      names.forEach(name -> byName.put(name, defaultsOf(builder)));
      customize(builder, "RedisCacheManagerBuilderCustomizer");
      settings.add(defaultsOf(builder));
      settings.addAll(byName.values());
      if (!settings.stream().map(BootsManager::convertersOf).allMatch(usualConverters::equals)) {
        return "a key converter";
      }
      return Stream.<Stream<?>>of(
              beans.getBeanProvider(classOf(REDIS + "connection.RedisConnectionFactory")).stream(),
              Stream.ofNullable(field(builder, "cacheWriter")),
              settings.stream().flatMap(BootsManager::makersOfKeys))
          .flatMap(makers -> makers)
          .map(maker -> AopProxyUtils.ultimateTargetClass(maker).getName())
          .filter(name -> !name.startsWith(REDIS) && !name.startsWith("org.redisson."))
          .findFirst()
          .orElse(null);
    } catch (BeanCreationException tooSoon) {
      throw tooSoon;
    } catch (RuntimeException e) {
      return "a setting that cannot be read (%s)".formatted(e.getMessage());
    }
  }

  private static Object defaultsOf(Object builder) {
    return requireNonNull(field(builder, "defaultCacheConfiguration"));
  }

  /** A conversion service lists its converters only in its text, with their hash codes. */
  private static List<String> convertersOf(Object settings) {
    return String.valueOf(field(settings, "conversionService"))
        .replaceAll("@\\p{XDigit}+", "")
        .lines()
        .sorted()
        .toList();
  }

  private static Stream<Object> makersOfKeys(Object settings) {
    Object writer =
        requireNonNull(
            new BeanWrapperImpl(settings).getPropertyValue("keySerializationPair.writer"));
    return Stream.of(field(settings, "keyPrefix"), field(writer, "serializer"))
        .flatMap(Stream::ofNullable);
  }

  private static @Nullable Object field(Object owner, String name) {
    return new DirectFieldAccessor(owner).getPropertyValue(name);
  }

  private static Class<?> classOf(String name) {
    return ClassUtils.resolveClassName(name, CLASSES);
  }
}
