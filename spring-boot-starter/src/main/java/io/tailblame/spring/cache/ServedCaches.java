package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static org.springframework.beans.factory.annotation.BeanFactoryAnnotationUtils.isQualifierMatch;

import io.tailblame.spring.cache.KnownCopies.Filler;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.AbstractBeanDefinition;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.CachingConfigurer;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperation;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CachePutOperation;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.cache.interceptor.CacheableOperation;
import org.springframework.cache.interceptor.SimpleCacheResolver;
import org.springframework.cache.interceptor.SimpleKeyGenerator;
import org.springframework.util.function.SingletonSupplier;

/**
 * Knows which caches are served, and leads to their backends. It is made before any other bean, so
 * it opens the backends only when the app first uses a cache, or has started. Thread-safe.
 */
final class ServedCaches {
  private static final Logger LOG = LoggerFactory.getLogger(ServedCaches.class);

  private static final String JCACHE_SOURCE = "jCacheOperationSource";

  final AppAnnotations annotations;
  final KnownCopies copies;

  private final ConfigurableListableBeanFactory beans;
  private final SingletonSupplier<CacheableProperties> properties;
  private final SingletonSupplier<CacheInterceptor> interceptor;
  private final Map<String, Boolean> namesDefault = new ConcurrentHashMap<>();
  private volatile @Nullable ManagerFront front;
  private volatile @Nullable Backends backends;
  private volatile boolean mustWaitForStart;
  private volatile boolean started;

  /** The caches that annotations name, as far as the app's beans have shown. */
  private volatile Supplier<Set<String>> named;

  /** Guarded by this object's lock. */
  private final Set<String> toClear = new HashSet<>();

  ServedCaches(
      ConfigurableListableBeanFactory beans,
      CacheableProperties properties,
      CacheOperationSource source) {
    this.beans = beans;
    annotations = new AppAnnotations(beans, source);
    this.properties =
        SingletonSupplier.of(
            () -> properties.caches().isEmpty() ? properties : properties.spelt(annotatedNames()));
    copies =
        new KnownCopies(
            call -> fillersOf(AppAnnotations.typeOf(call)),
            () -> annotations.likelyTypes().flatMap(type -> fillersOf(type).stream()).toList());
    interceptor = SingletonSupplier.of(() -> beans.getBean(CacheInterceptor.class));
    named = SingletonSupplier.of(() -> namesIn(annotations.all(/* mayMakeBeans= */ false)));
  }

  CacheableProperties properties() {
    return properties.obtain();
  }

  /** Returns every name that an annotation has, on a bean that is made or yet to be. */
  private Set<String> annotatedNames() {
    Set<String> names = new HashSet<>();
    annotations
        .likelyTypes()
        .forEach(
            type -> {
              annotations
                  .byMethod(type)
                  .values()
                  .forEach(all -> all.forEach(it -> names.addAll(it.getCacheNames())));
              names.addAll(AppAnnotations.jCacheResultsOf(type).values());
            });
    return names;
  }

  /** Returns the bean that the app gets for one of its managers. Only the default has a front. */
  CacheManager inFrontOf(CacheManager manager, String beanName) {
    if (!defaultManagers().equals(List.of(beanName)) || !PlainKinds.isPlain(manager)) {
      return manager;
    }
    ManagerFront made = new ManagerFront(beanName, manager, this);
    front = made;
    return made.bean;
  }

  /** Returns the managers that come first when one is asked for by its type. */
  private List<String> defaultManagers() {
    List<Predicate<BeanDefinition>> ranks =
        List.of(BeanDefinition::isPrimary, it -> !it.isFallback(), it -> true);
    for (Predicate<BeanDefinition> rank : ranks) {
      List<String> names =
          Stream.of(beans.getBeanNamesForType(CacheManager.class, false, false))
              .filter(
                  name ->
                      beans.containsBeanDefinition(name)
                          && beans.getMergedBeanDefinition(name)
                              instanceof AbstractBeanDefinition it
                          && it.isAutowireCandidate()
                          && it.isDefaultCandidate()
                          && rank.test(it))
              .toList();
      if (!names.isEmpty()) {
        return names;
      }
    }
    return List.of();
  }

  /** Returns whether an annotation's caches are those of the default manager. */
  boolean usesDefaultManager(CacheOperation operation) {
    String manager = operation.getCacheManager();
    return operation.getCacheResolver().isEmpty()
        && (manager.isEmpty() || namesDefault.computeIfAbsent(manager, this::isDefaultManager));
  }

  private boolean isDefaultManager(String qualifier) {
    return defaultManagers().stream()
        .anyMatch(it -> isQualifierMatch(qualifier::equals, it, beans));
  }

  /** Returns those of an annotation's caches that are to be served. */
  Stream<String> namesOf(CacheOperation operation) {
    return usesDefaultManager(operation)
        ? operation.getCacheNames().stream().filter(name -> properties().of(name).enabled())
        : Stream.empty();
  }

  private Set<String> namesIn(List<AppAnnotations.Found> found) {
    return Set.copyOf(found.stream().flatMap(it -> namesOf(it.operation())).toList());
  }

  boolean isWanted(String name) {
    return properties().of(name).enabled()
        && (properties().caches().containsKey(name)
            || named.get().contains(name)
            || isCalled(name));
  }

  /** Returns whether nothing says if a cache holds copies, or data that exists nowhere else. */
  boolean isUndeclared(String name) {
    return !properties().leaveUnnamedCaches()
        && !properties().caches().containsKey(name)
        && !isTurnedOffInOtherSpelling(name)
        && !named.get().contains(name);
  }

  private boolean isTurnedOffInOtherSpelling(String name) {
    return properties().caches().entrySet().stream()
        .anyMatch(
            it ->
                !it.getValue().enabled()
                    && CacheNames.uniform(it.getKey()).equals(CacheNames.uniform(name)));
  }

  /** JCache's annotations, and those of beans that are made late, show only as they are called. */
  private boolean isCalled(String name) {
    CallScope scope = CallScope.ofAnnotation();
    if (scope == null) {
      return false;
    }
    Collection<CacheOperation> springs = annotations.of(scope.call());
    return springs.isEmpty() || springs.stream().flatMap(this::namesOf).anyMatch(name::equals);
  }

  /** Takes a manager as Spring Boot's meters name it, which may be without its last words. */
  boolean isServed(@Nullable String manager, @Nullable String cache) {
    ManagerFront known = front;
    return known != null
        && manager != null
        && cache != null
        && known.beanName.startsWith(manager)
        && known.hasServed(cache);
  }

  boolean hasStarted() {
    return started;
  }

  /** Opens the backends now, unless they need a bean that is being made, as during a migration. */
  void openEarly() {
    if (backends == null && !mustWaitForStart) {
      try {
        backends = beans.getBean(Backends.class);
      } catch (BeansException e) {
        mustWaitForStart = true;
        LOG.warn("Evictions will be sent only once the app has started: {}", e.getMessage());
      }
    }
  }

  /** Returns null if it is too early. The cache is then cleared at the start. */
  @Nullable TailblameCache backendOf(String name) {
    openEarly();
    Backends open = backends;
    if (open == null) {
      synchronized (this) {
        open = backends;
        toClear.add(name);
      }
    }
    return open == null ? null : open.of(name);
  }

  /** Clears a cache that other instances may serve, though this one has not. */
  void clearElsewhere(String name) {
    TailblameCache cache =
        copies.names().contains(name) && properties().of(name).enabled() ? backendOf(name) : null;
    if (cache != null) {
      cache.announce(CacheKey.EVERY_KEY);
    }
  }

  List<TailblameCache> backendsOf(CacheOperation operation) {
    return namesOf(operation).map(this::backendOf).filter(Objects::nonNull).toList();
  }

  boolean hasUsualKeyGenerator() {
    return interceptor.obtain().getKeyGenerator().getClass() == SimpleKeyGenerator.class;
  }

  /**
   * Checks the app's set-up, and starts to renew entries, once all the app's beans are made.
   *
   * @param backendsName the name of that bean
   */
  void start(String backendsName) throws SQLException {
    ManagerFront proven = frontOf(interceptor.obtain().getCacheResolver());
    if (beans.containsBean(JCACHE_SOURCE)) { // The app may lack its class.
      var source = new BeanWrapperImpl(beans.getBean(JCACHE_SOURCE));
      var unused = frontOf((CacheResolver) source.getPropertyValue("cacheResolver"));
    }
    List<AppAnnotations.Found> found = annotations.all(/* mayMakeBeans= */ true);
    Set<String> names = namesIn(found);
    named = () -> names;
    if (!properties().caches().isEmpty()) {
      CacheNames.refuseMisspelt(properties().caches(), annotatedNames(), proven.appsNames());
    }
    proven.requireDeclared();
    copies.start(
        properties().caches().keySet(),
        annotations.types(/* mayMakeBeans= */ true).values().stream()
            .flatMap(type -> fillersOf(type).stream())
            .toList(),
        namesIn(only(CachePutOperation.class, found)));
    RenewalSurvey survey = new RenewalSurvey(beans, found, this);
    Backends open = beans.getBean(Backends.class);
    open.start(names, survey, proven, beans);

    // The app may write as it stops, so its beans stop first.
    Stream.concat(
            found.stream().map(AppAnnotations.Found::bean),
            Stream.of(beans.getDependentBeans(proven.beanName)).filter(this::isApps))
        .forEach(bean -> beans.registerDependentBean(backendsName, bean));
    synchronized (this) {
      backends = open;
      started = true;
      toClear.forEach(name -> open.of(name).announce(CacheKey.EVERY_KEY));
    }
  }

  /** Returns those of a class's cached methods that fill served caches. */
  private List<Filler> fillersOf(Class<?> type) {
    List<Filler> fillers = new ArrayList<>();
    BiConsumer<Method, String> add =
        (method, cache) -> fillers.add(new Filler(cache, SourceSearch.mayHaveOne(type, method)));
    annotations
        .byMethod(type)
        .forEach(
            (method, all) ->
                all.stream()
                    .filter(CacheableOperation.class::isInstance)
                    .flatMap(this::namesOf)
                    .forEach(cache -> add.accept(method, cache)));
    AppAnnotations.jCacheResultsOf(type).forEach(add);
    return fillers;
  }

  private static List<AppAnnotations.Found> only(Class<?> type, List<AppAnnotations.Found> found) {
    return found.stream().filter(it -> type.isInstance(it.operation())).toList();
  }

  /** Spring's own beans evict nothing, and the change table may depend on them. */
  private boolean isApps(String bean) {
    Object made = beans.getSingleton(bean);
    return made != null && !made.getClass().getName().startsWith("org.springframework.");
  }

  /** With {@code proxyBeanMethods = false}, Spring calls that method again, and gets a twin. */
  private boolean isConfigurers(String manager) {
    BeanDefinition definition = beans.getMergedBeanDefinition(manager);
    String owner = definition.getFactoryBeanName();
    return "cacheManager".equals(definition.getFactoryMethodName())
        && owner != null
        && beans.isTypeMatch(owner, CachingConfigurer.class);
  }

  /** Stops the app unless its annotations go straight to the front of a plain manager. */
  private ManagerFront frontOf(@Nullable CacheResolver resolver) {
    Object used = resolver == null ? beans.getBean(CacheManager.class) : resolver;
    ManagerFront known = front;
    if (used instanceof SimpleCacheResolver simple
        && used.getClass() == SimpleCacheResolver.class) {
      if (known != null
          && isConfigurers(known.beanName)
          && PlainKinds.isPlain(simple.getCacheManager())) {
        simple.setCacheManager(known.bean);
      }
      used = simple.getCacheManager();
    }
    if (known != null && known.bean == used) {
      return known;
    }
    String type = used.getClass().getName();
    throw new IllegalStateException(
        used instanceof CacheManager manager && PlainKinds.isPlain(manager)
            ? "tailblame cannot get in front of the %s that the annotations use. Make it a singleton @Bean of this context, mark it @Primary if there are several, and have no BeanPostProcessor depend on it except through @Lazy"
                .formatted(type)
            : "tailblame cannot tell whether %s adds a tenant to its keys, or reads or writes through. If it does neither, have the annotations use a plain CaffeineCacheManager that nothing wraps: for Spring Boot's manager, set spring.cache.type=caffeine. Put any tenant in the key, as with a KeyGenerator. To keep it for some caches, name it as the cacheManager or cacheResolver of their annotations, beside a plain @Primary manager. To keep it for all, unset %s.enabled"
                .formatted(type, PREFIX));
  }
}
