package io.tailblame.internal.pack;

import com.github.luben.zstd.ZstdDictTrainer;
import io.tailblame.data.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A trial of zstd with a dictionary for each backend. The first server to train one leaves it in a
 * file for the rest, which stands in for a protocol and so works only on one machine.
 */
final class DictionaryCompressor implements Compressor {
  private final Path file;
  private @Nullable ZstdDictTrainer trainer;
  private volatile @Nullable Compressor trained;

  DictionaryCompressor(Path file) {
    this.file = file;
  }

  @Override
  public @Nullable Value pack(Value plain) {
    Compressor with = trained;
    if (with == null) {
      learn(plain.bytes());
    }
    return (with == null ? ZstdCompressor.INSTANCE : with).pack(plain);
  }

  @Override
  public @Nullable Value unpack(Value packed) {
    if (trained == null) {
      load();
    }
    Compressor with = trained;
    Value plain = with == null ? null : with.unpack(packed);
    return plain != null ? plain : ZstdCompressor.INSTANCE.unpack(packed);
  }

  private synchronized void learn(byte[] sample) {
    if (trainer == null) {
      trainer = new ZstdDictTrainer(512 << 10, 64 << 10);
    }
    if (!trainer.addSample(Arrays.copyOf(sample, Math.min(sample.length, 8000)))
        && !Files.exists(file)) {
      try {
        Files.createLink(
            file,
            Files.write(
                Path.of(file + "." + ProcessHandle.current().pid()), trainer.trainSamples()));
      } catch (FileAlreadyExistsException e) {
        // Another server's came first.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    load();
  }

  private synchronized void load() {
    try {
      if (trained == null && Files.exists(file)) {
        trained = new ZstdCompressor(Files.readAllBytes(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
