package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/** An app that names only {@code tailblame.server} gets every library that the server needs. */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
class ModulePathTest {
  /** What only tests use. Some of these could not share a module path. */
  private static final Pattern FOR_TESTS =
      Pattern.compile("test-classes|(testkit|fuzz)/target|/(jazzer|junit|jqwik|lettuce|surefire)");

  private static final String FLEET =
      """
      cache: 16MB
      deadline: 1.5s
      backends:
        - {name: web, type: http, source: {url: "http://127.0.0.1:1/{key}"}}
        - {name: kv, type: redis, source: {url: "redis://127.0.0.1:1"}}
        - name: rows
          type: postgres
          source:
            url: jdbc:postgresql://127.0.0.1:1/shop
            query: SELECT id, details FROM products WHERE id = ANY(?)
      """;

  private static final String APP =
      """
      import io.tailblame.Codec;
      import io.tailblame.server.EmbeddedServer;

      public class App {
        public static void main(String[] args) {
          try (var server = EmbeddedServer.builder(java.nio.file.Path.of("fleet.yaml"), "a").open()) {
            for (String down : new String[] {"web", "kv", "rows"}) {
              var lookup = server.cache().existingBackend(down, Codec.utf8()).getAsync("1");
              System.out.println(lookup.handle((value, failure) -> failure).join());
            }
          }
        }
      }
      """;

  @Test
  void anEmbeddedServerOpensAndTriesEachKindOfBackend(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("fleet.yaml"), FLEET);
    Files.writeString(directory.resolve("App.java"), APP);
    String modules =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(FOR_TESTS.asPredicate().negate())
            .collect(joining(File.pathSeparator));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    Process app =
        new ProcessBuilder(java, "-p", modules, "--add-modules", "tailblame.server", "App.java")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(app.getInputStream().readAllBytes(), UTF_8);

      assertThat(app.waitFor()).as(output).isZero();
      assertThat(output)
          .contains("backend web: ", "backend kv: ", "backend rows: ")
          .doesNotContain("NoClassDefFoundError", "IllegalAccessError");
    } finally {
      app.destroyForcibly();
    }
  }
}
