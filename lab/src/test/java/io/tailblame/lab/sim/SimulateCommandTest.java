package io.tailblame.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.Lab;
import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.server.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulateCommandTest {
  private final StringWriter errors = new StringWriter();
  private String yaml = Scenarios.SMALL;
  @TempDir Path folder;

  /** In the flags, an at sign stands for the test's folder. */
  private int run(String command, String flags) throws IOException {
    Path file = Files.writeString(folder.resolve("small.yaml"), yaml);
    String[] arguments =
        Stream.concat(Stream.of(command, file.toString()), Stream.of(flags.split(" ", -1)))
            .map(argument -> argument.replace("@", folder + "/"))
            .toArray(String[]::new);
    return Main.run(Lab.commandLine().setErr(new PrintWriter(errors)), arguments);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--policy caffeine --pool off",
        "--policy robinhood --eviction lru --tax 0.1 --tax-period 1s",
        "--policy shared-lru --servers 2 --cache 2MB",
        "--cycle 5s --refresh off",
      })
  void writesEveryScoreAndGuard(String flags) throws IOException {
    assertThat(run("simulate", flags + " --duration 4s --json @out.json")).isZero();
    JsonNode json = new ObjectMapper().readTree(folder.resolve("out.json").toFile());
    assertThat(json.fieldNames())
        .toIterable()
        .contains(
            ("windows_over_goal slow_pages p99_ms miss_ratio turnover_s p50_ms p999_ms"
                    + " worst_server_p99_ms failed_pages longest_breach_s lookups_per_second"
                    + " good_pages_per_second peer_bytes_per_lookup zone_bytes_per_lookup"
                    + " checked_reads max_staleness_ms")
                .split(" ", -1));
    assertThat(json.get("violations")).hasSize(6);
    assertThat(json.get("lookups_per_second").asDouble()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"shared-lru", "static", "robinhood"})
  void aBaselinePrefetchesOnlyWhenToldTo(String policy) throws IOException {
    double plain = priceHits("--policy " + policy);
    assertThat(priceHits("--policy " + policy + " --prefetch off")).isEqualTo(plain);
    assertThat(priceHits("--policy " + policy + " --prefetch on")).isGreaterThan(plain);
  }

  @ParameterizedTest
  @CsvSource({"'', 50ms", "'events: [{at: 1s, for: 1s, restart_servers: 1}]', 10ms"})
  void aLargePoolGathersItsPagesUnlessServersFail(String events, String step) throws IOException {
    yaml += events;
    String flags = "--servers 16 --warmup 0s --duration 2s --json ";
    assertThat(run("simulate", flags + "@default.json")).isZero();
    assertThat(run("simulate", flags + "@given.json --step " + step)).isZero();
    assertThat(folder.resolve("default.json"))
        .hasSameTextualContentAs(folder.resolve("given.json"));
  }

  @Test
  void aReportOfAPooledRunDoesNotSayThatServersDoNotPool() throws IOException {
    assertThat(run("simulate", "--duration 4s --html @out.html")).isZero();
    assertThat(Files.readString(folder.resolve("out.html"))).doesNotContain("not pool");
  }

  @Test
  void aReportShowsTheZones() throws IOException {
    assertThat(run("simulate", "--zones 2 --duration 4s --html @out.html")).isZero();
    assertThat(Files.readString(folder.resolve("out.html"))).contains("\"zone-0\":", "\"zone-1\":");
  }

  @Test
  void aReportChartsThePagesOfAPausedServer() throws IOException {
    yaml += "events: [{at: 1s, for: 4s, pause_servers: 1}]";
    assertThat(run("simulate", "--warmup 0s --duration 8s --html @out.html")).isZero();
    String html = Files.readString(folder.resolve("out.html"));
    JsonNode data = new ObjectMapper().readTree(html.substring(html.indexOf("{\"title\"")));
    assertThat(data.get("measured").findValues("p99_ms")).anyMatch(p99 -> p99.asDouble() > 3000);
  }

  @Test
  void aReportDoesNotAskForSpaceAfterAFaultIfPeersHoldEveryKey() throws IOException {
    yaml =
        """
        name: lost-server
        seed: 1
        servers: 4
        zones: 2
        cache: 16MB
        goal: 150ms
        deadline: 500ms
        window: 5s
        warmup: 25s
        duration: 105s
        pages_per_second: [[0s, 300]]
        products: {count: 20000, zipf: 0.9}
        backends:
          - {name: reviews, lookups: 3, keys: 4000, zipf: 0.6, value: 4KB, value_sigma: 0.3,
             writes_per_second: 1, workers: 48, service: 18ms}
          - {name: small, lookups: 3, keys: 3000, zipf: 0.9, value: 1KB, value_sigma: 0.3,
             writes_per_second: 1, workers: 48, service: 18ms}
        events:
          - {at: 70s, for: 80s, restart_servers: 1}
          - {at: 72s, for: 8s, pause_servers: 1}
        """;
    assertThat(run("simulate", "--html @out.html")).isZero();
    String html = Files.readString(folder.resolve("out.html"));
    JsonNode data = new ObjectMapper().readTree(html.substring(html.indexOf("{\"title\"")));
    JsonNode reviews = data.at("/status/backends/reviews");

    assertThat(reviews.get("fetches_per_second").asDouble()).isPositive();
    assertThat(reviews.get("more_space").asText()).isEqualTo("no");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--html", "--json"})
  @Timeout(60)
  void upRefusesAFileThatItWouldNeverWrite(String flag) throws IOException {
    assertThat(run("up", flag + " @out")).isEqualTo(2);
    assertThat(errors.toString()).contains(flag + ": up sends no pages");
  }

  @Test
  void tailBlameCanBeKeptFromPrefetching() throws IOException {
    assertThat(priceHits("--prefetch off")).isEqualTo(priceHits("--policy shared-lru"));
  }

  /** Returns the mean hit ratio of the backend that is written to, in a cache that never fills. */
  private double priceHits(String flags) throws IOException {
    assertThat(run("simulate", flags + " --pool off --cache 64MB --trace @trace.csv")).isZero();
    return Files.readAllLines(folder.resolve("trace.csv")).stream()
        .filter(row -> row.contains(",price,"))
        .mapToDouble(row -> Double.parseDouble(row.split(",", -1)[6]))
        .average()
        .orElseThrow();
  }

  @Test
  void tracesTheSharesThatItWasGiven() throws IOException {
    assertThat(run("simulate", "--policy static --shares price=0.25 --trace @trace.csv")).isZero();
    assertThat(Files.readAllLines(folder.resolve("trace.csv")))
        .anyMatch(row -> row.startsWith("20.0,review,0.75000,"));
  }

  @Test
  void compareRunsEachContenderAndReusesNoResultOfOtherFlags() throws IOException {
    assertThat(run("compare", "--policies static,static+lru --seeds 7 --results @runs")).isZero();
    assertThat(folder.resolve("runs/small.static+lru.7.json")).content().contains("\"seed\" : 7");
    assertThat(run("compare", "--policies static --seeds 7 --results @runs --flags=--pool=off"))
        .isZero();
    assertThat(folder.resolve("runs/small.static.7.json")).content().contains("\"off\"");
  }

  @Test
  void aColumnsOwnFlagsWinOverThoseForEveryRun() throws IOException {
    String flags = "--policies static --seeds 7 --results @runs --flags=--pool=on";
    assertThat(run("compare", flags + " --also off=--pool=off")).isZero();
    assertThat(folder.resolve("runs/small.static.7.json")).content().doesNotContain("\"off\"");
    assertThat(folder.resolve("runs/small.off.7.json")).content().contains("\"off\"");
  }

  @ParameterizedTest
  @CsvSource({
    "--policy lfu, write one of",
    "--duration 5, --duration: cannot use '5'",
    "--json @missing/out.json, cannot write",
    "--shares tax=0.5, no backend named 'tax'",
    "--cycle 1500ms, whole number of seconds",
    "--eviction lru --prefetch on, add --refresh on",
    "--replay @missing.jsonl, there is no such file",
  })
  void refusesABadFlagBeforeItStarts(String flags, String message) throws IOException {
    assertThat(run("simulate", flags)).isEqualTo(2);
    assertThat(errors.toString()).contains(message);
  }
}
