package io.tailblame.spring.cache;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.AbstractBeanDefinition;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.support.SimpleCacheManager;

/** Finds the manager that the app's beans would be given but for tailblame's. Thread-safe. */
final class ReplacedManager implements BeanFactoryPostProcessor {
  private static final String BOOTS_NAME = "cacheManager";

  private final String ours;
  private volatile Supplier<@Nullable CacheManager> finder = () -> null;
  private volatile @Nullable CacheManager found;
  private volatile boolean isBoots;

  /** Takes the name of tailblame's manager. */
  ReplacedManager(String ours) {
    this.ours = ours;
  }

  /**
   * Makes tailblame's manager the primary, unless the app has several. It may tell those apart by
   * the names of fields alone, which a primary bean would outrank. tailblame's then wins only by
   * its priority, where nothing else decides.
   */
  @Override
  public void postProcessBeanFactory(ConfigurableListableBeanFactory beans) {
    List<String> apps =
        Stream.of(beans.getBeanNamesForType(CacheManager.class, true, false))
            .filter(name -> !name.equals(ours) && beans.containsBeanDefinition(name))
            .filter(
                name ->
                    beans.getMergedBeanDefinition(name) instanceof AbstractBeanDefinition it
                        && it.isAutowireCandidate()
                        && it.isDefaultCandidate())
            .toList();
    if (apps.size() > 1
        || !apps.stream().allMatch(it -> beans.getBeanDefinition(it).isSingleton())) {
      beans.getBeanDefinition(ours).setFallback(true);
      finder = () -> isAnyBeingMade(beans, apps) ? null : springsChoice(beans);
      return;
    }
    beans.getBeanDefinition(ours).setPrimary(true);
    if (apps.isEmpty()) {
      List<String> caches = List.of(beans.getBeanNamesForType(Cache.class, true, false));
      BeanFactory parent = beans.getParentBeanFactory();
      found = parent == null ? null : springsChoice(parent);
      isBoots = found == null && !beans.containsBean("cacheResolver");
      finder = () -> ofCacheBeans(beans, caches);
      if (isBoots && !beans.containsBean(BOOTS_NAME)) {
        beans.registerAlias(ours, BOOTS_NAME);
      }
    } else {
      beans.getBeanDefinition(apps.get(0)).setPrimary(false);
      finder =
          () -> isAnyBeingMade(beans, apps) ? null : beans.getBean(apps.get(0), CacheManager.class);
    }
  }

  private static @Nullable CacheManager springsChoice(BeanFactory beans) {
    CacheManager chosen = beans.getBeanProvider(CacheManager.class).getIfUnique();
    return chosen instanceof TailblameCacheManager ? null : chosen;
  }

  /** Such a bean can be asking for tailblame's caches only to wrap them. */
  private static boolean isAnyBeingMade(ConfigurableListableBeanFactory beans, List<String> names) {
    return names.stream().anyMatch(beans::isCurrentlyInCreation);
  }

  /** Returns the manager that Spring Boot would have made. */
  private static @Nullable CacheManager ofCacheBeans(
      ConfigurableListableBeanFactory beans, List<String> names) {
    if (names.isEmpty() || isAnyBeingMade(beans, names)) {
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

  /** Returns whether Spring Boot may have made it, from its properties and customizers. */
  boolean isBoots() {
    return isBoots;
  }
}
