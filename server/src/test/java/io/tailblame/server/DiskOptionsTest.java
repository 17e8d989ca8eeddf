package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.data.Key;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.status.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A server's disk as its operator sets it up and sees it. No server has shared memory. */
class DiskOptionsTest {
  private static final String DISK = "disk: 8MB, disk_writes: 1MB";
  private static final String KEYED = DISK + ", disk_key: the-first-of-two-keys";

  @TempDir Path place;
  private String label;
  private Shelf shelf;
  private boolean hasState = true;

  @BeforeEach
  void stock(TestInfo test) {
    label = "disk" + Integer.toUnsignedString(test.getDisplayName().hashCode());
    shelf = ShelfType.shelf(label);
    shelf.put("k", "v");
  }

  @Test
  void aRestartedServerAnswersFromItsDiskAndSaysSo() throws Exception {
    fill(KEYED);
    try (Running next = start(KEYED, "s", "ssd")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("v");

      assertThat(shelf.fetches).hasValue(1);
      assertThat(call(next, "INFO")).contains("disk:health=working,origin=recovered,");
      assertThat(Json.read(get(next, "/status")).describe())
          .containsPattern("disk: working, recovered at the start; 1 values in \\d+B of 8MB");
      assertThat(get(next, "/metrics"))
          .contains("tailblame_disk_working 1", "tailblame_disk_reads_total 1")
          .contains("tailblame_disk_hits_total{cache=\"a\"} 1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'disk_key: the-first-of-two-keys', another-server",
    "'disk_key: the-other-of-two-keys', s",
    "'disk_key: the-first-of-two-keys, fleet: another', s"
  })
  void aDiskStartsEmptyUnderAnotherIdKeyOrFleet(String fields, String id) throws Exception {
    fill(KEYED);
    try (Running next = start(DISK + ", " + fields, id, "ssd")) {
      assertThat(call(next, "INFO")).contains("origin=foreign", "values=0");
    }
  }

  @ParameterizedTest
  @CsvSource({"'pool: true',", "'" + KEYED + "',", "'" + KEYED + "', another-ssd"})
  void aDropInARunWithoutTheDiskOutlivesAReboot(String fields, String directory) throws Exception {
    fill(KEYED);
    try (Running without = start(fields, "s", directory)) {
      shelf.putUnannounced(Key.of("k"), "new".getBytes(StandardCharsets.UTF_8));
      assertThat(call(without, "TB.DROP", "a:k")).isEqualTo("+OK");
    }
    try (Running next = start(KEYED, "s", "ssd")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("new");
    }
  }

  @Test
  void aDropInARunWithTheDiskUnmountedOutlivesAReboot() throws Exception {
    fill(KEYED);
    Files.move(place.resolve("ssd"), place.resolve("unmounted"));
    try (Running without = start(KEYED, "s", "ssd")) {
      shelf.putUnannounced(Key.of("k"), "new".getBytes(StandardCharsets.UTF_8));
      assertThat(call(without, "TB.DROP", "a:k")).isEqualTo("+OK");
    }
    Files.move(place.resolve("ssd"), place.resolve("hidden"));
    Files.move(place.resolve("unmounted"), place.resolve("ssd"));
    try (Running next = start(KEYED, "s", "ssd")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("new");
    }
  }

  @Test
  void aDropInARunWithBothTheDiskAndTheStateUnmountedOutlivesAReboot() throws Exception {
    assumeTrue(Files.isWritable(MachineMark.PLACE));
    try (Running first = start(KEYED, "s", "state/disk")) {
      assertThat(call(first, "GET", "a:k")).isEqualTo("v");
      await().until(() -> call(first, "INFO").contains("values=1,"));
    }
    Files.move(place.resolve("state"), place.resolve("unmounted"));
    try (Running without = start(KEYED, "s", "state/disk")) {
      shelf.putUnannounced(Key.of("k"), "new".getBytes(StandardCharsets.UTF_8));
      assertThat(call(without, "TB.DROP", "a:k")).isEqualTo("+OK");
    }
    Files.move(place.resolve("state"), place.resolve("hidden"));
    Files.move(place.resolve("unmounted"), place.resolve("state"));
    try (Running next = start(KEYED, "s", "state/disk")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("new");
    }
  }

  @Test
  void aDiskIsEmptiedIfTheNoteOfTheLastRunIsLost() throws Exception {
    fill(KEYED);
    Files.delete(place.resolve("state/last-disk"));
    try (Running next = start(KEYED, "s", "ssd")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("v");
      assertThat(shelf.fetches).hasValue(2);
    }
  }

  @Test
  void aFileWithADiskIsRefusedWithNoStateDirectory() {
    hasState = false;
    assertThatThrownBy(() -> start(KEYED, "s", "ssd")).hasMessageContaining("give --state");
    assertThatThrownBy(() -> start(KEYED, "s", null)).hasMessageContaining("give --state");
  }

  @Test
  void aDiskMayLieInTheStateDirectory() throws Exception {
    try (Running server = start(KEYED, "s", "state/disk")) {
      assertThat(call(server, "INFO")).contains("origin=new");
    }
  }

  @Test
  void aDiskWithNoKeyWorksOnlyForOneProcess() throws Exception {
    fill(DISK);
    try (Running next = start(DISK, "s", "ssd")) {
      assertThat(call(next, "INFO")).contains("origin=foreign", "values=0");
    }
  }

  @Test
  void theFlagAloneMakesNoDisk() throws Exception {
    try (Running server = start("pool: true", "s", "ssd")) {
      assertThat(call(server, "INFO")).doesNotContain("disk:");
      assertThat(place.resolve("ssd")).doesNotExist();
    }
  }

  @Test
  void aDirectoryThatCannotBeUsedIsRefusedByName() {
    assertThatThrownBy(() -> start(KEYED, "s", "fleet.yaml"))
        .isInstanceOf(ConfigException.class)
        .hasMessageMatching("--disk: cannot keep 8MB in .*fleet.yaml: that is not a directory");
  }

  @Test
  void anEmptyDirectoryNameIsRefused() {
    assertThatThrownBy(() -> start(KEYED, "s", "")).hasMessageContaining("--disk is empty");
  }

  @Test
  void aDiskThatOnceWorkedAndCannotBeOpenedStopsNoStart() throws Exception {
    fill(KEYED);
    Files.delete(place.resolve("ssd/lock"));
    Files.createDirectory(place.resolve("ssd/lock"));
    try (Running next = start(KEYED, "s", "ssd")) {
      assertThat(call(next, "GET", "a:k")).isEqualTo("v");
      assertThat(call(next, "INFO")).contains("disk:health=failing");
    }
  }

  @Test
  void aDiskWhoseDirectoryIsRuinedStopsNoStartAndUndoesNoDrop() throws Exception {
    fill(KEYED);
    Files.move(place.resolve("ssd"), place.resolve("intact"));
    Files.createFile(place.resolve("ssd"));
    shelf.putUnannounced(Key.of("k"), "new".getBytes(StandardCharsets.UTF_8));
    for (String fields : List.of(KEYED, KEYED, "pool: true")) {
      try (Running next = start(fields, "s", "ssd")) {
        call(next, "TB.DROP", "a:k");
        assertThat(call(next, "GET", "a:k")).isEqualTo("new");
      }
    }
    Files.delete(place.resolve("ssd"));
    Files.move(place.resolve("intact"), place.resolve("ssd"));
    try (Running mended = start(KEYED, "s", "ssd")) {
      assertThat(call(mended, "GET", "a:k")).isEqualTo("new");
    }
  }

  private void fill(String fields) throws IOException {
    try (Running first = start(fields, "s", "ssd")) {
      assertThat(call(first, "GET", "a:k")).isEqualTo("v");
      await().until(() -> call(first, "INFO").contains("values=1,"));
    }
  }

  private Running start(String fields, String id, String directory) throws IOException {
    String yaml = "{cache: 16MB, %s, backends: [{name: a, type: shelf, source: {label: %s}}]}";
    Path file = Files.writeString(place.resolve("fleet.yaml"), yaml.formatted(fields, label));
    ServerCommand command = new ServerCommand();
    Main.configure(new CommandLine(command))
        .parseArgs(
            file.toString(),
            "--id=" + id,
            "--listen=0",
            "--http=0",
            hasState ? "--state=" + place.resolve("state") : "--zone=none",
            directory == null
                ? "--threads=1"
                : "--disk=" + (directory.isEmpty() ? "" : place.resolve(directory)));
    return command.open();
  }

  private static String call(Running server, String... command) throws IOException {
    try (RawClient client = new RawClient(server.address().port())) {
      return String.valueOf(client.call(command));
    }
  }

  private static String get(Running server, String path) throws IOException {
    try (InputStream in = URI.create("http://" + server.http() + path).toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
