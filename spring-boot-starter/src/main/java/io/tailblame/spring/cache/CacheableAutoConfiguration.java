package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static org.springframework.beans.factory.config.BeanDefinition.ROLE_INFRASTRUCTURE;
import static org.springframework.cache.config.CacheManagementConfigUtils.JCACHE_ADVISOR_BEAN_NAME;

import io.micrometer.core.instrument.config.MeterFilter;
import io.tailblame.Tailblame;
import io.tailblame.spring.SpringTransactions;
import io.tailblame.spring.TailblameAutoConfiguration;
import java.sql.SQLException;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.AbstractBeanFactoryPointcutAdvisor;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigureOrder;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.sql.init.dependency.DependsOnDatabaseInitialization;
import org.springframework.cache.CacheManager;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.cache.interceptor.BeanFactoryCacheOperationSourceAdvisor;
import org.springframework.cache.interceptor.CacheAspectSupport;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Role;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;

/** Serves the annotations of an app that has {@code @EnableCaching}, if its properties say so. */
@AutoConfiguration(
    after = TailblameAutoConfiguration.class,
    // Of two advisors with the same order, the later is the inner. The names are Boot 3's and 4's.
    afterName = {
      "org.springframework.boot.autoconfigure.transaction.TransactionAutoConfiguration",
      "org.springframework.boot.transaction.autoconfigure.TransactionAutoConfiguration",
      "org.springframework.boot.autoconfigure.cache.CacheAutoConfiguration",
      "org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration"
    })
// Libraries declare their managers and wrappers first, as they would without this class.
@AutoConfigureOrder(Ordered.LOWEST_PRECEDENCE)
@ConditionalOnProperty(PREFIX + ".enabled")
@ConditionalOnBean(CacheAspectSupport.class)
public class CacheableAutoConfiguration {
  /** Spring keeps the first two places for itself. */
  private static final int OUTERMOST = Ordered.HIGHEST_PRECEDENCE + 2;

  private static final String BACKENDS = "tailblameBackends";

  @Bean
  @ConditionalOnProperty(PREFIX + ".change-table")
  @DependsOnDatabaseInitialization
  AppChangeTables tailblameChangeTables(ServedCaches caches, ConfigurableListableBeanFactory beans)
      throws SQLException {
    require("org.springframework.jdbc.core.JdbcTemplate", "spring-boot-starter-jdbc");
    require("com.zaxxer.hikari.HikariDataSource", "HikariCP");
    require("io.tailblame.sources.support.OpenFeed", "tailblame-source-postgres or -mysql");
    return new AppChangeTables(caches.properties(), new AppSources(beans));
  }

  static void require(String className, String artifact) {
    if (!ClassUtils.isPresent(className, CacheableAutoConfiguration.class.getClassLoader())) {
      throw new IllegalStateException(PREFIX + ".change-table needs a dependency on " + artifact);
    }
  }

  @Bean
  @ConditionalOnMissingBean(BeanFactoryCacheOperationSourceAdvisor.class)
  static BeanFactoryPostProcessor tailblameRefusalOfAspectJ() {
    return beans -> {
      throw new IllegalStateException(
          "tailblame cannot serve annotations that AspectJ weaves; remove the mode from @EnableCaching, or unset "
              + PREFIX
              + ".enabled");
    };
  }

  /** For an app that lacks Spring Boot's cache starter. */
  @Bean
  @ConditionalOnMissingBean(CacheManager.class)
  static ConcurrentMapCacheManager cacheManager() {
    return new ConcurrentMapCacheManager();
  }

  /** It has no order, so it comes last, and other processors see the manager as it was made. */
  @Bean
  static BeanPostProcessor tailblameManagerFront(ServedCaches caches) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String name) {
        return bean instanceof CacheManager manager ? caches.inFrontOf(manager, name) : bean;
      }
    };
  }

  @Bean(BACKENDS)
  Backends tailblameBackends(
      Tailblame cache,
      ServedCaches caches,
      Environment environment,
      ObjectProvider<AppChangeTables> table) {
    return new Backends(cache, caches, environment, table.getIfAvailable());
  }

  @Bean
  SmartInitializingSingleton tailblameCacheableStart(ServedCaches caches) {
    return () -> {
      try {
        caches.start(BACKENDS);
      } catch (SQLException e) {
        throw new IllegalStateException("the watched tables could not be read", e);
      }
    };
  }

  @Bean
  static BeanPostProcessor tailblameEvictionHooks() {
    return SpringTransactions.addingToManagers(TransactionEvictions.LISTENER);
  }

  @Bean
  @Role(ROLE_INFRASTRUCTURE)
  static ServedCaches tailblameServedCaches(
      ConfigurableListableBeanFactory beans,
      Environment environment,
      CacheOperationSource annotations) {
    CacheNames.refuseUnbound(environment);
    // It is too early for the bean of the properties.
    var properties = Binder.get(environment).bindOrCreate(PREFIX, CacheableProperties.class);
    return new ServedCaches(beans, properties, annotations);
  }

  @Bean(autowireCandidate = false)
  @Role(ROLE_INFRASTRUCTURE)
  static EarlyEvictions tailblameEarlyEvictions(ServedCaches caches) {
    return new EarlyEvictions(caches);
  }

  @Bean
  @Role(ROLE_INFRASTRUCTURE)
  static Advisor tailblameCallAdvisor(
      BeanFactoryCacheOperationSourceAdvisor springs, ConfigurableListableBeanFactory beans) {
    mark(springs);
    if (beans.containsBean(JCACHE_ADVISOR_BEAN_NAME)) {
      mark(beans.getBean(JCACHE_ADVISOR_BEAN_NAME, AbstractBeanFactoryPointcutAdvisor.class));
    }
    EarlyEvictions evictions = beans.getBean("tailblameEarlyEvictions", EarlyEvictions.class);
    return advisor(
        springs,
        OUTERMOST,
        call -> {
          evictions.prepare(call);
          return CallScope.around(call);
        });
  }

  @Bean
  @Role(ROLE_INFRASTRUCTURE)
  static Advisor tailblameEvictionAdvisor(
      BeanFactoryCacheOperationSourceAdvisor springs, ConfigurableListableBeanFactory beans) {
    return advisor(
        springs,
        Ordered.LOWEST_PRECEDENCE,
        beans.getBean("tailblameEarlyEvictions", EarlyEvictions.class));
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterFilter.class)
  static class Metrics {
    /** Spring Boot's meters of a served cache would stay at 0, and can displace tailblame's. */
    @Bean
    MeterFilter tailblameCacheMeterFilter(ServedCaches caches) {
      return MeterFilter.deny(
          id -> caches.isServed(id.getTag("cache.manager"), id.getTag("cache")));
    }
  }

  private static void mark(AbstractBeanFactoryPointcutAdvisor springs) {
    springs.setAdvice(CallScope.marking((MethodInterceptor) springs.getAdvice()));
  }

  private static Advisor advisor(
      BeanFactoryCacheOperationSourceAdvisor springs, int order, MethodInterceptor advice) {
    var advisor = new DefaultPointcutAdvisor(springs.getPointcut(), advice);
    advisor.setOrder(order);
    return advisor;
  }
}
