package io.tailblame.sources.support;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretTest {
  private final Path file;

  SecretTest(@TempDir Path directory) {
    file = directory.resolve("password");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pass wörd", "pass wörd\n", "\ufeffpass wörd\r\n\r\n"})
  void aFileReadsAlikeHoweverItWasSaved(String saved) throws IOException {
    assertThat(Secret.inFile(Files.writeString(file, saved)).get()).isEqualTo("pass wörd");
  }

  @Test
  void theLastGoodLineStaysUntilTheFileHoldsAnother() throws IOException {
    Supplier<String> secret = Secret.inFile(Files.writeString(file, "first"));
    Files.writeString(file, "");
    eventually().during(Duration.ofMillis(800)).until(secret::get, "first"::equals);
    Files.delete(file);
    eventually().during(Duration.ofMillis(400)).until(secret::get, "first"::equals);

    Files.writeString(file, "second");

    eventually().until(secret::get, "second"::equals);
  }

  @Test
  void aFileThatHangsHoldsUpNoOther() throws IOException {
    Path slow = Files.writeString(file.resolveSibling("slow"), "");
    CompletableFuture<Boolean> hangs = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    Supplier<Boolean> hanging =
        Reread.of(
            List.of(slow),
            read -> read.get(0).length > 0 && hangs.complete(true) && released.join());
    Supplier<String> secret = Secret.inFile(Files.writeString(file, "first"));
    try {
      Files.writeString(slow, "changed");
      eventually().until(hangs::isDone);
      Files.writeString(file, "second");

      eventually().until(secret::get, "second"::equals);
      assertThat(hanging.get()).isFalse();
    } finally {
      released.complete(true);
    }
  }

  @Test
  void anUnusableFileIsRefusedWithTheCauseAndWithoutItsText() throws IOException {
    assertThatThrownBy(() -> Secret.inFile(file)).hasMessageContaining("is missing");
    assertThatThrownBy(() -> Secret.inFile(Files.writeString(file, "hunter2\nmore")))
        .hasMessageContaining("several lines")
        .hasMessageNotContaining("hunter2");
    assertThatThrownBy(() -> Secret.inFile(Files.writeString(file, "hunter2", UTF_16)))
        .hasMessageContaining("not UTF-8");
    assertThatThrownBy(() -> Secret.inFile(Files.write(file, new byte[2 << 20])))
        .hasMessageContaining("limit of 1 MB");
  }
}
