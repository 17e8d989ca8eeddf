package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.Daemon.Running;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import picocli.CommandLine;

class FirstPolicyTest {
  private static final String FLEET =
      "{cache: 8MB, policy: static, controllers: [%s],"
          + " backends: [{name: a, type: shelf, source: {label: a}}]}";

  @TempDir Path directory;

  @Test
  void aSidecarDoesNotWaitForControllersThatAreDown() throws IOException {
    try (Running server = start(new ServerCommand(), "s", "1");
        RawClient client = new RawClient(server.address().port())) {
      assertThat(client.call("PING")).asString().contains("PONG");
      assertThat(server.ready()).isNotDone();
    }
  }

  @Test
  @ExpectedToFail("it never waits for a policy, so until it is ready it serves on what it found")
  void aSidecarAnswersNobodyBeforeItRunsThePolicyInForce() throws IOException {
    try (Running controller = start(new ControllerCommand(), "c", "");
        Running server = start(new ServerCommand(), "s", controller.address().toString());
        RawClient client = new RawClient(server.address().port())) {
      assertThat(client.call("INFO")).asString().containsPattern("policy_version:\\d+/c/");
    }
  }

  private Running start(Daemon command, String id, String controllers) throws IOException {
    Path file = Files.writeString(directory.resolve(id + ".yaml"), FLEET.formatted(controllers));
    Main.configure(new CommandLine(command))
        .parseArgs(file.toString(), "--id=" + id, "--listen=0", "--http=0");
    return command.open();
  }
}
