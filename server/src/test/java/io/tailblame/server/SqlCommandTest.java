package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class SqlCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();
  @TempDir Path directory;

  private static String backend(String name, String url) {
    return """
      - name: %s
        type: postgres
        source: {url: "%s", user: cache, table: %1$s, key: id, column: n, change_table: %1$s_changes}
    """
        .formatted(name, url);
  }

  private int sql(String backends, String... names) throws IOException {
    Path file =
        Files.writeString(directory.resolve("f.yaml"), "cache: 8MB\nbackends:\n" + backends);
    return Main.withCommands(new CommandLine(new Main()))
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(
            Stream.concat(Stream.of("sql", file.toString()), Stream.of(names))
                .toArray(String[]::new));
  }

  @Test
  void backendsOfSeveralDatabasesGetACommandForEachAndNoScript() throws IOException {
    String backends =
        backend("prices", "jdbc:postgresql://db/shop")
            + backend("stock", "jdbc:postgresql://db/depot")
            + backend("titles", "jdbc:postgresql://standby,DB:5432/shop?sslmode=require")
            + backend("sizes", "jdbc:postgresql://pooler:6432/shop");

    assertThat(sql(backends)).isEqualTo(2);
    assertThat(out.toString()).isEmpty();
    assertThat(err.toString())
        .contains(
            "f.yaml prices titles  # postgresql shop at db",
            "f.yaml stock  # postgresql depot",
            "f.yaml sizes  # postgresql shop at pooler:6432");

    assertThat(sql(backends, "prices", "titles", "sizes")).isZero();
    assertThat(out.toString())
        .contains("prices_changes", "titles_changes", "sizes_changes")
        .doesNotContain("stock_changes");
  }

  @Test
  void aMisspeltBackendIsRefusedThoughTheOthersHaveSql() throws IOException {
    assertThat(sql(backend("prices", "jdbc:postgresql://db/shop"), "prices", "stok")).isEqualTo(2);
    assertThat(err.toString()).contains("named stok");
  }
}
