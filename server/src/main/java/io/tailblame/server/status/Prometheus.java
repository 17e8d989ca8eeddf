package io.tailblame.server.status;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;

/**
 * A process's metrics in Prometheus's text format. Any thread may call it.
 *
 * <p>Each scrape fills a new registry, so a backend that has been removed leaves no meter behind.
 * The JVM's meters start at the first scrape.
 */
public final class Prometheus implements AutoCloseable {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private @Nullable PrometheusMeterRegistry jvm;
  private @Nullable JvmGcMetrics collections;

  /** Returns the metrics of the JVM and {@code figures}, and whether the fleet file is in force. */
  public synchronized String scrape(MeterBinder figures, boolean fileInForce) {
    if (jvm == null) {
      jvm = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      collections = new JvmGcMetrics();
      collections.bindTo(jvm);
      new JvmMemoryMetrics().bindTo(jvm);
      new ProcessorMetrics().bindTo(jvm);
      new FileDescriptorMetrics().bindTo(jvm);
      new UptimeMetrics().bindTo(jvm);
    }
    PrometheusMeterRegistry now = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    figures.bindTo(now);
    new Meters(now).gauge("tailblame.file.in.force", fileInForce ? 1 : 0);
    String text = now.scrape() + jvm.scrape();
    now.close();
    return text;
  }

  @Override
  public synchronized void close() {
    if (collections != null) {
      collections.close();
    }
  }
}
