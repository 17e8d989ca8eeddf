package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.Lab;
import io.tailblame.lab.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code simulate --replay}, as a user runs it. */
class ReplayTest {
  private static final double LOG_SECONDS = 1.9;

  @TempDir Path folder;

  @Test
  void withNoWarmUpItServesItsFirstPage() throws IOException {
    Path scenario = Files.writeString(folder.resolve("small.yaml"), Scenarios.SMALL);
    Path pages = folder.resolve("pages.jsonl");
    Files.write(pages, IntStream.range(0, 20).mapToObj(ReplayTest::loggedPage).toList());
    Path json = folder.resolve("scores.json");

    int exit =
        Lab.commandLine()
            .execute(
                "simulate", scenario + "", "--replay=" + pages, "--warmup=0s", "--json=" + json);

    assertThat(exit).isZero();
    JsonNode scores = new ObjectMapper().readTree(json.toFile());
    assertThat(scores.get("failed_pages").asDouble()).isZero();
    assertThat(scores.get("checked_reads").asInt()).isEqualTo(20);
    assertThat(scores.get("lookups_per_second").asDouble() * LOG_SECONDS)
        .as("pages that were scored")
        .isCloseTo(20, within(0.01));
  }

  private static String loggedPage(int number) {
    return """
        {"time": %d.%d, "lookups": [{"backend": "price", "key": %d, "size": 100}]}\
        """
        .formatted(number / 10, number % 10, number);
  }
}
