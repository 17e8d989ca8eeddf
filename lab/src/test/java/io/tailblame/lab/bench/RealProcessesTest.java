package io.tailblame.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.lab.Lab;
import io.tailblame.lab.traffic.Resp;
import io.tailblame.server.Main;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealProcessesTest {
  private static final String SCENARIO =
      """
      name: small
      seed: 1
      servers: 2
      cache: 8MB
      goal: 150ms
      deadline: 500ms
      window: 1s
      warmup: 1s
      duration: 6s
      pages_per_second: [[0s, 50]]
      products: {count: 100, zipf: 1}
      backends:
        - {name: a, lookups: 3, keys: 100, zipf: 1, value: 1KB, value_sigma: 0.5,
           writes_per_second: 20, workers: 8, service: 1ms}
        - {name: b, on_pages: 0.5, lookups: 1, keys: 100000, zipf: 0, value: 100B, feed: false,
           workers: 8, service: 1ms}
      events:
      """;

  @TempDir private Path directory;

  private String scenario(String events) throws IOException {
    return Files.writeString(directory.resolve("small.yaml"), SCENARIO + events).toString();
  }

  @Test
  void benchPlaysEveryKindOfEventAndBreaksNoPromise() throws IOException {
    JsonNode scores =
        bench(
            """
              - {at: 1s, for: 1s, backends: [a], slowdown: 5}
              - {at: 1s, for: 1s, backends: [a], traffic: 2}
              - {at: 1s, for: 1s, backends: [a], writes: 5}
              - {at: 2s, backends: [a], new_keys: 0.5}
              - {at: 2s, for: 2s, backends: [b], down: true}
              - {at: 1s, for: 2s, report_loss: 0.5}
              - {at: 2s, for: 1s, report_delay: 1s, servers: 1}
              - {at: 4s, for: 1s, controller_down: true}
              - {at: 1s, for: 500ms, pause_servers: 1}
              - {at: 4s, for: 2s, restart_servers: 1}
            """,
            "--controllers=1");

    assertThat(scores.get("checked_reads").asLong()).isGreaterThan(100);
    assertThat(scores.get("failed_pages").asDouble()).as("b was down").isBetween(0.05, 0.99);
    assertThat(scores.get("acknowledged_writes").asLong()).isPositive();
    assertThat(scores.get("turnover_s").asDouble()).isPositive();
  }

  @Test
  void aDeployAndASplitBreakNoPromise() throws IOException {
    JsonNode scores =
        bench(
            """
              - {at: 1s, for: 100ms, deploy_servers: 1}
              - {at: 2s, for: 1s, split_servers: 1}
            content: json
            """);

    assertThat(scores.get("failed_pages").asDouble()).isLessThan(0.05);
    assertThat(scores.get("checked_reads").asLong()).isGreaterThan(100);
  }

  @Test
  void faultsOfZonesFeedsAndRelaysBreakNoPromise() throws IOException {
    JsonNode scores =
        bench(
            """
              - {at: 1s, for: 1s, cut_zones: [0, 1]}
              - {at: 1s, for: 3s, backends: [a], feed_down: true}
              - {at: 2s, for: 1s, relays_down: hung}
              - {at: 3s, for: 1s, split_zone: 1}
              - {at: 4s, for: 1s, relays_down: true}
              - {at: 5s, backends: [a], feed_reset: true}
              - {at: 5s, for: 100ms, crash_servers: 1}
            zones: 2
            """);

    assertThat(scores.get("failed_pages").asDouble())
        .as("no page waits for a starting server")
        .isLessThan(0.05);
    assertThat(scores.get("checked_reads").asLong()).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--controllers=1", "--embedded"})
  void eachKindOfPageIsSentItsOwnWayAndScoredByItself(String flag) throws IOException {
    JsonNode scores =
        bench(
            """
              - {at: 3s, for: 2s, backends: [b], down: true}
            retries: {times: 1}
            pages:
              - {name: checkout, share: 0.8, backends: [a], fresh: true}
              - {name: product, share: 0.2, backends: [b]}
            """,
            flag);

    assertThat(scores.get("miss_ratio").asDouble()).as("fresh reads all miss").isGreaterThan(0.7);
    assertThat(scores.at("/kinds/product/retries_per_page").asDouble()).isPositive();
    assertThat(scores.at("/kinds/product/failed_pages").asDouble())
        .isGreaterThan(scores.get("failed_pages").asDouble());
  }

  @ParameterizedTest
  @ValueSource(strings = {"--controllers=1", "--embedded"})
  void theFleetKnowsEachKindsOptionalPartsAndDeadline(String flag) throws IOException {
    JsonNode scores =
        bench(
            """
              - {at: 2s, for: 3s, backends: [b], down: true}
            pages:
              - {name: product, share: 0.7, optional: {b: 50ms}}
              - {name: checkout, share: 0.3, deadline: 1250ms}
            """,
            flag);

    assertThat(scores.at("/kinds/product/thin_pages").asDouble()).isGreaterThan(0.1);
    assertThat(scores.at("/kinds/product/failed_pages").asDouble()).isLessThan(0.1);
    assertThat(scores.at("/kinds/checkout/thin_pages").asDouble()).isZero();
    assertThat(scores.get("longest_page_ms").asLong()).isGreaterThan(1000);
  }

  @Test
  void aFeedThatCarriesValuesBreaksNoPromiseAndSavesFetches() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("carried.yaml"),
            """
            servers: 1
            cache: 8MB
            goal: 150ms
            deadline: 500ms
            warmup: 2s
            duration: 4s
            pages_per_second: [[0s, 20]]
            products: {count: 1, zipf: 0}
            backends:
              - {name: a, lookups: 10, keys: 50, zipf: 0, value: 64B, writes_per_second: 500,
                 write_zipf: 0, feed: values, workers: 50, service: 1ms}
            """);

    JsonNode scores = run(file.toString(), "--controllers=1");

    assertThat(scores.get("max_staleness_ms").asDouble()).isPositive();
    assertThat(scores.get("miss_ratio").asDouble())
        .as("a plain feed gives about 0.2")
        .isLessThan(0.07);
  }

  @Test
  void embeddedServersAreCheckedAndCounted() throws IOException {
    JsonNode scores = bench("  - {at: 1s, for: 1s, backends: [a], slowdown: 5}\n", "--embedded");

    assertThat(scores.get("checked_reads").asLong()).isGreaterThan(100);
    assertThat(scores.get("max_staleness_ms").asDouble()).isPositive();
    assertThat(scores.get("peer_bytes_per_lookup").asDouble()).isPositive();
    assertThat(scores.get("cpu_us_per_lookup").asDouble()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"caffeine+memcached", "hazelcast"})
  void aRivalCachesAndFollowsTheFeeds(String rival) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("fed.yaml"),
            SCENARIO
                .replace(" feed: false,", "")
                .replace("events:", "")
                .replace("second: 20", "second: 5"));

    JsonNode scores = run(file.toString(), "--rival=" + rival);

    long reads = scores.get("checked_reads").asLong();
    assertThat(reads).isGreaterThan(100);
    assertThat(scores.get("policy").asText()).isEqualTo(rival);
    assertThat(scores.get("miss_ratio").asDouble()).isBetween(0.01, 0.5);
    assertThat(scores.get("max_staleness_ms").asDouble()).isPositive();
    assertThat(scores.get("violations").get("stale").asLong()).isLessThan(reads / 5);
  }

  /**
   * Every key fits in a zone's memcached, and hardly any in an app. A fleet with one copy would
   * fetch half of them again. The lost app was the one that deleted the changes.
   */
  @Test
  void memcachedWithACopyInEachZoneOutlastsTheLossOfOne() throws IOException {
    JsonNode scores = run(lostZone(), "--rival=caffeine+memcached", "--near-share=0.0001");

    assertOutlastedTheZone(scores);
    assertThat(scores.get("miss_ratio").asDouble()).isLessThan(0.08);
    assertThat(scores.get("violations").get("stale").asLong())
        .isLessThan(scores.get("checked_reads").asLong() / 20);
  }

  @Test
  void embeddedServersTakeOverTheLostZonesPages() throws IOException {
    assertOutlastedTheZone(run(lostZone(), "--embedded"));
  }

  private static void assertOutlastedTheZone(JsonNode scores) {
    assertThat(scores.get("lookups_per_second").asDouble()).isBetween(800.0, 1200.0);
  }

  private String lostZone() throws IOException {
    String scenario =
        """
        name: lost-zone
        seed: 1
        servers: 2
        zones: 2
        cache: 8MB
        goal: 1s
        deadline: 1500ms
        window: 1s
        warmup: 10s
        duration: 8s
        pages_per_second: [[0s, 50]]
        products: {count: 100, zipf: 1}
        backends:
          - {name: written, lookups: 4, keys: 20, zipf: 0, value: 100B, writes_per_second: 5,
             workers: 8, service: 1ms}
          - {name: still, lookups: 16, keys: 2000, zipf: 0, value: 100B, workers: 32, service: 1ms}
        events:
          - {at: 10s, for: 1h, lose_zone: 0}
        """;
    return Files.writeString(directory.resolve("lost-zone.yaml"), scenario).toString();
  }

  private JsonNode bench(String events, String... flags) throws IOException {
    return run(scenario(events), flags);
  }

  private JsonNode run(String file, String... flags) throws IOException {
    Path json = directory.resolve("scores.json");
    List<String> arguments =
        new ArrayList<>(List.of("bench", file, "--slack=2500ms", "--json=" + json));
    arguments.addAll(List.of(flags));

    assertThat(Main.run(Lab.commandLine(), arguments.toArray(String[]::new))).isZero();

    assertThat(ProcessHandle.current().children()).isEmpty();
    return new ObjectMapper().readTree(json.toFile());
  }

  @Test
  void upServesWhatIsWrittenAndLeavesNoProcessWhenKilled() throws Exception {
    String file = scenario("  - {at: 0s, for: 1h, pause_servers: 1}\n");
    Process up =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Lab.class.getName(),
                "up",
                file,
                "--controllers=0",
                "--directory=" + directory.resolve("kept"),
                "--pool=off")
            .redirectErrorStream(true)
            .start();
    try {
      String said = readUntilReady(up);
      assertThat(directory.resolve("kept/server-1/data")).isDirectory();
      int backend = port(said, ":(\\d+) +backend a");
      int server = port(said, "server-1 .* redis [\\d.]+:(\\d+)");
      assertThat(call(server, "GET", "a:0017")).startsWith("a:17:v0:");
      assertThat(call(backend, "SET", "a:17", "hello")).isEqualTo("+OK");
      while (!call(server, "GET", "a:0017").equals("hello") || up.children().count() < 4) {
        Thread.sleep(50); // Until the write shows, and the shell that pauses server-0 is there.
      }

      List<ProcessHandle> children = up.children().toList();
      up.destroyForcibly();
      for (ProcessHandle child : children) {
        // One that has ended has no command, even if nothing has reaped it.
        while (child.info().command().isPresent()) {
          Thread.sleep(50);
        }
      }
    } finally {
      up.destroyForcibly();
    }
  }

  @Test
  void badFlagsAreRefusedBeforeAnythingStarts() throws IOException {
    String file = scenario("  - {at: 1s, for: 1s, restart_servers: 1}\n");
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(refusal("up", file, "--port=" + taken.getLocalPort())).contains("is in use");
    }
    assertThat(refusal("up", file, "--port=65535")).contains("--port: cannot use 65535");
    assertThat(refusal("bench", file, "--shrink=2")).contains("cache: 4MB is too small");
    assertThat(refusal("bench", file, "--servers-on=127.0.0.1")).contains("go together");
    assertThat(refusal("bench", "../scenarios/larkspur.yaml", "--servers=1000"))
        .contains("use --shrink");
    assertThat(refusal("bench", scenario("  - {at: 1s, relays_down: hung}\n"), "--relays=0"))
        .contains("--relays: cannot use 0");
    assertThat(refusal("demo", "--policy=caffeine")).contains("write one of tail-blame");
  }

  @Test
  @Timeout(30)
  void upLeavesAFleetFileThatItDidNotWrite() throws IOException {
    Path own = Files.createDirectory(directory.resolve("own"));
    Path fleetFile = Files.writeString(own.resolve("fleet.yaml"), "cache: 1GB");
    String file = scenario("  - {at: 1s, for: 1s, pause_servers: 1}\n");

    assertThat(refusal("up", file, "--directory=" + own)).contains("would overwrite " + fleetFile);
    assertThat(fleetFile).hasContent("cache: 1GB");
  }

  @Test
  void aLostZoneIsCheckedAsARestartOfItsServers() throws IOException {
    String file = scenario("  - {at: 1s, for: 1s, lose_zone: 1}\nzones: 2\n");

    assertThat(refusal("bench", file, "--embedded")).contains("no event may stop");
    assertThat(
            refusal(
                "bench",
                file,
                "--port=7000",
                "--servers-on=127.0.0.1,127.0.0.2",
                "--backends-on=127.0.0.1",
                "--load-on=127.0.0.1"))
        .contains("--load-on: list 127.0.0.2");
  }

  @Test
  void aDiskIsRefusedInAnAppOrWhenShrunkTooFar() throws IOException {
    String file = scenario("disk: 1MB\n");
    assertThat(refusal("bench", file, "--embedded")).contains("add --no-disk");

    Files.writeString(
        Path.of(file), Files.readString(Path.of(file)).replaceFirst("cache: \\w+", "cache: 16MB"));
    assertThat(refusal("bench", file, "--shrink=2")).contains("a disk of under 1MB");
  }

  private static String refusal(String... arguments) {
    StringWriter message = new StringWriter();
    assertThat(Main.run(Lab.commandLine().setErr(new PrintWriter(message, true)), arguments))
        .isEqualTo(2);
    return message.toString();
  }

  private static String readUntilReady(Process process) throws IOException {
    BufferedReader lines = process.inputReader(UTF_8);
    StringBuilder said = new StringBuilder();
    for (String line = ""; !line.startsWith("ready"); said.append(line).append('\n')) {
      line = lines.readLine();
      assertThat(line).as("the line after %s", said).isNotNull();
    }
    return said.toString();
  }

  private static int port(String said, String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(said);
    assertThat(matcher.find()).as("%s in %s", pattern, said).isTrue();
    return Integer.parseInt(matcher.group(1));
  }

  private static String call(int port, String... words) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(Resp.request(List.of(words)));
      BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String first = in.readLine();
      return first.startsWith("$") ? in.readLine() : first;
    }
  }
}
