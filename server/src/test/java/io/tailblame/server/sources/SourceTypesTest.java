package io.tailblame.server.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceTypesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          http     | url: "http://localhost/{key}", batch_url: "http://localhost/b"       | NONE
          http     | url: "http://localhost/{key}", feed_url: "http://localhost/c"        | DIRECT
          redis    | url: "rediss://localhost/2", user: a, password: b, connections: 2    | DIRECT
          postgres | url: "jdbc:postgresql://localhost/s", query: "?"                     | NONE
          postgres | url: "jdbc:postgresql://localhost/s", query: "?", watch: {a: b}      | RELAY
          """)
  void theSourceSaysWhatFeedThereIs(String type, String source, FeedRoute feed) throws IOException {
    assertThat(connector(type, source).feed()).isEqualTo(feed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          http     | url: "http://localhost/?token=hunter2"                         | put {key} in
          http     | url: "http://localhost/{id}?token=hunter2"                     | put {key} in
          http     | url: "127.0.0.1:8080/{key}?token=hunter2"                      | http://host
          http     | url: "http://localhost/{key}\u200B"                            | invisible
          http     | url: "http://localhost/{{key}}"                                | {key...}
          http     | url: "http://localhost/{key}", max_staleness: 5s               | indent
          http     | url: "http://localhost:80800/{key}"                            | 65535
          redis    | url: "redis://localhost:70000"                                 | 65535
          http     | url: "http://localhost/{key}", headers: {A: "hunter2\\nB: c"}  | on one line
          http     | url: "http://localhost/{key}", feedurl: "http://hunter2/"      | feed_url
          redis    | url: "redis://:hunter2@localhost"                              | separately
          postgres | url: "postgres://ann:hunter2@localhost/s", query: "?"          | jdbc:postgresql
          postgres | url: "jdbc:postgresql://localhost/s?password=hunter2"          | query: missing
          """)
  void aMistakeIsNamedAndNoSecretIsRepeated(String type, String source, String words) {
    assertThatThrownBy(() -> connector(type, source))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("fleet.yaml:2")
        .hasMessageContaining(words)
        .hasMessageNotContaining("hunter2");
  }

  private Connector connector(String type, String source) throws IOException {
    Path file = directory.resolve("fleet.yaml");
    Files.writeString(
        file, "cache: 8MB\nbackends: [{name: a, type: " + type + ", source: {" + source + "}}]\n");
    return Fleet.read(file).backends().get("a").connector();
  }
}
