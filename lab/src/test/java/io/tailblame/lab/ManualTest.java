package io.tailblame.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ManualTest {
  private static final Path HOME = Path.of("..");

  static List<Path> pages() throws IOException {
    try (Stream<Path> docs = Files.walk(HOME.resolve("docs"))) {
      return Stream.concat(Stream.of("README.md", "CHANGELOG.md").map(HOME::resolve), docs)
          .filter(page -> page.toString().endsWith(".md"))
          .toList();
    }
  }

  private static List<String> find(String regex, Path page) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(page))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("pages")
  void everyLinkLeadsToAFileAndAHeading(Path page) throws IOException {
    for (String link : find("]\\(([^):]+)\\)", page)) {
      String[] parts = link.split("#", -1);
      Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
      assertThat(target).exists();
      if (parts.length > 1) {
        assertThat(find("(?m)^#+ (.*)", target))
            .as(link)
            .map(
                title ->
                    title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
            .contains(parts[1]);
      }
    }
  }

  @Test
  void theFirstPagesFleetFileIsValidBeforeAndAfterItGainsAFeed(@TempDir Path folder)
      throws IOException {
    Files.writeString(folder.resolve("cache-password"), "secret\n");
    List<FeedRoute> feeds = new ArrayList<>();
    for (String yaml : find("(?s)```yaml\n(.*?)```", HOME.resolve("docs/connect.md"))) {
      Fleet fleet = Fleet.read(Files.writeString(folder.resolve("fleet.yaml"), yaml));
      feeds.add(fleet.backends().get("catalog").connector().feed());
    }

    assertThat(feeds).containsExactly(FeedRoute.NONE, FeedRoute.DIRECT);
  }

  @Test
  void theFilesThatTheGuidesHaveYouSaveAreValid(@TempDir Path folder) throws IOException {
    Path fleet = Files.writeString(folder.resolve("fleet.yaml"), firstYaml("build-a-page.md"));
    Path scenario = Files.writeString(folder.resolve("shop.yaml"), firstYaml("size-a-fleet.md"));

    assertThat(Fleet.read(fleet).backends())
        .containsOnlyKeys("catalog", "prices", "recommendations");
    assertThat(ScenarioReader.read(scenario).backends()).hasSize(3);
  }

  private static String firstYaml(String guide) throws IOException {
    return find("(?s)```yaml\n(.*?)```", HOME.resolve("docs/guides").resolve(guide)).get(0);
  }
}
