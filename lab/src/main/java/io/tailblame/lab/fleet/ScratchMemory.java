package io.tailblame.lab.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A place in shared memory for one server's cache file, which is gone when it is closed or this
 * process ends. A shell removes it when its own input ends, so that happens after a SIGKILL too.
 */
final class ScratchMemory implements AutoCloseable {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final String REMOVER = "trap '' HUP INT TERM; read -r line; rm -rf \"$0\"";

  final Path directory;
  private final Process remover;

  ScratchMemory() {
    try {
      directory = Files.createTempDirectory(SHARED_MEMORY, "tailblame-lab-");
      remover =
          new ProcessBuilder("sh", "-c", REMOVER, directory.toString())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isPossible() {
    return Files.isWritable(SHARED_MEMORY);
  }

  @Override
  public void close() {
    try {
      remover.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    remover.onExit().join();
  }
}
