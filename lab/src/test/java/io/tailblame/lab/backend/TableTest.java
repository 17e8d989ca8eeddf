package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.lab.backend.Rows.Kind;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenario.Content;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.source.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTest {
  private static final Scenario DEMO = ScenarioReader.read(Path.of("../scenarios/demo.yaml"));

  @TempDir private Path directory;

  private Rows rows() throws IOException {
    return new Rows(directory.resolve("rows"));
  }

  private static Table table(Rows rows) {
    return new Table("reviews", Content.RANDOM, new Keyspace(DEMO, new Timeline(DEMO), 0), rows);
  }

  @Test
  void publishesAChangeUnderEverySpellingThatWasFetched() throws IOException {
    try (Rows rows = rows()) {
      Table table = table(rows);
      Position before = table.log().head();
      table.fetch(Key.of("000005"), 5);
      table.write(17, Kind.MADE, Rows.NOTHING);
      assertThat(table.log().read(before).keys()).containsExactly(Key.of("17"), Key.of("000017"));
    }
  }

  @Test
  void aWriteIsReadAtOnceButAcknowledgedOnlyOnceItIsPublished() throws IOException {
    try (Rows rows = rows()) {
      Table table = table(rows);
      table.write(7, Kind.DELETED, Rows.NOTHING);
      Position before = table.log().head();
      List<Runnable> publisher = new ArrayList<>();

      var acknowledged = table.writeAll(new long[] {7}, publisher::add);

      assertThat(table.read(7).kind()).isEqualTo(Kind.MADE);
      assertThat(acknowledged).isNotDone();
      publisher.forEach(Runnable::run);
      assertThat(table.log().read(before).keys()).containsExactly(Key.of("7"));
      assertThat(acknowledged.join()).containsExactly(2);
    }
  }

  @Test
  void aRestartKeepsEveryWholeWriteAndTakesANewEpoch() throws IOException {
    Position before;
    try (Rows rows = rows()) {
      Table table = table(rows);
      table.write(2, Kind.DELETED, Rows.NOTHING);
      table.write(0, Kind.GIVEN, "hello".getBytes(UTF_8));
      assertThat(table.writeAll(new long[] {1, 3, 1}, Runnable::run).join())
          .containsExactly(1, 1, 2);
      before = table.log().head();
    }
    Files.write(directory.resolve("rows"), new byte[7], APPEND);
    try (Rows rows = rows()) {
      Table table = table(rows);
      assertThat(table.log().read(before).from()).isNull();
      assertThat(table.read(2).kind()).isEqualTo(Kind.DELETED);
      assertThat(table.read(0).given()).asString(UTF_8).isEqualTo("hello");
      assertThat(table.write(1, Kind.MADE, Rows.NOTHING)).isEqualTo(3);
    }
    try (Rows rows = rows()) {
      assertThat(table(rows).read(1).version()).isEqualTo(3);
    }
  }
}
