package io.tailblame.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.springframework.aop.framework.autoproxy.AutoProxyUtils.ORIGINAL_TARGET_CLASS_ATTRIBUTE;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.MethodIntrospector.MetadataLookup;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.core.annotation.MergedAnnotations.SearchStrategy;
import org.springframework.util.ClassUtils;

/** Reads Spring's cache annotations on the app's beans. Thread-safe. */
final class AppAnnotations {
  /** One annotation, and where it is. */
  record Found(String bean, Class<?> type, Method method, CacheOperation operation) {}

  private final ConfigurableListableBeanFactory beans;
  private final CacheOperationSource source;

  AppAnnotations(ConfigurableListableBeanFactory beans, CacheOperationSource source) {
    this.beans = beans;
    this.source = source;
  }

  static Class<?> typeOf(MethodInvocation call) {
    return AopProxyUtils.ultimateTargetClass(requireNonNull(call.getThis()));
  }

  Collection<CacheOperation> of(MethodInvocation call) {
    return requireNonNullElse(source.getCacheOperations(call.getMethod(), typeOf(call)), List.of());
  }

  List<Found> all(boolean mayMakeBeans) {
    List<Found> found = new ArrayList<>();
    types(mayMakeBeans)
        .forEach(
            (bean, type) ->
                byMethod(type)
                    .forEach(
                        (method, all) ->
                            all.forEach(it -> found.add(new Found(bean, type, method, it)))));
    return found;
  }

  /** A bean that is not yet made shows only the type that it was declared with. */
  Map<String, Class<?>> types(boolean mayMakeBeans) {
    Map<String, Class<?>> types = new LinkedHashMap<>();
    for (String bean : beans.getBeanDefinitionNames()) {
      Class<?> target =
          beans.getMergedBeanDefinition(bean).getAttribute(ORIGINAL_TARGET_CLASS_ATTRIBUTE)
                  instanceof Class<?> original
              ? original
              : beans.getType(bean, mayMakeBeans);
      if (target != null && source.isCandidateClass(target)) {
        types.put(bean, ClassUtils.getUserClass(target));
      }
    }
    return types;
  }

  /**
   * Returns every class that the app's beans have now, and those that the methods of the beans that
   * are not yet made would construct. It makes no bean.
   */
  Stream<Class<?>> likelyTypes() {
    Stream<Class<?>> unmade =
        Stream.of(beans.getBeanDefinitionNames())
            .filter(bean -> !beans.containsSingleton(bean))
            .map(beans::getMergedBeanDefinition)
            .map(
                it ->
                    it instanceof RootBeanDefinition root ? root.getResolvedFactoryMethod() : null)
            .filter(Objects::nonNull)
            .flatMap(method -> BeanMethods.constructedBy(method).stream());
    return Stream.concat(types(/* mayMakeBeans= */ false).values().stream(), unmade);
  }

  Map<Method, Collection<CacheOperation>> byMethod(Class<?> type) {
    MetadataLookup<Collection<CacheOperation>> operationsOf =
        method -> source.getCacheOperations(method, type);
    return MethodIntrospector.selectMethods(type, operationsOf);
  }

  /** Returns the caches that JCache's {@code CacheResult} names. The app may lack that class. */
  static Map<Method, String> jCacheResultsOf(Class<?> type) {
    MetadataLookup<String> cacheOf =
        method -> {
          String name = jCacheName(method, "CacheResult");
          return "".equals(name) ? jCacheName(method.getDeclaringClass(), "CacheDefaults") : name;
        };
    return MethodIntrospector.selectMethods(type, cacheOf);
  }

  private static @Nullable String jCacheName(AnnotatedElement place, String annotation) {
    return MergedAnnotations.from(place, SearchStrategy.TYPE_HIERARCHY)
        .get("javax.cache.annotation." + annotation)
        .getValue("cacheName", String.class)
        .orElse(null);
  }
}
