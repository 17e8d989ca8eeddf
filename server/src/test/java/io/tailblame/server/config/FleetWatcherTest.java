package io.tailblame.server.config;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tailblame.server.Programs;
import java.io.IOException;
import java.io.Writer;
import java.lang.ref.Reference;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FleetWatcherTest {
  private static final String FILE =
      "cache: 16MB\nbackends:\n- {name: a, type: shelf, source: {label: a}}\n";
  private static final String HTTP_URLS =
      "url: '${NOT_SET_HERE}', batch_url: '${NOT_SET_HERE}', feed_url: '${NOT_SET_HERE}'";
  private static final String POSTGRES_URLS =
      "url: '${NOT_SET_HERE}', feed_url: '${NOT_SET_HERE}', query: 'SELECT ?'";

  @TempDir Path directory;

  /** Every process sees that, so they would all take an edit that waits for a restart. */
  @Test
  void aFileThatIsMissingForAWhileIsNoPause() throws IOException {
    Path file = directory.resolve("fleet.yaml");
    List<Boolean> missed = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true)) {
      Consumer<Fleet> apply = fleet -> missed.add(watcher.mayHaveMissedEdits());
      Files.delete(file);
      for (int poll = 0; poll < 14; poll++) {
        if (poll == 10) {
          Files.writeString(file, FILE);
        }
        watcher.poll(MILLISECONDS.toNanos(500L * poll), apply, fleet -> {});
      }
    }

    assertThat(missed).containsExactly(false);
  }

  @ParameterizedTest
  @CsvSource({"500, false", "5000, true"})
  void anEditThatIsFirstSeenAfterAPauseMayFollowOthers(long gapMillis, boolean mayHaveMissed)
      throws IOException {
    List<Boolean> missed = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true)) {
      long nowMillis = 0;
      Consumer<Fleet> apply = fleet -> missed.add(watcher.mayHaveMissedEdits());
      watcher.poll(0, apply, fleet -> {});
      nowMillis += gapMillis;
      for (String label : List.of("label: b", "label: c")) {
        Files.writeString(directory.resolve("fleet.yaml"), FILE.replace("label: a", label));
        for (int poll = 0; poll < 3; poll++, nowMillis += 500) {
          watcher.poll(MILLISECONDS.toNanos(nowMillis), apply, fleet -> {});
        }
      }
    }

    assertThat(missed).containsExactly(mayHaveMissed, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs(OS.LINUX)
  void anEditInPlaceWaitsUntilItsWriterHasClosedTheFile(boolean newFile) throws IOException {
    Path file = directory.resolve("fleet.yaml");
    List<Fleet> applied = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true)) {
      if (newFile) {
        Files.delete(file);
      }
      try (Writer writer = Files.newBufferedWriter(file)) {
        writer.append(FILE.replace("name: a", "name: b")).flush();
        for (int poll = 0; poll < 20; poll++) {
          watcher.poll(applied::add, fleet -> {});
        }
        assertThat(applied).isEmpty();
        assertThat(watcher.problem()).contains("has not closed it");
        writer.append("- {name: a, type: shelf, source: {label: a}}\n");
      }
      watcher.poll(applied::add, fleet -> {});
      watcher.poll(applied::add, fleet -> {});

      assertThat(applied.get(0).backends()).containsOnlyKeys("a", "b");
      assertThat(watcher.problem()).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Half of a file whose writer has gone is the same as a whole file that is shorter",
      withExceptions = AssertionError.class)
  void halfOfAFileIsNotAppliedThoughItsWriterClosesItBetweenParts() throws IOException {
    Path file = directory.resolve("fleet.yaml");
    List<Fleet> applied = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true)) {
      Files.writeString(file, FILE.replace("name: a", "name: b"));
      for (int poll = 0; poll < 3; poll++) {
        watcher.poll(applied::add, fleet -> {});
      }
      Files.writeString(file, "- {name: a, type: shelf, source: {label: a}}\n", APPEND);

      assertThat(applied).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Linux reports a new time as a write, and no close follows",
      withExceptions = AssertionError.class)
  void anEditIsAppliedThoughItsTimeIsThenSet() throws Exception {
    Path file = directory.resolve("fleet.yaml");
    List<Fleet> applied = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true)) {
      Files.writeString(file, FILE.replace("name: a", "name: b"));
      new ProcessBuilder("touch", "-c", "-m", file.toString()).start().waitFor();
      for (int poll = 0; poll < 20; poll++) {
        watcher.poll(applied::add, fleet -> {});
      }

      assertThat(applied).hasSize(1);
    }
  }

  @Test
  void aFileThatIsRenamedOverAnAbandonedWriteIsApplied() throws IOException {
    Path file = directory.resolve("fleet.yaml");
    List<Fleet> applied = new ArrayList<>();
    try (FleetWatcher watcher = watcher(true);
        Writer abandoned = Files.newBufferedWriter(file)) {
      abandoned.append("cache").flush();
      watcher.poll(applied::add, fleet -> {});
      Files.move(
          Files.writeString(directory.resolve("draft"), FILE + "goal: 1s\n"), file, ATOMIC_MOVE);
      abandoned.append(": 8MB").flush();
      watcher.poll(applied::add, fleet -> {});
      watcher.poll(applied::add, fleet -> {});

      assertThat(applied).hasSize(1);
    }
  }

  @Test
  void aBadCertificateIsAProblemWithNoEditAndUntilItIsMended() throws Exception {
    Programs.certify(directory);
    String text = FILE + "tls: {certificate: cert.pem, key: key.pem, trust: cert.pem}\n";
    Path file = Files.writeString(directory.resolve("fleet.yaml"), text);
    try (FleetWatcher watcher = new FleetWatcher(file, true)) {
      Files.writeString(directory.resolve("cert.pem"), "not a certificate");
      await().until(() -> !watcher.problem().isEmpty());

      Programs.certify(directory);
      await().until(() -> watcher.problem().isEmpty());
    }
  }

  @Test
  void aCommandNeedsNeitherThePrivateKeyNorTheDisksKey() throws IOException {
    String text =
        FILE
            + "tls: {certificate: lost.pem, key: lost.pem, trust: trust.pem}\n"
            + "disk: 64GB\ndisk_key: ${NOT_SET_HERE}\n";
    Path file = Files.writeString(directory.resolve("fleet.yaml"), text);

    assertThat(Fleet.readAsClient(file).trust()).isEqualTo(directory.resolve("trust.pem"));
  }

  @Test
  void anErrorIsReportedAndTheEditIsTriedAgain() throws IOException {
    Path file = Files.writeString(directory.resolve("fleet.yaml"), FILE);
    FleetWatcher watcher = new FleetWatcher(file, true);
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{label: a}}\nsecond_secret: ${NOT_SET_HERE}",
        "{label: a}}\ndeadline: ${NOT_SET_HERE}",
        "{label: a}, max_fetches: '${NOT_SET_HERE}'}",
        "{label: '${NOT_SET_HERE}'}}"
      })
  void aFieldWithANewVariableWaitsForTheRestartAndHoldsNothingUp(String end) throws IOException {
    FleetWatcher watcher = watcher(true);

    Fleet applied = edit(watcher, FILE.replace("{label: a}}", end) + "goal: 1s\n");

    assertThat(applied.goalNanos()).isEqualTo(1_000_000_000L);
    assertThat(applied.backends().get("a").connector().dataset()).isEqualTo("a");
    assertThat(watcher.problem()).isEmpty();
  }

  @Test
  void aNewBackendWithANewVariableIsReportedAndLeftOutWhereItsSourceIsRead() throws IOException {
    FleetWatcher server = watcher(true);
    FleetWatcher controller = watcher(false);
    String edited =
        FILE
            + "- {name: b, type: shelf, source: {label: '${NOT_SET_HERE}'}}\n"
            + "- {name: c, type: shelf, source: {label: c}}\n";

    assertThat(edit(server, edited).backends()).containsOnlyKeys("a", "c");
    assertThat(server.problem()).contains("backends[1] is not served");
    assertThat(edit(controller, edited).backends()).containsOnlyKeys("a", "b", "c");
    assertThat(controller.problem()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{label: a, lable: '${NOT_SET_HERE}'}}",
        "{label: '${NOT_SET_HERE}', lable: a}}",
        "{label: a}}\nlable: ${NOT_SET_HERE}",
        "{label: a}}\n- {name: b, type: shelf, source: {label: '${NOT_SET_HERE}', lable: b}}",
        "{label: a}}\n- {name: b, type: redis, source: {url: '${NOT_SET_HERE}', lable: b}}",
        "{label: a}}\n- {name: b, type: http, source: {" + HTTP_URLS + ", lable: b}}",
        "{label: a}}\n- {name: b, type: postgres, source: {" + POSTGRES_URLS + ", lable: b}}"
      })
  void aMistakeBesideANewVariableIsStillRefused(String end) throws IOException {
    FleetWatcher watcher = watcher(true);
    List<Fleet> applied = new ArrayList<>();

    Files.writeString(directory.resolve("fleet.yaml"), FILE.replace("{label: a}}", end));
    watcher.poll(applied::add, fleet -> {});
    watcher.poll(applied::add, fleet -> {});

    assertThat(watcher.problem()).contains("lable: unknown field");
    assertThat(applied).isEmpty();
  }

  @Test
  void urlsThatAreNewVariablesAreNoMistake() throws IOException {
    String more =
        "- {name: b, type: http, source: {%s}}\n- {name: c, type: postgres, source: {%s}}\n"
            .formatted(HTTP_URLS, POSTGRES_URLS);

    assertThat(edit(watcher(true), FILE + more).backends()).containsOnlyKeys("a");
  }

  @Test
  void aMistakeAfterANewVariableThatIsNoUrlIsRefusedToo() throws IOException {
    assertTheMistakeIsFound(
        "redis", "url: 'redis://host', connections: '${NOT_SET_HERE}', lable: b");
  }

  @Test
  @ExpectedToFail(
      value = "a new variable in a choice ends the check of its source",
      withExceptions = AssertionError.class)
  void aMistakeAfterANewVariableInAChoiceIsRefusedToo() throws IOException {
    assertTheMistakeIsFound(
        "http", "url: 'http://host/{key}', cache_buster: '${NOT_SET_HERE}', lable: b");
  }

  private void assertTheMistakeIsFound(String type, String source) throws IOException {
    FleetWatcher watcher = watcher(true);

    Files.writeString(
        directory.resolve("fleet.yaml"),
        FILE + "- {name: b, type: " + type + ", source: {" + source + "}}");
    watcher.poll(fleet -> {}, fleet -> {});
    watcher.poll(fleet -> {}, fleet -> {});

    assertThat(watcher.problem()).contains("lable: unknown field");
  }

  /** A file system such as ext4 soon gives a new file the number of one that has gone. */
  @Test
  void noNumberOfRenamesIsTakenForAWriteInPlace() throws IOException {
    String text = "cache: 16MB\nbackends:\n- name: a\n  type: shelf\n  source:\n    label: a\n";
    Path file = Files.writeString(directory.resolve("fleet.yaml"), text);
    Object first = Files.getAttribute(file, "fileKey");
    List<Fleet> applied = new ArrayList<>();
    try (FleetWatcher watcher = new FleetWatcher(file, true)) {
      int renames = 0;
      do {
        Path draft = Files.writeString(directory.resolve("draft"), text + "    offers: none\n");
        Files.move(draft, file, ATOMIC_MOVE);
      } while (++renames < 100 && !first.equals(Files.getAttribute(file, "fileKey")));
      watcher.poll(applied::add, fleet -> {});
      watcher.poll(applied::add, fleet -> {});

      BackendConfig before = watcher.first().backends().get("a");
      assertThat(applied.get(0).backends().get("a").continues(before, true)).isFalse();
    }
  }

  /** That is what keeps the number from being given again, whether or not this disk would. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theFileInForceIsHeldOpenUntilAnotherIs() throws IOException {
    try (FleetWatcher watcher = watcher(true)) {
      for (String goal : List.of("goal: 1s\n", "goal: 2s\n")) {
        Path draft = Files.writeString(directory.resolve("draft"), FILE + goal);
        Files.move(draft, directory.resolve("fleet.yaml"), ATOMIC_MOVE);
        watcher.poll(fleet -> {}, fleet -> {});
        assertThat(openFiles()).containsExactly("fleet.yaml (deleted)");

        watcher.poll(fleet -> {}, fleet -> {});
        assertThat(openFiles()).containsExactly("fleet.yaml");
      }
    }
    assertThat(openFiles()).isEmpty();
  }

  private List<String> openFiles() throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          Path target = Files.readSymbolicLink(descriptor);
          if (target.startsWith(directory.toRealPath())) {
            names.add(target.getFileName().toString());
          }
        } catch (NoSuchFileException closedMeanwhile) {
          // It was another thread's.
        }
      }
    }
    return names;
  }

  @Test
  void aBadCertificateThatWasSwappedInIsNamedAtTheNextEdit() throws Exception {
    Programs.certify(directory);
    String text = FILE + "tls: {certificate: cert.pem, key: key.pem, trust: cert.pem}\n";
    Path file = Files.writeString(directory.resolve("fleet.yaml"), text);
    try (FleetWatcher watcher = new FleetWatcher(file, true)) {
      Files.writeString(directory.resolve("cert.pem"), "not a certificate");

      Files.writeString(file, text + "# A new certificate.\n");
      watcher.poll(fleet -> {}, fleet -> {});
      watcher.poll(fleet -> {}, fleet -> {});

      assertThat(watcher.problem()).contains("cert.pem");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cert.pem", "password"})
  void aLostFileIsNamedAndHoldsUpNoOtherEdit(String lost) throws Exception {
    Programs.certify(directory);
    Files.writeString(directory.resolve("password"), "made-up");
    String text =
        FILE
            + "- {name: b, type: redis, source: {url: 'redis://h', password: '${file:password}'}}\n"
            + "tls: {certificate: cert.pem, key: key.pem, trust: cert.pem}\n";
    Path file = Files.writeString(directory.resolve("fleet.yaml"), text);
    try (FleetWatcher watcher = new FleetWatcher(file, true)) {
      List<Long> goals = new ArrayList<>();
      Consumer<Fleet> apply =
          fleet -> {
            fleet.backends().values().forEach(BackendConfig::connector);
            goals.add(fleet.goalNanos());
          };
      apply.accept(watcher.first());
      Files.delete(directory.resolve(lost));

      Files.writeString(file, text + "goal: 1s\n");
      watcher.poll(apply, fleet -> {});
      watcher.poll(apply, fleet -> {});

      assertThat(goals).containsExactly(150_000_000L, 1_000_000_000L);
      assertThat(watcher.problem()).contains("next start will refuse", lost);
    }
  }

  @Test
  void aControllerNeedsNoVariableOfAFeed() throws IOException {
    FleetWatcher controller = watcher(false);
    String added =
        "- {name: b, type: shelf, source: {}, feed: {type: postgres, password: '${NOT_SET_HERE}'}}";

    assertThat(edit(controller, FILE + added).backends()).containsOnlyKeys("a", "b");
    assertThat(controller.problem()).isEmpty();
  }

  @Test
  void aNewTypeWaitsWithTheSourceThatLacksAVariable() throws IOException {
    String edited =
        FILE.replace("shelf, source: {label: a}", "http, source: {url: '${NOT_SET_HERE}'}");

    Fleet applied = edit(watcher(true), edited);

    assertThat(applied.backends().get("a").connector().dataset()).isEqualTo("a");
  }

  @Test
  void aLostSecretFileFailsTheCheckThoughAnotherBackendHasReadIt() throws IOException {
    Path secret = Files.writeString(directory.resolve("password"), "made-up");
    String source = "{url: 'redis://127.0.0.1', password: '${file:" + secret + "}'}";
    BackendConfig running = checked("redis", source);

    Files.delete(secret);

    try {
      assertThatThrownBy(() -> checked("redis", source)).hasMessageContaining("is missing");
    } finally {
      Reference.reachabilityFence(running);
    }
  }

  @Test
  void aFirstPasswordIsAChangeOfSecretsAlone() {
    BackendConfig running = checked("redis", "{url: 'redis://127.0.0.1'}");
    BackendConfig edited = checked("redis", "{url: 'redis://127.0.0.1', password: made-up}");

    assertThat(edited.hasSourceOf(running)).isTrue();
    assertThat(edited.secrets().covers(running.secrets())).isTrue();
    assertThat(running.secrets().covers(edited.secrets())).isFalse();
  }

  @Test
  void aRefusedEditIsTriedEverLessOftenAndTheNextEditAtOnce() throws IOException {
    FleetWatcher watcher = watcher(true);
    Files.writeString(directory.resolve("fleet.yaml"), FILE + "# refused");
    List<Fleet> tried = new ArrayList<>();
    for (int poll = 0; poll < 500; poll++) {
      watcher.poll(
          fleet -> {
            tried.add(fleet);
            throw new ConfigException("refused");
          },
          fleet -> {});
    }

    assertThat(tried).hasSizeBetween(20, 50);
    assertThat(edit(watcher, FILE + "# mended").backends()).containsKey("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "MySQL"})
  void theSetupSqlIgnoresTheCaseOfAType(String type) {
    String source =
        "{url: 'jdbc:mysql://127.0.0.1/shop', user: u, table: t, key: id, columns: [v], change_table: c}";

    assertThat(backend(type, source).setupSql()).contains("TRIGGER");
  }

  private static BackendConfig backend(String type, String source) {
    String text = "cache: 16MB\nbackends: [{name: a, type: %s, source: %s}]";
    return Fleets.renamed(text.formatted(type, source)).backends().get("a");
  }

  private static BackendConfig checked(String type, String source) {
    BackendConfig backend = backend(type, source);
    var unused = backend.connector();
    return backend;
  }

  private FleetWatcher watcher(boolean readsSources) throws IOException {
    return new FleetWatcher(Files.writeString(directory.resolve("fleet.yaml"), FILE), readsSources);
  }

  private Fleet edit(FleetWatcher watcher, String text) throws IOException {
    Files.writeString(directory.resolve("fleet.yaml"), text);
    List<Fleet> applied = new ArrayList<>();
    watcher.poll(applied::add, fleet -> {});
    watcher.poll(applied::add, fleet -> {});
    assertThat(applied).hasSize(1);
    return applied.get(0);
  }
}
