package io.tailblame.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real server is started again by mistake, and no port is there to give that away. */
@EnabledOnOs(OS.LINUX)
class SecondStartTest {
  private static final String JOINED = "Peers are told to dial";
  private static final String WAITING = "Waiting for another process";

  @TempDir(factory = ReattachTest.InSharedMemory.class)
  Path place;

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itJoinsOnlyOnceTheFirstProcessHasEnded(boolean keepsFiles) throws Exception {
    Files.writeString(
        place.resolve("fleet.yaml"),
        """
        cache: 8MB
        controllers: ['127.0.0.1:%d']
        backends: [{name: a, type: shelf, source: {label: a}}]
        """
            .formatted(Child.freePort()));
    Process first = start("first", keepsFiles);
    awaitLog("first", JOINED);

    start("second", keepsFiles);

    assertThat(awaitLog("second", WAITING, JOINED)).doesNotContain(JOINED);
    first.destroyForcibly().waitFor();
    String log = awaitLog("second", JOINED);
    assertThat(log).doesNotContain("cannot be used");
    assertThat(log.contains("Reattached the cache")).isEqualTo(keepsFiles);
  }

  private Process start(String log, boolean keepsFiles) throws IOException {
    List<String> command = new ArrayList<>(Child.java(Main.class));
    command.addAll(List.of("server", "fleet.yaml", "--id=twice", "--listen=0"));
    command.addAll(
        keepsFiles
            ? List.of("--shared-memory=" + place, "--state=state")
            : List.of("--shared-memory=off"));
    ProcessBuilder builder = new ProcessBuilder(command).directory(place.toFile());
    builder.environment().put(WarmUp.VARIABLE, "0s");
    Process process =
        builder.redirectErrorStream(true).redirectOutput(place.resolve(log).toFile()).start();
    processes.add(process);
    return process;
  }

  private String awaitLog(String log, String... anyOf) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> Files.readString(place.resolve(log), ISO_8859_1),
            text -> Stream.of(anyOf).anyMatch(text::contains));
  }
}
