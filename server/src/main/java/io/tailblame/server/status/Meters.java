package io.tailblame.server.status;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;

/** Registers figures that never change, in a registry that lives for one scrape. */
record Meters(MeterRegistry registry, Tags tags) {
  Meters(MeterRegistry registry) {
    this(registry, Tags.empty());
  }

  Meters with(String tag, String value) {
    return new Meters(registry, tags.and(tag, value));
  }

  /** Tags a backend as Micrometer's own cache meters do. */
  Meters backend(String name) {
    return with("cache", name);
  }

  Meters counter(String name, Number total) {
    registry.counter(name, tags).increment(total.doubleValue());
    return this;
  }

  Meters gauge(String name, Number value) {
    Gauge.builder(name, () -> value).tags(tags).register(registry);
    return this;
  }
}
