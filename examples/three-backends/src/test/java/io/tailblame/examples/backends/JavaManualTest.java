package io.tailblame.examples.backends;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.Main;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the fleet file and the program of docs/java.md, as printed, beside a relay and a controller.
 */
@Timeout(value = 180, threadMode = ThreadMode.SEPARATE_THREAD)
class JavaManualTest {
  @TempDir Path directory;

  @Test
  void theAppReadsTheFilesQueryAndSeesAWrite() throws Exception {
    Path fleet = Files.writeString(directory.resolve("fleet.yaml"), firstExample("yaml"));
    Path program = Files.writeString(directory.resolve("Storefront.java"), firstExample("java"));
    Path log = directory.resolve("log");
    try (ScratchPostgres postgres = new ScratchPostgres();
        Child relay = new Child();
        Child controller = new Child()) {
      postgres.sql(Files.readString(Path.of("schema.sql")));
      postgres.sql("INSERT INTO products VALUES (1, 'Twine'), (2, 'Trowel')");
      List<String> environment =
          List.of(
              "env",
              "CATALOG_URL=" + postgres.url(),
              "RELAY=" + relay.port(),
              "CONTROLLER=" + controller.port());
      List<String> tailblame = Child.java(Main.class);
      relay.start(line(environment, tailblame, "relay", fleet, "--listen=" + relay.port()));
      controller.start(
          line(
              environment,
              tailblame,
              "controller",
              fleet,
              "--listen=" + controller.port(),
              "--http=0"));
      List<String> java = tailblame.subList(0, tailblame.size() - 1);
      Process app =
          new ProcessBuilder(line(environment, java, program))
              .directory(directory.toFile())
              .redirectError(log.toFile())
              .start();
      try (PrintStream ids = new PrintStream(app.getOutputStream(), true, UTF_8);
          BufferedReader pages = app.inputReader(UTF_8)) {
        ids.println("2 3");
        assertThat(pages.readLine()).as(() -> read(log)).isEqualTo("Trowel, with Twine");
        assertThat(pages.readLine()).isEqualTo("none, with Twine");

        postgres.sql("UPDATE products SET details = 'Spade' WHERE id = 2");
        Thread.sleep(2000);
        ids.println("2");
        assertThat(pages.readLine()).as(() -> read(log)).isEqualTo("Spade, with Twine");
        ids.close();
        assertThat(app.waitFor()).isZero();
      } finally {
        app.destroyForcibly();
      }
    }
  }

  private static String firstExample(String language) {
    Matcher block =
        Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(read(Path.of("../../docs/java.md")));
    assertThat(block.find()).isTrue();
    return block.group(1);
  }

  private static List<String> line(List<String> environment, List<String> java, Object... rest) {
    List<String> line = new ArrayList<>(environment);
    line.addAll(java);
    List.of(rest).forEach(word -> line.add(word.toString()));
    return line;
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
