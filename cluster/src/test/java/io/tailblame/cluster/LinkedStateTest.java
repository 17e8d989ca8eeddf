package io.tailblame.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.policy.Policy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkedStateTest {
  /** As under systemd. Only a Java before 17.0.14 or so could fail this. */
  @Test
  void theStateDirectoryMayBeALink(@TempDir Path directory) throws IOException {
    Path real = Files.createDirectory(directory.resolve("private"));
    Path link = Files.createSymbolicLink(directory.resolve("state"), real);

    new PolicyFile(link).save(Policy.INITIAL);

    assertThat(real.resolve("policy")).isRegularFile();
  }
}
