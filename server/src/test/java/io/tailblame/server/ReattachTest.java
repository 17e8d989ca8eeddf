package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.server.Daemon.Running;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import picocli.CommandLine;

/** Both kinds of server, stopped and started again with a write in between. */
@EnabledOnOs(OS.LINUX)
class ReattachTest {
  static final class InSharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "tailblame-test-");
    }
  }

  @TempDir(factory = InSharedMemory.class)
  Path place;

  private Path file;
  private Shelf shelf;

  @BeforeEach
  void stock(TestInfo test) throws IOException {
    String label = test.getTestMethod().orElseThrow().getName();
    shelf = ShelfType.shelf(label);
    shelf.put("same", "old");
    shelf.put("changed", "old");
    file =
        Files.writeString(
            place.resolve("fleet.yaml"),
            "{cache: 8MB, backends: [{name: a, type: shelf, source: {label: %s}}]}"
                .formatted(label));
  }

  private void readBeforeTheStop(UnaryOperator<String> get) {
    assertThat(get.apply("same")).isEqualTo("old");
    assertThat(get.apply("changed")).isEqualTo("old");
  }

  private void readAfterTheStart(UnaryOperator<String> get) {
    assertThat(get.apply("same")).isEqualTo("old");
    assertThat(get.apply("changed")).isEqualTo("new");
    assertThat(shelf.fetches).hasValue(3);
  }

  @Test
  void aSidecarServesWhatDidNotChange() throws Exception {
    try (Running first = sidecar();
        RawClient client = new RawClient(first.address().port())) {
      readBeforeTheStop(key -> get(client, key));
    }
    shelf.put("changed", "new");
    try (Running next = sidecar();
        RawClient client = new RawClient(next.address().port())) {
      readAfterTheStart(key -> get(client, key));
    }
  }

  private Running sidecar() {
    ServerCommand command = new ServerCommand();
    Main.configure(new CommandLine(command))
        .parseArgs(
            file.toString(),
            "--id=" + place.getFileName(),
            "--listen=0",
            "--shared-memory=" + place);
    return command.open();
  }

  private static String get(RawClient client, String key) {
    try {
      return String.valueOf(client.call("GET", "a:" + key));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void anEmbeddedServerServesWhatDidNotChange() {
    EmbeddedServer.Builder builder =
        EmbeddedServer.builder(file, place.getFileName().toString()).sharedMemory(place.toString());
    try (EmbeddedServer first = builder.open()) {
      readBeforeTheStop(reader(first));
    }
    shelf.put("changed", "new");
    try (EmbeddedServer next = builder.open()) {
      readAfterTheStart(reader(next));
    }
  }

  private static UnaryOperator<String> reader(EmbeddedServer server) {
    BackendCache<String> backend = server.cache().existingBackend("a", Codec.utf8());
    return key -> backend.get(key).orElseThrow();
  }
}
