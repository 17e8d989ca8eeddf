package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.Device;
import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.DiskUsage;
import io.tailblame.disk.FileDevice;
import io.tailblame.internal.store.Store;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.DiskConfig;
import io.tailblame.server.config.Units;
import io.tailblame.time.Tasks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a server's disk in the background, while the server gets on with its start. */
final class DiskOpener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskOpener.class);
  private static final long READ_PATIENCE_NANOS = MILLISECONDS.toNanos(20);
  private static final long LEAST_OPEN_SECONDS = 20;
  private static final long RECOVERED_BYTES_A_SECOND = 2L << 30;
  private static final long CLOSE_SECONDS = 2;

  private interface Recorder {
    void record(Store store, @Nullable Disk disk);
  }

  private final Recorder recorder;
  private final @Nullable Path directory;
  private final long indexBytes;
  private final CompletableFuture<@Nullable Disk> opened;
  private final CompletableFuture<@Nullable Disk> inTime;

  private DiskOpener(
      Recorder recorder,
      @Nullable Path directory,
      long indexBytes,
      CompletableFuture<@Nullable Disk> opened,
      long seconds) {
    this.recorder = recorder;
    this.directory = directory;
    this.indexBytes = indexBytes;
    this.opened = opened;
    inTime = opened.copy().orTimeout(seconds, SECONDS);
  }

  /** Starts to open the disk, if both the file and the options ask for one. */
  static DiskOpener start(Node node, ServerOptions options, long cacheBytes) {
    DiskConfig config = node.fleet().disk();
    Path directory = options.disk();
    Path state = options.state();
    Recorder recorder =
        state == null
            ? (store, disk) -> {}
            : (store, disk) -> LastRun.record(state, node.id(), store, disk);
    if (config == null || directory == null) {
      if (directory != null) {
        LOG.info("--disk is not used, since the file gives no 'disk'");
        deleteLog(directory);
      } else if (config != null && !options.prefix().isEmpty()) {
        LOG.warn("The file gives a 'disk', but this server has none: give it --disk DIRECTORY");
      }
      return new DiskOpener(
          recorder, null, 0, CompletableFuture.completedFuture(null), LEAST_OPEN_SECONDS);
    }
    DiskSettings settings =
        new DiskSettings(
            secret(node, config),
            config.writeBytesPerSecond(),
            DiskSettings.indexBytesFor(config.sizeBytes(), cacheBytes),
            READ_PATIENCE_NANOS,
            new SecureRandom());
    CompletableFuture<@Nullable Disk> opened =
        CompletableFuture.supplyAsync(
                () -> openFile(directory, config.sizeBytes()),
                task -> Tasks.daemons("tailblame-disk-open").newThread(task).start())
            .thenCompose(device -> Disk.open(device, node.scheduler(), settings));
    long seconds = LEAST_OPEN_SECONDS + config.sizeBytes() / RECOVERED_BYTES_A_SECOND;
    return new DiskOpener(recorder, directory, settings.maxIndexBytes(), opened, seconds);
  }

  /** Returns the most memory that the disk's index will take, or 0 if there is no disk. */
  long indexBytes() {
    return indexBytes;
  }

  /**
   * Returns the disk, or null if there is none. It {@linkplain LastRun records this run} first.
   *
   * @throws ConfigException if the directory was given wrongly
   */
  @Nullable Disk await(Store store) {
    Disk disk = await();
    recorder.record(store, disk);
    return disk;
  }

  private @Nullable Disk await() {
    try {
      Disk disk = inTime.join();
      if (disk != null) {
        LOG.info("The disk in {} {}", directory, describe(disk.usage()));
      }
      return disk;
    } catch (CompletionException e) {
      if (e.getCause() instanceof FileDevice.FailedException failure) {
        LOG.error(
            "Cannot use the disk in {}, so this server runs without it: {}",
            directory,
            failure.getMessage());
        return failure.mayHoldLog() ? new HungDisk() : null;
      }
      if (!(e.getCause() instanceof TimeoutException)) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
      LOG.error("The disk in {} was not ready in time, so this server runs without it", directory);
      return new HungDisk();
    }
  }

  /** Syncs and closes the disk, but does not wait long for a disk that hangs. */
  @Override
  public void close() {
    opened
        .thenCompose(disk -> disk == null ? CompletableFuture.completedFuture(null) : disk.close())
        .orTimeout(CLOSE_SECONDS, SECONDS)
        .handle((closed, failure) -> true)
        .join();
  }

  /** The names make another fleet's or another server's disk a foreign one. */
  private static byte[] secret(Node node, DiskConfig config) {
    if (config.key() == null) {
      LOG.warn(
          "The disk will not outlast this process, since the file has no 'disk_key' or 'secret' to"
              + " encrypt it with");
      byte[] passing = new byte[32];
      new SecureRandom().nextBytes(passing);
      return passing;
    }
    return String.join("\0", config.key(), node.fleet().security().fleetName(), node.id())
        .getBytes(UTF_8);
  }

  /** A log that a server has run without has missed its drops. */
  private static void deleteLog(Path directory) {
    try {
      if (Files.deleteIfExists(directory.resolve(FileDevice.FILE))) {
        try (FileChannel entries = FileChannel.open(directory)) {
          entries.force(true);
        }
        LOG.warn(
            "Deleted the old values in {}, since a run without them has drops that they miss",
            directory);
      }
    } catch (IOException e) {
      throw new ConfigException(
          "--disk: cannot delete the old values in %s: %s".formatted(directory, reason(e)));
    }
  }

  private static Device openFile(Path directory, long sizeBytes) {
    try {
      return FileDevice.open(directory, sizeBytes);
    } catch (FileDevice.FailedException e) {
      throw new CompletionException(e);
    } catch (IOException e) {
      throw new ConfigException(
          "--disk: cannot keep %s in %s: %s"
              .formatted(Units.formatSize(sizeBytes), directory, reason(e)));
    }
  }

  private static String reason(IOException e) {
    if (e instanceof AccessDeniedException) {
      return "this user may not write there";
    }
    return e instanceof FileAlreadyExistsException
        ? "that is not a directory"
        : String.valueOf(e.getMessage());
  }

  private static String describe(DiskUsage usage) {
    return switch (usage.origin()) {
      case RECOVERED ->
          "has %d values, in %s".formatted(usage.values(), Units.formatSize(usage.heldBytes()));
      case NEW -> "is new";
      case FOREIGN -> "starts empty: it had another key, fleet, server id, size or format";
      case DAMAGED -> "starts empty: it was damaged";
    };
  }
}
