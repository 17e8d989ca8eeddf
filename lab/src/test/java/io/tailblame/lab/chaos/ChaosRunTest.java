package io.tailblame.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code bench --chaos}, on real processes of every role. */
class ChaosRunTest {
  private static final String SCENARIO =
      """
      {name: short, seed: 1, servers: 3, cache: 8MB, goal: 150ms, deadline: 500ms, window: 5s,
       warmup: 0s, duration: 35s, pages_per_second: [[0s, 60]], products: {count: 100, zipf: 1},
       backends: [
         {name: stock, lookups: 8, keys: 200, zipf: 0.8, value: 64B, writes_per_second: 40,
          workers: 50, service: 20ms},
         {name: rates, lookups: 4, keys: 50, zipf: 1, value: 2KB, writes_per_second: 20,
          feed: false, workers: 50, service: 2ms}]}
      """;

  private static final String DOWN =
      """
      {name: down, seed: 1, servers: 1, cache: 8MB, goal: 150ms, deadline: 1s, window: 5s,
       warmup: 0s, duration: 5s, pages_per_second: [[0s, 40]], products: {count: 1, zipf: 0},
       backends: [{name: a, lookups: 1, keys: 100000, zipf: 0, value: 64B, workers: 8, service: 1ms}],
       events: [{at: 0s, for: 1h, backends: [a], down: true}]}
      """;

  /** Ten JVMs may be sharing two busy cores, so this finds a lost deadline but not a late one. */
  private static final String SLACK = "2500ms";

  @Test
  @Timeout(300)
  void breaksNoPromise(@TempDir Path directory) throws IOException {
    Path scenario = Files.writeString(directory.resolve("short.yaml"), SCENARIO);
    Path json = directory.resolve("result.json");

    int exitCode =
        Lab.commandLine()
            .execute("bench", scenario.toString(), "--chaos", "--slack=" + SLACK, "--json=" + json);

    assertThat(exitCode).isZero();
    JsonNode result = new ObjectMapper().readTree(json.toFile());
    assertThat(result.get("faults").asInt()).isGreaterThan(15);
    assertThat(result.get("checked_reads").asInt()).isGreaterThan(1000);
  }

  /** A busy machine makes some timeouts late, but a server that miscounts makes them all late. */
  @Test
  @Timeout(300)
  void theMedianTimeoutIsWithinItsDeadlineWithNoSlack(@TempDir Path directory) throws IOException {
    Path scenario = Files.writeString(directory.resolve("down.yaml"), DOWN);
    Path json = directory.resolve("result.json");

    Lab.commandLine()
        .execute("bench", scenario.toString(), "--controllers=0", "--slack=0ms", "--json=" + json);

    JsonNode result = new ObjectMapper().readTree(json.toFile());
    assertThat(result.get("failed_pages").asDouble()).isEqualTo(1);
    assertThat(result.get("longest_page_ms").asInt()).as("pages waited").isGreaterThan(800);
    assertThat(result.findValue("past_deadline").asInt()).as("late pages of 199").isLessThan(100);
  }
}
