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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real servers that are killed, and come back with all the time in the world to warm up. */
@EnabledOnOs(OS.LINUX)
class RestartInFleetTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final String HURRIED = "The warm-up was cut short";

  @TempDir(factory = ReattachTest.InSharedMemory.class)
  Path place;

  private final Server first = new Server();
  private final Server second = new Server();

  private final class Server {
    final int port = Child.freePort();
    final int peerPort = Child.freePort();
    final String id = "s" + port;
    Process process;

    void start(String warmUp, String sharedMemory) throws IOException {
      List<String> command = new ArrayList<>(Child.java(Main.class));
      command.addAll(List.of("server", "fleet.yaml", "--id=" + id, "--listen=" + port));
      command.addAll(List.of("--peer-listen=" + peerPort, "--state=" + id + ".state"));
      command.add("--shared-memory=" + sharedMemory);
      ProcessBuilder builder = new ProcessBuilder(command).directory(place.toFile());
      builder.environment().put(WarmUp.VARIABLE, warmUp);
      process =
          builder.redirectErrorStream(true).redirectOutput(place.resolve(id).toFile()).start();
    }

    String log() throws IOException {
      return Files.readString(place.resolve(id), ISO_8859_1);
    }

    void awaitReady() {
      await().atMost(LONG).until(() -> log().contains("ready on"));
    }

    void kill() throws InterruptedException {
      process.destroyForcibly().waitFor();
    }
  }

  @BeforeEach
  void writeFile() throws IOException {
    Files.writeString(
        place.resolve("fleet.yaml"),
        """
        cache: 8MB
        cells: {default: ['127.0.0.1:%d', '127.0.0.1:%d']}
        backends: [{name: a, type: shelf, source: {label: a}}]
        """
            .formatted(first.peerPort, second.peerPort));
  }

  @AfterEach
  void stop() throws InterruptedException {
    first.kill();
    second.kill();
  }

  @Test
  void serversThatAllLostPowerTakePagesWithoutWarmingUp() throws Exception {
    startBoth("0s", "off");
    stop();

    startBoth("1h", "off");

    assertThat(first.log()).contains(HURRIED);
    assertThat(second.log()).contains(HURRIED);
  }

  @Test
  void aCrashedServerThatItsFleetCanSpareServesAnAppThatCannotWait() throws Exception {
    startBoth("0s", place.toString());
    first.kill();

    first.start("1h", place.toString());

    try (RawClient app =
        await()
            .atMost(LONG)
            .ignoreExceptions()
            .until(() -> new RawClient(first.port), client -> true)) {
      assertThat(first.log()).contains("after a crash").doesNotContain("ready on");
      for (int page = 0; page < 200; page++) {
        assertThat(app.call("GET", "a:1")).isNull();
      }
    }
    first.awaitReady();
    assertThat(first.log()).contains(HURRIED);
  }

  private void startBoth(String warmUp, String sharedMemory) throws IOException {
    first.start(warmUp, sharedMemory);
    second.start(warmUp, sharedMemory);
    first.awaitReady();
    second.awaitReady();
  }
}
