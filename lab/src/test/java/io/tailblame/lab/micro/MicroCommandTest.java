package io.tailblame.lab.micro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;
import picocli.CommandLine;

/** Each benchmark at a toy size. They check their own answers; no speed is asserted. */
class MicroCommandTest {
  private static String run(String... arguments) {
    StringWriter out = new StringWriter();
    CommandLine line = new CommandLine(new MicroCommand()).setOut(new PrintWriter(out));
    assertThat(line.execute(arguments)).isZero();
    return out.toString();
  }

  @Test
  void aLoopJustTooLongForTheCacheDefeatsLruButNotTheArena(@TempDir Path directory)
      throws IOException {
    Path trace = directory.resolve("loop.xz");
    try (var out =
        new DataOutputStream(
            new XZOutputStream(Files.newOutputStream(trace), new LZMA2Options(0)))) {
      for (int i = 0; i < 50_000; i++) {
        out.writeInt(i % 1200);
      }
    }
    assertThat(run("eviction", trace.toString(), "--cache", "20MB"))
        .containsPattern("arena [1-4]\\d\\.\\d\\d%  lru 100.00%");
  }

  @Test
  void aFileThatIsNotATraceIsNamed(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("notes.xz"), "hello");
    assertThatThrownBy(() -> Requests.ofTrace(file, 100, 0)).hasMessageContaining("notes.xz");
  }

  @Test
  void embeddedRunsBothSides() {
    assertThat(run("embedded", "--entries", "2000", "--threads", "1", "--turn", "0.002"))
        .contains("typed hits", "10% new keys", "caffeine");
  }

  @Test
  void aWrongByteIsNoticed() {
    Values values = new Values(200);
    byte[] value = values.make(1L << 41);
    assertThat(Values.idOf(Values.key((1L << 41) + 987_654_321)))
        .isEqualTo((1L << 41) + 987_654_321);
    value[50]++;
    assertThatThrownBy(() -> values.check(1L << 41, value, value.length))
        .hasMessageContaining("wrong value");
  }
}
