package io.tailblame.lab.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.sim.SimulateCommand;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import picocli.CommandLine;

class TracesTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int INTERNAL = 1;
  private static final int SERVER = 2;
  private static final int CLIENT = 3;

  @TempDir private Path folder;
  private final List<String> lines = new ArrayList<>();

  /** Adds a span, as an export by itself, and returns its id. */
  private String span(int kind, String parent, long startMs, long tookMs, String... attributes) {
    String id = Integer.toHexString(lines.size());
    var span = JSON.createObjectNode().put("traceId", "1").put("spanId", id).put("kind", kind);
    span.put("parentSpanId", parent)
        .put("startTimeUnixNano", (1_800_000_000_000L + startMs) + "000000")
        .put("endTimeUnixNano", (1_800_000_000_000L + startMs + tookMs) + "000000");
    for (String attribute : attributes) {
      String[] parts = attribute.split("=", 2);
      span.withArray("attributes")
          .addObject()
          .put("key", parts[0])
          .putObject("value")
          .put("stringValue", parts[1]);
    }
    lines.add("{\"resourceSpans\": [{\"scopeSpans\": [{\"spans\": [" + span + "]}]}]}");
    return id;
  }

  private String http(String parent, long startMs, String method, String host, int id) {
    return span(
        CLIENT,
        parent,
        startMs,
        40,
        "http.request.method=" + method,
        "server.address=" + host,
        "url.full=http://" + host + "/" + id,
        "http.response.body.size=500");
  }

  /** A span is exported as it ends, so children come before their parents. */
  private Path file() throws IOException {
    Collections.reverse(lines);
    return Files.writeString(folder.resolve("traces"), "\uFEFF" + String.join("\r\n", lines));
  }

  @Test
  void backendsAreThePagesOwnCallsAndNotThoseFurtherDown() throws IOException {
    String page = span(SERVER, "", 0, 50);
    String call = http(span(INTERNAL, page, 0, 45), 0, "GET", "prices", 1);
    http(span(SERVER, call, 1, 38), 2, "GET", "tax", 1);
    http(page, 10, "GET", "prices", 2);
    http(span(SERVER, "", 10_000, 50), 10_000, "GET", "prices", 1);
    http("", 5000, "PUT", "prices", 1);

    Scenario scenario = ScenarioReader.read("s", Traces.read(file()).scenario().getBytes(UTF_8));

    assertThat(scenario.backends())
        .singleElement()
        .extracting("name", "keys", "valueBytes", "serviceNanos", "workers", "writesPerSecond")
        .containsExactly("prices", 2L, 500, 40_000_000L, 3, 0.1);
  }

  @Test
  void aCachesSpansGiveEveryLookupAndOnlyItsMissesGiveTheSpeed() throws IOException {
    String page = span(SERVER, "", 0, 50);
    String miss = span(INTERNAL, page, 0, 42, "cache.name=Reviews", "cache.key=1");
    http(miss, 1, "GET", "behind", 1);
    span(INTERNAL, page, 0, 0, "cache.name=Reviews", "cache.key=2", "cache.hit=true");

    assertThat(Traces.read(file()).scenario())
        .contains("\"reviews\"", "service: 42.00ms", "keys: 2")
        .doesNotContain("behind");
  }

  @Test
  void pagesAreReplayedAsTheKindsThatTheirSpansName() throws IOException {
    List<String> named = List.of("Checkout", "product", "product", "product");
    for (int page = 0; page < named.size(); page++) {
      http(span(SERVER, "", page, 50, "page.kind=" + named.get(page)), page, "GET", "prices", 1);
    }
    Traces traces = Traces.read(file());

    Scenario scenario = ScenarioReader.read("s", traces.scenario().getBytes(UTF_8));
    Workload pages = traces.pagesFor(scenario).replay(scenario, new Timeline(scenario));

    assertThat(scenario.pages().kinds()).extracting("name").containsExactly("product", "checkout");
    assertThat(List.of(pages.next().kind(), pages.next().kind())).containsExactly(1, 0);
  }

  private void addPages(int count) {
    for (int page = 0; page < count; page++) {
      http(span(SERVER, "", page * 50L, 50), page * 50L, "GET", "prices", page % 50);
    }
  }

  @Test
  void tracesFromHoursBeforeOrAfterTheRestAreLeftOutWithACaveat() throws IOException {
    addPages(200);
    String clean = Traces.read(file()).scenario();
    for (long strayMs : List.of(-7_200_000L, -7_000_000L, 7_200_000L)) {
      http(span(SERVER, "", strayMs, 50), strayMs, "GET", "prices", 1);
    }

    Traces traces = Traces.read(file());

    assertThat(traces.scenario()).isEqualTo(clean);
    assertThat(traces.caveats()).anyMatch(line -> line.startsWith("3 calls are left out"));
  }

  @Test
  void tracesThatAreAllFarApartAreAllKept() throws IOException {
    for (int hour = 0; hour < 5; hour++) {
      http(span(SERVER, "", hour * 3_600_000L, 50), hour * 3_600_000L, "GET", "prices", hour);
    }

    assertThat(Traces.read(file()).scenario()).contains("keys: 5");
  }

  @Test
  void backendsWhoseNamesAScenarioCannotSpellStayApart() throws IOException {
    String page = span(SERVER, "", 0, 50);
    String longName = "a".repeat(70);
    List<String> names = List.of("цены", "опис", "café", "cafè", "_x", longName + 1, longName + 2);
    names.forEach(name -> span(INTERNAL, page, 0, 5, "cache.name=" + name, "cache.key=1"));

    Scenario scenario = ScenarioReader.read("s", Traces.read(file()).scenario().getBytes(UTF_8));

    assertThat(scenario.backends()).hasSameSizeAs(names);
  }

  @Test
  @StdIo
  void thePrintedScenarioNamesTheFlagsThatChangedIt(StdOut out) throws IOException {
    addPages(20);

    new CommandLine(new SimulateCommand()).execute("--replay=" + file(), "--cache", "8MB");

    assertThat(out.capturedLines()).anyMatch(line -> line.matches("# .* --cache 8MB"));
  }

  @Test
  void aSpanThatEndsBeforeItStartsIsRefused() {
    span(SERVER, "", 100, -50);

    assertThatThrownBy(() -> Traces.read(file())).hasMessageContaining("ends before it starts");
  }

  @Test
  void aQueryWhoseParametersWereNotRecordedIsLeftOutByName() throws IOException {
    String page = span(SERVER, "", 0, 50);
    String query = "db.query.text=select * from t where id = ?";
    span(CLIENT, page, 0, 5, "db.collection.name=stock", query);
    span(CLIENT, page, 0, 5, "db.collection.name=notes", query, "db.query.parameter.0=7");

    Traces traces = Traces.read(file());

    assertThat(traces.scenario()).contains("notes").doesNotContain("stock");
    assertThat(traces.caveats()).anyMatch(line -> line.startsWith("stock: 1 calls are left out"));
  }

  @Test
  void tracesWithNothingToReplayAreRefusedThoughTheirSpansFormALoop() {
    span(INTERNAL, "1", 0, 1);
    http(span(INTERNAL, "0", 0, 1), 0, "GET", "prices", 1);

    assertThatThrownBy(() -> Traces.read(file())).hasMessageContaining("no server span");
  }

  @Test
  void damagedTracesAreReadOrRefusedWithAMessage() throws IOException {
    http(span(SERVER, "", 0, 50), 0, "GET", "prices", 1);
    Path file = file();
    byte[] whole = Files.readAllBytes(file);
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      byte[] damaged = whole.clone();
      damaged[random.nextInt(whole.length)] = (byte) "\"{}[],:-09e. x".charAt(random.nextInt(14));
      Files.write(file, damaged);
      try {
        assertThat(Traces.read(file).scenario()).contains("backends:\n  - ");
      } catch (ConfigException e) {
        assertThat(e).hasMessageStartingWith(file.toString());
      }
    }
  }

  @Test
  void aTimeToLiveGivesStaleReadsAndMissesThatAFeedDoesNot() throws IOException {
    addPages(2000);
    IntStream.range(0, 50).forEach(write -> http("", write * 2000L, "PUT", "prices", write));
    Path scores = folder.resolve("scores.json");

    int exit =
        new CommandLine(new SimulateCommand())
            .execute("--replay=" + file(), "--ttl=10s", "--cache=8MB", "--json=" + scores);

    JsonNode ours = JSON.readTree(scores.toFile());
    assertThat(exit).isZero();
    // Each key is read every 2.5 s, so one read in four finds it expired.
    assertThat(ours.at("/present/miss_ratio").asDouble()).isBetween(0.24, 0.26);
    assertThat(ours.at("/present/max_staleness_ms").asDouble()).isBetween(2001.0, 10_000.0);
    assertThat(ours.get("miss_ratio").asDouble()).isLessThan(0.1);
  }
}
