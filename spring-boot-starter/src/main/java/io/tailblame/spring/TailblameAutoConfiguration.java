package io.tailblame.spring;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.Tailblame;
import io.tailblame.metrics.CacheMetrics;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;

/** Provides the {@link Tailblame} bean, to which the app adds its backends. */
@AutoConfiguration
@EnableConfigurationProperties(TailblameProperties.class)
public class TailblameAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  Tailblame tailblame(TailblameProperties properties) {
    return Tailblame.builder().capacityBytes(properties.capacity().toBytes()).build();
  }

  @Bean
  @ConditionalOnProperty("tailblame.name")
  Fleet tailblameFleet(Tailblame cache, TailblameProperties properties) {
    return new Fleet(cache.engine(), requireNonNull(properties.name()), properties);
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  static class Metrics {
    /** Binds late, once the app's beans have added their backends. */
    @Bean
    SmartInitializingSingleton tailblameMetrics(
        Tailblame cache, ObjectProvider<MeterRegistry> registries) {
      return () -> registries.ifUnique(new CacheMetrics(cache.engine())::bindTo);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Pages {
    /** Runs early, so that a page's latency is close to what the user saw. */
    private static final int ORDER = Ordered.HIGHEST_PRECEDENCE + 10;

    @Bean
    FilterRegistrationBean<PageFilter> tailblamePageFilter(Tailblame cache) {
      var registration = new FilterRegistrationBean<>(new PageFilter(cache));
      registration.setOrder(ORDER);
      return registration;
    }
  }
}
