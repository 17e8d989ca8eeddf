package io.tailblame.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetWatcherTest {
  private static final String FILE =
      "cache: 16MB\nbackends:\n- {name: a, type: shelf, source: {label: a}}\n";

  @TempDir Path directory;

  @Test
  void anErrorIsReportedAndTheEditIsTriedAgain() throws IOException {
    Path file = Files.writeString(directory.resolve("fleet.yaml"), FILE);
    FleetWatcher watcher = new FleetWatcher(file);
    Consumer<Fleet> broken =
        fleet -> {
          throw new ServiceConfigurationError("a jar has gone");
        };

    Files.writeString(file, FILE + "goal: 1s\n");
    watcher.poll(broken, fleet -> {});
    watcher.poll(broken, fleet -> {});
    assertThat(watcher.problem()).contains("a jar has gone");

    List<Fleet> applied = new ArrayList<>();
    watcher.poll(applied::add, fleet -> {});
    assertThat(applied).extracting(Fleet::goalNanos).containsExactly(1_000_000_000L);
    assertThat(watcher.problem()).isEmpty();
  }
}
