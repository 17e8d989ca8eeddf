package io.tailblame.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.sources.testkit.Child;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the manual's commands for Kubernetes and systemd through the launcher. They are as written,
 * but that paths lead into a scratch directory and each port stands for a free one.
 */
@EnabledOnOs(OS.LINUX)
class RecipesTest {
  private static final Path HOME = Path.of("..").toAbsolutePath().normalize();
  private static final String SECRET = "0123456789abcdef";

  /** Only a port that is open to other machines answers here. */
  private static final String OUTSIDE = "127.0.0.2";

  @TempDir(factory = ReattachTest.InSharedMemory.class)
  Path root;

  private final Resources running = new Resources();
  private final Map<String, Integer> ports = new HashMap<>();
  private final Map<String, String> environment = new HashMap<>();

  @BeforeEach
  void install() throws IOException {
    Files.writeString(
        Files.createDirectories(root.resolve("etc/tailblame")).resolve("fleet.yaml"),
        """
        cache: 8MB
        secret: ${TAILBLAME_SECRET}
        relays: [1]
        backends: [{name: a, type: shelf, source: {label: a}, feed: direct}]
        """);
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath());
    new JarOutputStream(Files.newOutputStream(root.resolve("all.jar")), manifest).close();
    environment.put("TAILBLAME_LIB", root.toString());
    environment.put("TAILBLAME_JAVA_OPTS", "-Xmx128m");
    environment.put("JAVA_HOME", System.getProperty("java.home"));
    environment.put("TAILBLAME_SECRET", SECRET);
  }

  private static String classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toUri().toString())
        .collect(joining(" "));
  }

  @AfterEach
  void stop() {
    running.close();
  }

  @Test
  void kubernetes() throws Exception {
    String recipe = Files.readString(HOME.resolve("docs/deploying.md"));
    List<String> command = new ArrayList<>(List.of(HOME.resolve("tailblame").toString()));
    for (String argument : find("args: \\[(.*)]", recipe).split(", ", -1)) {
      command.add(here(argument.replace("\"", "").replace("$(NODE)", "node-1.example")));
    }
    environment.put("TAILBLAME_SHARED_MEMORY", root.toString());

    Process server = start(command);

    String probe = find("httpGet: \\{path: (\\S+),", recipe);
    int probePort = port(find("httpGet: .* port: (\\d+)", recipe));
    URI ready = URI.create("http://" + OUTSIDE + ":" + probePort + probe);
    try (InputStream answer = ready.toURL().openStream()) {
      assertThat(answer).isNotEmpty();
    }
    try (Socket app = new Socket(OUTSIDE, port(find("containerPort: (\\d+)", recipe)))) {
      app.getOutputStream()
          .write(("AUTH " + SECRET + "\r\nGET a:1\r\nQUIT\r\n").getBytes(US_ASCII));
      assertThat(app.getInputStream()).hasContent("+OK\r\n$-1\r\n+OK\r\n");
    }
    terminate(server, find("terminationGracePeriodSeconds: (\\d+)", recipe));
    assertThat(output()).contains("The cache stays in memory");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "server | 'FLAGS=(.*)'",
        "controller | `([^`]*)` in `controller.env`",
        "relay | `([^`]*)` in `relay.env`"
      })
  void systemd(String role, String flagsInTheManual) throws Exception {
    String unit = Files.readString(HOME.resolve("systemd/tailblame@.service")).replace("%i", role);
    String flags = find(flagsInTheManual, Files.readString(HOME.resolve("docs/operations.md")));
    String[] variable = here(find("(?m)^Environment=(.*)", unit)).split("=", 2);
    String mount = Files.readString(HOME.resolve("systemd/run-tailblame-server.mount"));
    Files.createDirectories(Path.of(here(find("Where=(.*)", mount))));
    environment.put(variable[0], variable[1]);
    Path logs =
        Files.createDirectories(Path.of(here("/var/log/" + find("LogsDirectory=(.*)", unit))));
    environment.put(
        "TAILBLAME_RUN_MARKS", here(find("Environment=TAILBLAME_RUN_MARKS=(.*)", unit)));
    assertThat(environment).containsEntry("TAILBLAME_RUN_MARKS", logs.toString());
    // The usual ports may be taken on this machine.
    String free = role.equals("server") ? " --listen 0" : " --http 0";
    environment.put("FLAGS", here(flags) + free);

    Process process = start(List.of("sh", "-c", "exec " + here(find("ExecStart=(.*)", unit))));

    new Socket(OUTSIDE, port(find("0.0.0.0:(\\d+)", flags))).close();
    terminate(process, find("TimeoutStopSec=(\\d+)", unit));
    assertThat("" + process.exitValue()).isEqualTo(find("SuccessExitStatus=(\\d+)", unit));
    assertThat(output()).doesNotContain("cannot be used", "ERROR");
  }

  private static String find(String pattern, String text) {
    Matcher match = Pattern.compile(pattern).matcher(text);
    assertThat(match.find()).as(pattern).isTrue();
    return match.group(1);
  }

  private String here(String text) {
    String moved =
        text.replaceAll("(?<![\\w/])/(etc|var|run)/", root + "$0")
            .replace("/opt/tailblame", HOME.toString());
    return Pattern.compile("(?<=:)\\d{4}\\b")
        .matcher(moved)
        .replaceAll(it -> "" + port(it.group()));
  }

  private int port(String written) {
    return ports.computeIfAbsent(written, unused -> Child.freePort());
  }

  private Process start(List<String> command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.redirectOutput(root.resolve("output").toFile()).start();
    running.own(() -> process.destroyForcibly().waitFor());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> output().contains("ready on") || !process.isAlive());
    assertThat(output()).contains("ready on");
    return process;
  }

  private static void terminate(Process process, String seconds) throws InterruptedException {
    process.toHandle().destroy();
    assertThat(process.waitFor(Long.parseLong(seconds), SECONDS)).isTrue();
  }

  private String output() throws IOException {
    return Files.readString(root.resolve("output"));
  }
}
