package io.tailblame.spring.cache;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.support.SimpleCacheManager;

/** Finds the manager that the app's beans would be given but for tailblame's. Thread-safe. */
final class ReplacedManager implements BeanFactoryPostProcessor {
  private final String ours;
  private volatile Supplier<@Nullable CacheManager> finder = () -> null;
  private volatile @Nullable CacheManager found;

  /** Takes the name of tailblame's manager. */
  ReplacedManager(String ours) {
    this.ours = ours;
  }

  /**
   * Makes tailblame's manager the primary, unless the app has several. It may tell those apart by
   * the names of fields alone, which a primary bean would outrank.
   */
  @Override
  public void postProcessBeanFactory(ConfigurableListableBeanFactory beans) {
    List<String> apps =
        Stream.of(beans.getBeanNamesForType(CacheManager.class, true, false))
            .filter(name -> !name.equals(ours) && beans.containsBeanDefinition(name))
            .filter(name -> beans.getBeanDefinition(name).isAutowireCandidate())
            .toList();
    if (apps.size() <= 1) {
      apps.forEach(name -> beans.getBeanDefinition(name).setPrimary(false));
    }
    beans.getBeanDefinition(ours).setPrimary(apps.size() <= 1);
    if (apps.isEmpty()) {
      List<String> caches = List.of(beans.getBeanNamesForType(Cache.class, true, false));
      finder = () -> ofCacheBeans(beans, caches);
    }
    for (String name : apps) {
      if (apps.size() == 1 || beans.getBeanDefinition(name).isPrimary()) {
        // While it is being made, it can be asking for tailblame's caches only to wrap them.
        finder =
            () ->
                beans.isCurrentlyInCreation(name) ? null : beans.getBean(name, CacheManager.class);
      }
    }
  }

  /** Returns the manager that Spring Boot would have made. */
  private static @Nullable CacheManager ofCacheBeans(
      ConfigurableListableBeanFactory beans, List<String> names) {
    if (names.isEmpty() || names.stream().anyMatch(beans::isCurrentlyInCreation)) {
      return null;
    }
    SimpleCacheManager manager = new SimpleCacheManager();
    manager.setCaches(beans.getBeanProvider(Cache.class).stream().toList());
    manager.initializeCaches();
    return manager;
  }

  @Nullable CacheManager get() {
    if (found == null) {
      CacheManager made = finder.get();
      if (made != null) {
        found = made;
      }
    }
    return found;
  }
}
