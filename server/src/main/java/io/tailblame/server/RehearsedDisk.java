package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.Device;
import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.FileDevice;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A throwaway disk for a rehearsed engine, in a temporary file. The cipher above all is slow until
 * it has been optimised. See journal/warm-up.md.
 */
final class RehearsedDisk {
  private static final Logger LOG = LoggerFactory.getLogger(RehearsedDisk.class);
  private static final long SIZE_BYTES = 4 << 20;
  private static final long WRITE_BYTES_A_SECOND = 8 << 20;
  private static final long INDEX_BYTES = 1 << 20;
  private static final long READ_PATIENCE_NANOS = MILLISECONDS.toNanos(20);
  private static final long WAIT_SECONDS = 5;

  private RehearsedDisk() {}

  /** Returns a disk that closes with {@code owner}, or null if none can be made. */
  static @Nullable Disk open(Scheduler scheduler, Resources owner) {
    var settings =
        new DiskSettings(
            new byte[32],
            WRITE_BYTES_A_SECOND,
            INDEX_BYTES,
            READ_PATIENCE_NANOS,
            new SecureRandom());
    try {
      CompletableFuture<Disk> opened = Disk.open(openNameless(), scheduler, settings);
      owner.own(() -> inTime(opened.thenCompose(Disk::close)));
      return inTime(opened);
    } catch (IOException e) {
      LOG.warn(
          "Could not warm up the disk's code, so the first pages will be slow: {}", e.toString());
      return null;
    }
  }

  /** The files are deleted while they are open, so that a killed process leaves nothing behind. */
  private static Device openNameless() throws IOException {
    Path directory = Files.createTempDirectory("tailblame-warm-up-");
    try {
      return FileDevice.open(directory, SIZE_BYTES, false);
    } finally {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }

  private static <T> @Nullable T inTime(CompletableFuture<T> future) {
    return future.copy().orTimeout(WAIT_SECONDS, SECONDS).exceptionally(late -> null).join();
  }
}
