package io.tailblame.spring;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.Optional.ofNullable;

import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.OpenTelemetry;
import io.tailblame.PageKind;
import io.tailblame.Tailblame;
import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.metrics.CacheTracing;
import io.tailblame.server.EmbeddedServer;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.spring.PageFilter.QueueWaits;
import io.tailblame.spring.TailblameProperties.Kind;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.catalina.connector.Connector;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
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
import org.springframework.util.unit.DataSize;

/** Provides the {@link Tailblame} bean, to which the app adds its backends. */
@AutoConfiguration
@EnableConfigurationProperties(TailblameProperties.class)
public class TailblameAutoConfiguration {
  private static final String FLEET_FILE = "tailblame.fleet-file";
  private static final DataSize DEFAULT_CAPACITY = DataSize.ofMegabytes(64);

  @Bean
  ServerMemory tailblameMemory(TailblameProperties properties) {
    return new ServerMemory(properties);
  }

  @Bean
  @ConditionalOnMissingBean
  Tailblame tailblame(TailblameProperties properties, ServerMemory memory) {
    if (properties.fleetFile() != null) {
      throw new IllegalStateException(
          FLEET_FILE + " needs a dependency on io.tailblame:tailblame-server");
    }
    DataSize capacity = requireNonNullElse(properties.capacity(), DEFAULT_CAPACITY);
    List<PageKind> kinds = kindsOf(properties);
    Tailblame cache =
        Tailblame.builder().capacityBytes(capacity.toBytes()).store(memory::open).build();
    try {
      cache.setPageKinds(kinds);
    } catch (IllegalArgumentException e) {
      cache.close();
      throw e;
    }
    return cache;
  }

  private static List<PageKind> kindsOf(TailblameProperties properties) {
    return properties.pages().stream().map(Kind::toKind).toList();
  }

  /**
   * Spring destroys it before the app's beans, so it only hands over then: see {@link
   * FleetMembership}.
   */
  @Bean(destroyMethod = "handOver")
  @ConditionalOnProperty("tailblame.name")
  @ConditionalOnMissingBean(type = "io.tailblame.server.EmbeddedServer")
  Fleet tailblameFleet(
      Tailblame cache,
      TailblameProperties properties,
      ServerMemory memory,
      FleetMembership membership) {
    return membership.join(cache, properties, memory);
  }

  @Bean
  static FleetMembership tailblameMembership(ConfigurableListableBeanFactory beans) {
    return new FleetMembership(beans);
  }

  @Bean
  static BeanPostProcessor tailblameTransactionHooks() {
    return SpringTransactions.addingToManagers(OpenTransaction.LISTENER);
  }

  /** A server hands over only the entries that its feeds vouch for, so it must stop before them. */
  @Bean
  SmartInitializingSingleton tailblameStopOrder(ConfigurableListableBeanFactory beans) {
    return () -> {
      for (Class<?> type : List.of(ChangeFeed.class, FeedClient.class, Source.class)) {
        for (String needed : beans.getBeanNamesForType(type, false, false)) {
          Stream.of("tailblameFleet", "tailblameServer")
              .filter(beans::containsBean)
              .forEach(server -> beans.registerDependentBean(needed, server));
        }
      }
    };
  }

  /** Spring reads nested classes first, so these beans displace the cache and the fleet above. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(EmbeddedServer.class)
  @ConditionalOnProperty(FLEET_FILE)
  static class FromFleetFile {
    @Bean
    EmbeddedServer tailblameServer(TailblameProperties properties) {
      EmbeddedServer.Builder server =
          EmbeddedServer.builder(
              requireNonNull(properties.fleetFile()), requireNonNull(properties.name()));
      ofNullable(properties.capacity()).map(DataSize::toBytes).ifPresent(server::capacityBytes);
      ofNullable(properties.stateDirectory()).ifPresent(server::stateDirectory);
      ofNullable(properties.sharedMemory()).ifPresent(server::sharedMemory);
      Optional<TailblameProperties.Cell> cell = ofNullable(properties.cell());
      ofNullable(properties.zone()).ifPresent(server::zone);
      cell.map(TailblameProperties.Cell::name).ifPresent(server::cell);
      cell.map(TailblameProperties.Cell::listen).ifPresent(server::peerListen);
      cell.map(TailblameProperties.Cell::advertise).ifPresent(server::advertise);
      return server.open();
    }

    /** The server closes it, after leaving the fleet. */
    @Bean(destroyMethod = "")
    Tailblame tailblameOfServer(EmbeddedServer server, TailblameProperties properties) {
      server.cache().setPageKinds(kindsOf(properties));
      return server.cache();
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterRegistry.class)
  static class Metrics {
    @Bean
    BackendMeters tailblameMetrics(Tailblame cache, ObjectProvider<MeterRegistry> registries) {
      return new BackendMeters(cache.engine(), registries);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnProperty("tailblame.trace")
  static class Spans {
    @Bean
    SmartInitializingSingleton tailblameTracing(
        Tailblame cache, ObjectProvider<OpenTelemetry> beans) {
      return () ->
          CacheTracing.install(cache.engine(), beans.getIfAvailable(GlobalOpenTelemetry::get));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Pages {
    /** Runs early, so that a page's latency is close to what the user saw. */
    private static final int ORDER = Ordered.HIGHEST_PRECEDENCE + 10;

    @Bean
    PageRoutes tailblamePageRoutes(
        Tailblame cache, TailblameProperties properties, ObjectProvider<PageKindChooser> chooser) {
      return new PageRoutes(
          cache, properties.routes(), chooser.getIfAvailable(() -> request -> null));
    }

    @Bean
    FilterRegistrationBean<PageFilter> tailblamePageFilter(
        PageRoutes routes, ObjectProvider<QueueWaits> waits) {
      var filter = new PageFilter(routes, waits.getIfAvailable(() -> QueueWaits.UNKNOWN));
      var registration = new FilterRegistrationBean<>(filter);
      registration.setOrder(ORDER);
      return registration;
    }

    @Configuration(proxyBeanMethods = false)
    @ConditionalOnClass(Connector.class)
    static class OnTomcat {
      @Bean
      TomcatQueues tailblameTomcatQueues() {
        return new TomcatQueues();
      }
    }
  }
}
