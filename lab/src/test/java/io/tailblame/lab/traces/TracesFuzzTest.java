package io.tailblame.lab.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tailblame.fuzz.Fuzzer;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.config.ConfigException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TracesFuzzTest {
  private static final String EXPORT =
      """
      {"resourceSpans":[{"scopeSpans":[{"spans":[
      {"spanId":"a","kind":2,"startTimeUnixNano":"1000","endTimeUnixNano":"9000000"},
      {"spanId":"b","parentSpanId":"a","kind":3,"startTimeUnixNano":2000,"endTimeUnixNano":3000000,"attributes":[
      {"key":"db.statement","value":{"stringValue":"GET k"}},{"key":"peer.service","value":{"stringValue":"stock"}}]},
      {"spanId":"c","parentSpanId":"a","startTimeUnixNano":2000,"endTimeUnixNano":5000000,"attributes":[
      {"key":"cache.key","value":{"arrayValue":{"values":[{"stringValue":"7"}]}}},
      {"key":"cache.name","value":{"stringValue":"p"}},{"key":"cache.item_size","value":{"intValue":"90"}}]}]}]}]}
      """;

  @Test
  void aDamagedExportIsRefusedOrGivesAScenarioThatFitsItsPages(@TempDir Path folder) {
    Fuzzer.ofText(EXPORT)
        .splicing(
            "-",
            "0",
            "999999",
            "999999999999",
            "e99",
            "e999999999",
            "e-999999999",
            "null",
            "true",
            ".",
            "\"",
            "[",
            ": ")
        .refusingWith(ConfigException.class)
        .allowingBytes(4 << 20)
        .thinnedBy(5)
        .run(
            input -> {
              Traces traces = Traces.read(Files.write(folder.resolve("traces.json"), input));
              if (traces != null) {
                byte[] text = traces.scenario().getBytes(UTF_8);
                Scenario scenario = ScenarioReader.read("traces", text);
                assertThat(scenario.backends()).hasSizeBetween(1, 2);
                assertDoesNotThrow(() -> traces.pagesFor(scenario));
              }
            });
  }
}
