package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server as a process of its own, under a supervisor that is not on its best behaviour. */
@EnabledOnOs(OS.LINUX)
class StartAndStopTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @TempDir(factory = ReattachTest.InSharedMemory.class)
  Path place;

  private final Resources running = new Resources();
  private Path output;
  private List<String> whenReady;

  @BeforeEach
  void writeFile() throws IOException {
    output = place.resolve("output");
    Files.writeString(
        place.resolve("fleet.yaml"),
        "{cache: 8MB, deadline: 1.5s, backends: [{name: a, type: shelf, source: {label: a}}]}");
  }

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void aStopInTheMiddleOfAStartKeepsTheCache() throws Exception {
    String id = "--id=" + place.getFileName();
    Process first = launch("exec \"$@\" 2>&1", id);
    assertThat(connect().call("GET", "a:1")).isNull();
    terminate(first);

    Process second = launch("exec \"$@\" 2>&1", id);
    await().atMost(LONG).until(() -> output().contains("Reattached"));
    terminate(second);

    launch("exec \"$@\" 2>&1", id);
    assertThat(connect().call("INFO")).asString().containsPattern("backend_a:.*entries=1,");
  }

  @Test
  void aLogThatNobodyReadsHoldsUpNeitherLookupsNorAStop() throws Exception {
    Process server = launch("timeout 1 cat /dev/zero >&2; exec \"$@\"", "--id=s");

    assertThat(connect().call("GET", "a:1")).isNull();
    terminate(server);
  }

  @Test
  void aHostWhoseNameDoesNotResolveStillStarts() throws Exception {
    Files.writeString(place.resolve("hosts"), "");
    Files.writeString(
        place.resolve("fleet.yaml"), "secret: 0123456789abcdef\ncache: 8MB\nbackends: []");
    String hostName = Programs.run("uname", "-n").strip();

    launch(
        "JAVA_TOOL_OPTIONS=-Djdk.net.hosts.file=hosts exec \"$@\" 2>&1", "--peer-listen=0.0.0.0:0");

    await().atMost(LONG).until(() -> output().matches("(?s).*(ready on|tailblame: ).*"));
    assertThat(output()).contains("Server " + hostName + ":0 has", "ready on");
  }

  @Test
  void aStateDirectoryThatCannotBeMadeStopsNoStart() throws Exception {
    launch("exec \"$@\" 2>&1", "--state=fleet.yaml/state");

    await().atMost(LONG).until(() -> output().matches("(?s).*(ready on|tailblame: ).*"));
    assertThat(output()).contains("ready on");
    assertThat(connect().call("GET", "a:1")).isNull();
  }

  @Test
  void theKernelHasRoomForACrowdOfClientsBeforeTheFirstComes() throws Exception {
    Process server = launch("ulimit -n 1024; exec \"$@\" 2>&1", "--id=s");

    assertThat(connect().call("GET", "a:1")).isNull();
    assertThat(Path.of("/proc/" + server.pid() + "/status")).content().contains("FDSize:\t1024");
  }

  @Test
  void aStopCutsTheWarmUpShort() throws Exception {
    Process server =
        launch("JAVA_TOOL_OPTIONS=-Xint TAILBLAME_WARM_UP=1h exec \"$@\" 2>&1", "--id=s");
    await()
        .atMost(LONG)
        .untilAsserted(() -> assertThat(place).isDirectoryRecursivelyContaining("glob:**.cache"));

    server.toHandle().destroy();

    assertThat(server.waitFor(30, SECONDS)).isTrue();
  }

  @Test
  void aWarmUpThatIsNoDurationIsRefusedByName() throws Exception {
    launch("TAILBLAME_WARM_UP=soon exec \"$@\" 2>&1", "--id=s").waitFor(LONG.toSeconds(), SECONDS);

    assertThat(output()).contains("TAILBLAME_WARM_UP: write a duration with its unit");
  }

  @Test
  void warmingUpTheRedisClientLogsNoWarning() throws Exception {
    useRedis();

    launch("exec \"$@\" 2>&1", "--id=s");

    assertThat(connect().call("GET", "a:1")).isNull();
    assertThat(output()).doesNotContain("WARN", "ERROR");
  }

  private void useRedis() throws Exception {
    Child redis = running.own(new Child());
    redis.start(List.of("redis-server", "--bind", "127.0.0.1", "--port", "" + redis.port()));
    Files.writeString(
        place.resolve("fleet.yaml"),
        "{cache: 8MB, backends: [{name: a, type: redis, source: {url: 'redis://127.0.0.1:%d'}}]}"
            .formatted(redis.port()));
  }

  /** A feed's timers get more compiled the longer the pages take. An idle twin shows which. */
  @Test
  void aServerThatHasFinishedWarmingUpHasLittleLeftToCompile() throws Exception {
    useRedis();
    launchLoggingTo("idle", "45s");
    connect();

    List<String> byPages = new ArrayList<>(compiledAfterAWarmUpOf("45s"));

    List<String> byTimers = new ArrayList<>(compilations("idle"));
    byTimers.removeAll(Set.copyOf(whenReady));
    Set.copyOf(byTimers).forEach(byPages::remove);
    assertThat(byPages).hasSizeLessThan(80);
  }

  @Test
  void aServerThatHasFinishedWarmingUpHasLittleLeftToOptimise() throws Exception {
    useRedis();
    assertThat(compiledAfterAWarmUpOf("45s").stream().filter(StartAndStopTest::isOptimised).count())
        .isLessThan(70);
  }

  /** It has the usual limit of 45 s, and no core for that long. */
  @Test
  @Timeout(300)
  @ExpectedToFail(
      value = "a server that is short of cores reaches the warm-up's limit, and is ready anyway",
      withExceptions = AssertionError.class)
  void aServerWhoseWarmUpReachedItsLimitHasLittleLeftToCompile() throws Exception {
    useRedis();
    Process server = launchLoggingTo("compiled", "");
    await()
        .atMost(LONG)
        .ignoreExceptions()
        .until(() -> compilations("compiled").toString().contains("server.Rehears"));
    String starve = "kill -STOP %1$d && sleep 45 && kill -CONT %1$d".formatted(server.pid());
    new ProcessBuilder("sh", "-c", starve).start().waitFor();

    assertThat(compiledOnceReady().size()).isLessThan(100);
  }

  private List<String> compiledAfterAWarmUpOf(String limit) throws Exception {
    launchLoggingTo("compiled", limit);
    return compiledOnceReady();
  }

  private List<String> compiledOnceReady() throws Exception {
    RawClient client = connect();
    whenReady = compilations("compiled");
    assertThat(whenReady).anyMatch(StartAndStopTest::isOptimised);

    for (int page = 0; page < 3000; page++) {
      client.send("MGET" + (" a:" + page).repeat(25) + " a:hot".repeat(25) + "\r\n");
      client.read();
    }

    List<String> all = compilations("compiled");
    return all.subList(whenReady.size(), all.size());
  }

  private Process launchLoggingTo(String log, String warmUp) throws IOException {
    Files.copy(Path.of("../jvm/server.options"), place.resolve(log + ".options"));
    return launch(
        "JDK_JAVA_OPTIONS='@%1$s.options -Xlog:nmethod+install:file=%1$s:none' TAILBLAME_WARM_UP=%2$s exec \"$@\""
            .formatted(log, warmUp),
        "--id=" + log);
  }

  private List<String> compilations(String log) throws IOException {
    return Files.readAllLines(place.resolve(log));
  }

  private static boolean isOptimised(String line) {
    return line.contains("(4)");
  }

  /** Runs a shell script, whose arguments are the server's command. */
  private Process launch(String script, String flag) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
    command.addAll(Child.java(Main.class));
    command.addAll(List.of("server", "fleet.yaml", "--listen=0", "--shared-memory=" + place, flag));
    ProcessBuilder builder = new ProcessBuilder(command).directory(place.toFile());
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.redirectOutput(output.toFile()).start();
    running.own(() -> process.destroyForcibly().waitFor());
    return process;
  }

  private RawClient connect() throws IOException {
    await().atMost(LONG).until(() -> output().matches("(?s).*ready on \\S+\n.*"));
    String port = output().replaceAll("(?s).*ready on \\S+:(\\d+).*", "$1");
    return running.own(new RawClient(Integer.parseInt(port)));
  }

  private static void terminate(Process server) throws InterruptedException {
    server.toHandle().destroy();
    assertThat(server.waitFor(LONG.toSeconds(), SECONDS)).isTrue();
    assertThat(server.exitValue()).isEqualTo(143);
  }

  private String output() throws IOException {
    return new String(Files.readAllBytes(output), UTF_8);
  }
}
