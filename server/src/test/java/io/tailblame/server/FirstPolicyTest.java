package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.server.Daemon.Running;
import io.tailblame.sources.testkit.Forwarder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class FirstPolicyTest {
  /** With no pool, a server's readiness waits for its policy and nothing else. */
  private static final String FLEET =
      "{cache: 8MB, pool: false, policy: static, controllers: [%s],"
          + " backends: [{name: a, type: shelf, source: {label: a}}]}";

  /** One start can stall until the wait for a policy is over, and then shows nothing. */
  private static final int STARTS = 3;

  @TempDir Path directory;
  @TempDir Path sharedMemory;
  private boolean emptiesState;

  @Test
  void aSidecarDoesNotWaitForControllersThatAreDown() throws IOException {
    int answeredDuringTheWait = 0;
    for (int i = 0; i < STARTS; i++) {
      try (Running server = start(new ServerCommand(), "s", "1");
          RawClient client = new RawClient(server.address().port())) {
        assertThat(client.call("PING")).asString().contains("PONG");
        answeredDuringTheWait += server.ready().toCompletableFuture().isDone() ? 0 : 1;
      }
    }

    assertThat(answeredDuringTheWait).isGreaterThanOrEqualTo(STARTS - 1);
  }

  @Test
  void aSidecarWithNoStateDirectoryKeepsItsPolicyThroughARestart() throws IOException {
    assertEachRestartRunsThePolicyAtOnce(/* rebooting= */ false);
  }

  @Test
  void aSidecarWhoseStateDirectoryIsEmptiedKeepsItsPolicyThroughARestart() throws IOException {
    emptiesState = true;
    assertEachRestartRunsThePolicyAtOnce(/* rebooting= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "it never waits for a policy, so until it is ready it serves on what it found",
      withExceptions = AssertionError.class)
  void aSidecarAnswersNobodyBeforeItRunsThePolicyInForce() throws IOException {
    assertEachRestartRunsThePolicyAtOnce(/* rebooting= */ true);
  }

  private void assertEachRestartRunsThePolicyAtOnce(boolean rebooting) throws IOException {
    try (Running controller = start(new ControllerCommand(), "c", "");
        Forwarder route = new Forwarder(controller.address().port())) {
      String controllers = "127.0.0.1:" + route.port();
      try (Running first = start(new ServerCommand(), "s", controllers)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(() -> assertRunsTheControllersPolicy(first));
      }
      route.delayNewConnections(
          Duration.ofMillis(1500)); // Or the policy may come in time by chance.
      for (int i = 0; i < STARTS; i++) {
        if (rebooting) {
          sharedMemory = Files.createTempDirectory(directory, "empty");
        }
        try (Running restarted = start(new ServerCommand(), "s", controllers)) {
          assertRunsTheControllersPolicy(restarted);
        }
      }
    }
  }

  private static void assertRunsTheControllersPolicy(Running server) throws IOException {
    try (RawClient client = new RawClient(server.address().port())) {
      assertThat(client.call("INFO")).asString().containsPattern("policy_version:\\d+/c/");
    }
  }

  private Running start(Daemon command, String id, String controllers) throws IOException {
    Path file = Files.writeString(directory.resolve(id + ".yaml"), FLEET.formatted(controllers));
    List<String> words =
        new ArrayList<>(List.of(file.toString(), "--id=" + id, "--listen=0", "--http=0"));
    if (command instanceof ServerCommand) {
      words.add("--shared-memory=" + sharedMemory); // In place of /dev/shm, which no test uses.
      if (emptiesState) {
        words.add("--state=" + Files.createTempDirectory(directory, "state"));
      }
    }
    Main.configure(new CommandLine(command)).parseArgs(words.toArray(String[]::new));
    return command.open();
  }
}
