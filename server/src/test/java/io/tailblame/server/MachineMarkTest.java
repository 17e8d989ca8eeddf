package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMarkTest {
  @Test
  void aCopyThatHadNoRoomContradictsNoMark(@TempDir Path state) throws IOException {
    assumeTrue(Files.isWritable(MachineMark.PLACE));
    MachineMark copy = new MachineMark(state, "s");
    Path file = Path.of(copy.toString());
    try {
      copy.write(1);
      assertThat(copy.contradicts(3)).isTrue();

      Files.write(file, new byte[0]);

      assertThat(copy.contradicts(3)).isFalse();
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
