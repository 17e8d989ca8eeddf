package io.tailblame.lab.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A small scenario for tests to vary. */
public final class Scenarios {
  public static final long SECOND = 1_000_000_000L;

  public static final String SMALL =
      """
      name: small
      servers: 4
      cache: 1MB
      goal: 150ms
      deadline: 500ms
      window: 2s
      warmup: 4s
      duration: 16s
      pages_per_second: [[0s, 200]]
      products: {count: 500, zipf: 1}
      backends:
        - {name: price, lookups: 3, keys: 500, zipf: 1, by_product: true, value: 100B,
           writes_per_second: 50, write_zipf: 1, workers: 8, service: 2ms}
        - {name: review, on_pages: 0.5, lookups: 2, keys: 5000, zipf: 0.8, value: 4KB,
           value_sigma: 0.5, workers: 8, service: 8ms}
      """;

  private Scenarios() {}

  public static Scenario parse(String yaml) {
    return ScenarioReader.read("test.yaml", yaml.getBytes(UTF_8));
  }

  /** Returns the small scenario with these events, each written without its braces. */
  public static Scenario withEvents(String... events) {
    return parse(
        SMALL + (events.length == 0 ? "" : "events: [{" + String.join("}, {", events) + "}]"));
  }
}
