package io.tailblame.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheFilesTest {
  @Test
  void resealingNeverUndoesAFlippedBit(@TempDir Path directory) throws IOException {
    byte[] healthy = new byte[64];
    int timeAt = healthy.length - 16;
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      Path file = Files.write(directory.resolve("cache"), healthy);

      CacheFiles.damage(file, random);

      ByteBuffer left = ByteBuffer.wrap(Files.readAllBytes(file));
      if (left.limit() == healthy.length && Long.bitCount(left.getLong(timeAt)) > 1) {
        left.putLong(timeAt, 0); // A new time in the seal is no damage.
      }
      assertThat(left).as("round %d", round).isNotEqualTo(ByteBuffer.wrap(healthy));
    }
  }
}
