package io.tailblame.lab.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.server.config.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageLogFuzzTest {
  @Test
  void aDamagedLogIsRefusedOrReplaysInOrder(@TempDir Path folder) {
    Scenario scenario = Scenarios.withEvents();
    Timeline timeline = new Timeline(scenario);
    Fuzzer.ofText(
            """
            {"time":1.5,"lookups":[{"backend":"price","key":7,"size":9}]}
            {"time":"2025-11-28T09:30:00.125Z","lookups":[{"backend":"review","key":"a","size":70}]}
            """)
        .splicing("-", "0", "e999999999", "e-999999999", "e9999999999", "[", "\"", "\\u", "+99999")
        .thinnedBy(2)
        .refusingWith(ConfigException.class)
        .run(
            input -> {
              Path file = Files.write(folder.resolve("pages.jsonl"), input);
              Workload pages = PageLog.read(file, scenario).replay(scenario, timeline);
              long lastNanos = 0;
              for (PageRequest page = pages.next(); page != null; page = pages.next()) {
                assertThat(page.arrivalNanos()).isGreaterThanOrEqualTo(lastNanos);
                lastNanos = page.arrivalNanos();
                for (int i = 0; i < page.ids().length; i++) {
                  assertThat(pages.sizeBytes(page.backends()[i], page.ids()[i]))
                      .isBetween(1, Value.MAX_BYTES);
                }
              }
            });
  }
}
