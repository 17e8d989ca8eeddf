package io.tailblame.spring.cache;

import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static org.springframework.beans.factory.config.BeanDefinition.ROLE_INFRASTRUCTURE;
import static org.springframework.cache.config.CacheManagementConfigUtils.JCACHE_ADVISOR_BEAN_NAME;

import io.tailblame.Tailblame;
import io.tailblame.spring.SpringTransactions;
import io.tailblame.spring.TailblameAutoConfiguration;
import io.tailblame.spring.TailblameProperties;
import java.sql.SQLException;
import java.util.Map;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.support.AbstractBeanFactoryPointcutAdvisor;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigureOrder;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.sql.init.dependency.DependsOnDatabaseInitialization;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.BeanFactoryCacheOperationSourceAdvisor;
import org.springframework.cache.interceptor.CacheAspectSupport;
import org.springframework.cache.interceptor.CacheInterceptor;
import org.springframework.cache.interceptor.CacheOperationSource;
import org.springframework.cache.interceptor.CacheResolver;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;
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
      "org.springframework.boot.transaction.autoconfigure.TransactionAutoConfiguration"
    },
    beforeName = {
      "org.springframework.boot.autoconfigure.cache.CacheAutoConfiguration",
      "org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration"
    })
// A library's manager may keep tenants apart, and must not back off for ours.
@AutoConfigureOrder(Ordered.LOWEST_PRECEDENCE)
@ConditionalOnProperty(PREFIX + ".enabled")
@ConditionalOnBean(CacheAspectSupport.class)
public class CacheableAutoConfiguration {
  /** Spring keeps the first two places for itself. */
  private static final int OUTERMOST = Ordered.HIGHEST_PRECEDENCE + 2;

  private static final String MANAGER = "tailblameCacheManager";
  private static final String JCACHE_SOURCE = "jCacheOperationSource";

  @Bean
  @ConditionalOnProperty(PREFIX + ".change-table")
  @DependsOnDatabaseInitialization
  AppChangeTables tailblameChangeTables(
      TailblameProperties properties, ConfigurableListableBeanFactory beans) throws SQLException {
    require("org.springframework.jdbc.core.JdbcTemplate", "spring-boot-starter-jdbc");
    require("com.zaxxer.hikari.HikariDataSource", "HikariCP");
    require("io.tailblame.sources.support.OpenFeed", "tailblame-source-postgres or -mysql");
    return new AppChangeTables(properties.cacheable(), new AppSources(beans));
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

  @Bean
  static ReplacedManager tailblameReplacedManager() {
    return new ReplacedManager(MANAGER);
  }

  @Bean(MANAGER)
  TailblameCacheManager tailblameCacheManager(
      Tailblame cache,
      TailblameProperties properties,
      Environment environment,
      ObjectProvider<AppChangeTables> table,
      ReplacedManager replaced,
      ServedCaches caches,
      ApplicationContext app) {
    var manager =
        new TailblameCacheManager(
            cache,
            properties.cacheable(),
            environment,
            table.getIfAvailable(),
            replaced,
            new BootsManager(app));
    caches.noteManager(manager);
    return manager;
  }

  @Bean
  @Lazy(false)
  Takeover tailblameTakeover(
      CacheInterceptor springs, ServedCaches caches, ConfigurableListableBeanFactory beans) {
    Takeover takeover =
        new Takeover(caches.managerIn(beans.getBean(MANAGER, CacheManager.class)), springs);
    springs.setCacheResolver(call -> takeover.noting(takeover.resolve(call)));
    springs.setBeanFactory(takeover.noting(beans));
    tellJCache(beans, "cacheManager", takeover.asManager());
    return takeover;
  }

  /** The app may lack the classes of JCache's operations. */
  private static void tellJCache(BeanFactory beans, String property, Object value) {
    if (beans.containsBean(JCACHE_SOURCE)) {
      new BeanWrapperImpl(beans.getBean(JCACHE_SOURCE)).setPropertyValue(property, value);
    }
  }

  @Bean
  SmartInitializingSingleton tailblameRenewalSurvey(
      ServedCaches caches,
      Takeover takeover,
      ConfigurableListableBeanFactory beans,
      CacheOperationSource annotations) {
    return () -> {
      RenewalSurvey survey = new RenewalSurvey(beans, annotations, takeover.oldManagers());
      // The app may write as it stops, so its beans stop first.
      survey.annotatedBeans().forEach(it -> beans.registerDependentBean(MANAGER, it));
      try {
        caches.start(takeover, survey);
      } catch (SQLException e) {
        throw new IllegalStateException("the watched tables could not be read", e);
      }
    };
  }

  /**
   * The actuator refuses a name that two managers have, so it gets ours under the old one's name.
   */
  @Bean
  static BeanPostProcessor tailblameCachesEndpoint() {
    return new BeanPostProcessor() {
      @Override
      @SuppressWarnings("unchecked")
      public Object postProcessBeforeInitialization(Object bean, String name) {
        if (bean.getClass().getName().matches("org\\.springframework\\.boot\\..*\\.CachesEndpoint")
            && new DirectFieldAccessor(bean).getPropertyValue("cacheManagers")
                instanceof Map<?, ?> managers
            && managers.get(MANAGER) instanceof TailblameCacheManager ours
            && managers.containsValue(ours.replaced())) {
          managers.remove(MANAGER);
          ((Map<String, Object>) managers)
              .replaceAll((key, it) -> it.equals(ours.replaced()) ? ours : it);
        }
        return bean;
      }
    };
  }

  @Bean
  static BeanPostProcessor tailblameEvictionHooks() {
    return SpringTransactions.addingToManagers(TransactionEvictions.LISTENER);
  }

  @Bean
  @Role(ROLE_INFRASTRUCTURE)
  static ServedCaches tailblameServedCaches(ConfigurableListableBeanFactory beans) {
    return new ServedCaches(beans);
  }

  @Bean(autowireCandidate = false)
  @Role(ROLE_INFRASTRUCTURE)
  static EarlyEvictions tailblameEarlyEvictions(
      CacheOperationSource annotations, ServedCaches caches) {
    return new EarlyEvictions(annotations, caches);
  }

  @Bean
  @Role(ROLE_INFRASTRUCTURE)
  static Advisor tailblameCallAdvisor(
      BeanFactoryCacheOperationSourceAdvisor springs,
      ServedCaches caches,
      ConfigurableListableBeanFactory beans) {
    // Each of its operations keeps the resolver that there was when its bean was made.
    tellJCache(beans, "cacheResolver", (CacheResolver) caches::resolveForJCache);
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
