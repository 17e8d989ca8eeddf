package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small {@code quiet-backend.yaml}: a backend that the pool has made idle must stay idle. */
class QuietBackendTest {
  private static final String SCENARIO =
      """
      name: quiet
      servers: 35
      cache: 20MB
      goal: 70ms
      deadline: 233ms
      window: 5s
      warmup: 360s
      duration: 90s
      pages_per_second: [[0s, 864]]
      products: {count: 81, zipf: 1.19}
      backends:
        - {name: quiet, lookups: 1, keys: 1263, zipf: 1.17, by_product: true, value: 2KB,
           writes_per_second: 0.02, workers: 2, service: 5ms}
        - {name: stream, lookups: 1, keys: 5000000, zipf: 0.5, value: 12KB, workers: 20, service: 4ms}
      events:
        - {at: 160s, for: 23s, every: 76s, backends: [quiet], slowdown: 14.4, ramp: 3s}
      """;

  @TempDir Path folder;

  @Test
  void aQuietBackendsLoadStaysLow() throws IOException {
    Path file = Files.writeString(folder.resolve("quiet.yaml"), SCENARIO);
    Path json = folder.resolve("scores.json");
    Path trace = folder.resolve("trace.csv");
    int exit =
        Lab.commandLine().execute("simulate", file + "", "--json=" + json, "--trace=" + trace);

    assertThat(exit).isZero();
    JsonNode scores = new ObjectMapper().readTree(json.toFile());
    assertThat(scores.get("windows_over_goal").asDouble()).isZero();
    assertThat(
            Files.readAllLines(trace).stream()
                .map(row -> row.split(",", -1))
                .filter(row -> row[1].equals("quiet") && Double.parseDouble(row[0]) > 360)
                .map(row -> Integer.parseInt(row[7])))
        .as("its fetches in each second")
        .isNotEmpty()
        .allMatch(fetches -> fetches < 10);
  }
}
