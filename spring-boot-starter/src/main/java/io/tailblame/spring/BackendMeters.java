package io.tailblame.spring;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.metrics.CacheMetrics;
import io.tailblame.time.Tasks;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;

/** Publishes the cache's meters, and then those of each backend that an edit or the app adds. */
final class BackendMeters implements SmartInitializingSingleton, AutoCloseable {
  private final Engine engine;
  private final CacheMetrics metrics;
  private final ObjectProvider<MeterRegistry> registries;
  private final Set<String> bound = new HashSet<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Tasks.daemons("tailblame-meters"));

  BackendMeters(Engine engine, ObjectProvider<MeterRegistry> registries) {
    this.engine = engine;
    this.metrics = new CacheMetrics(engine);
    this.registries = registries;
  }

  /** Binds late, once the app's beans have added their backends. */
  @Override
  public void afterSingletonsInstantiated() {
    registries.ifUnique(
        registry -> {
          var unusedAtFirst = noteNewBackends();
          metrics.bindTo(registry);
          var unused = Tasks.repeat(thread, 1, 1, SECONDS, () -> bindNewBackends(registry));
        });
  }

  private void bindNewBackends(MeterRegistry registry) {
    if (noteNewBackends()) {
      metrics.bindTo(registry);
    }
  }

  private boolean noteNewBackends() {
    return bound.addAll(engine.backends().stream().map(Backend::name).toList());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
