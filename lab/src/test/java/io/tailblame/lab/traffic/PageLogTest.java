package io.tailblame.lab.traffic;

import static io.tailblame.lab.scenario.Scenarios.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Scenarios;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageLogTest {
  private Scenario scenario = Scenarios.withEvents();
  @TempDir Path folder;

  private PageLog read(String lines) throws IOException {
    Path file = Files.writeString(folder.resolve("pages.jsonl"), lines.replace('\'', '"'));
    return PageLog.read(file, scenario);
  }

  @Test
  void replaysLinesInOrderOfTimeFromTheFirst() throws IOException {
    PageLog log =
        read(
            """
            \uFEFF{'time': '2025-11-28T10:30:09.5+01:00', 'url': '/', 'lookups': []}\r

            {'time': '2025-11-28 09:30:00+0000', 'lookups': [{'backend': 'Review ', 'key': 'é', 'size': 70},\
             {'backend': 'review', 'key': 7, 'size': 9}, {'backend': 'review', 'key': 'é', 'size': 1}]}
            """);
    Workload pages = log.replay(scenario, new Timeline(scenario));
    PageRequest first = pages.next();
    assertThat(first.arrivalNanos()).isZero();
    assertThat(first.ids()).containsExactly(1, 2, 1);
    assertThat(pages.sizeBytes(1, 1)).isEqualTo(70);
    assertThat(pages.next().arrivalNanos()).isEqualTo(19 * SECOND / 2);
    assertThat(pages.next()).isNull();
    assertThat(log.fit(scenario).endNanos()).isEqualTo(19 * SECOND / 2 + 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'time': 1764322200125, 'lookups': []} | out of range; write seconds",
        "{'time': '28/11/2025', 'lookups': []} | time: cannot use",
        "{'lookups': []} | time: missing",
        "{'time': 1, 'lookups': [{'backend': 'tax', 'key': 1, 'size': 1}]} | it has [price, review]",
        "{'time': 1, 'lookups': [{'backend': 'price', 'key': 1, 'size': -1}]} | size: cannot use",
        "{'time': 1, 'lookups': [}  | not valid JSON",
        "[] | no array around them",
      })
  void namesTheLineAndTheFix(String line, String message) {
    assertThatThrownBy(() -> read("{'time': 0, 'lookups': []}\n" + line))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("pages.jsonl:2: ")
        .hasMessageContaining(message);
  }

  @Test
  void aPageIsOfTheKindThatItNamesOrElseOfTheFirst() throws IOException {
    listKinds();
    PageLog log = read("{'time': 0, 'kind': 'Crawler', 'lookups': []}\n{'time': 1, 'lookups': []}");

    Workload pages = log.replay(scenario, new Timeline(scenario));

    assertThat(List.of(pages.next().kind(), pages.next().kind())).containsExactly(1, 0);
  }

  @Test
  void anUnknownKindIsRefusedOnlyIfTheScenarioListsKinds() throws IOException {
    String line = "{'time': 0, 'kind': 'basket', 'lookups': []}";
    assertThat(read(line).replay(scenario, new Timeline(scenario)).next().kind()).isZero();

    listKinds();

    assertThatThrownBy(() -> read(line))
        .hasMessageContaining("pages.jsonl:1: kind: ")
        .hasMessageContaining("they have [product, crawler]");
  }

  private void listKinds() {
    scenario =
        Scenarios.parse(
            """
        {name: s, servers: 1, cache: 1MB, goal: 150ms, deadline: 500ms, warmup: 0s, duration: 9s,
         pages_per_second: [[0s, 1]], products: {count: 1, zipf: 0},
         pages: [{name: product, share: 0.5}, {name: crawler, share: 0.5}],
         backends: [{name: price, lookups: 1, keys: 1, zipf: 0, value: 1B, workers: 1, service: 1ms}]}
        """);
  }

  @Test
  void refusesALogThatIsAllWarmUp() throws IOException {
    PageLog log = read("{'time': 0, 'lookups': []}");
    assertThatThrownBy(() -> log.fit(scenario)).hasMessageContaining("shorter --warmup");
  }
}
