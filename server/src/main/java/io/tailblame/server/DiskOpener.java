package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.DiskUsage;
import io.tailblame.disk.FileDevice;
import io.tailblame.internal.store.Store;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.DiskConfig;
import io.tailblame.server.config.Units;
import io.tailblame.time.Scheduler;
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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens a server's disk in the background, while the server gets on with its start. */
final class DiskOpener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskOpener.class);
  private static final long READ_PATIENCE_NANOS = MILLISECONDS.toNanos(20);
  private static final long LEAST_OPEN_SECONDS = 20;
  private static final int STALLED_SECONDS = 20;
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
      CompletableFuture<@Nullable Disk> inTime) {
    this.recorder = recorder;
    this.directory = directory;
    this.indexBytes = indexBytes;
    this.opened = opened;
    this.inTime = inTime;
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
        deleteLog(directory, state != null);
      } else if (config != null && !options.prefix().isEmpty()) {
        LOG.warn("The file gives a 'disk', but this server has none: give it --disk DIRECTORY");
      }
      CompletableFuture<@Nullable Disk> none = CompletableFuture.completedFuture(null);
      return new DiskOpener(recorder, null, 0, none, none);
    }
    DiskSettings settings =
        new DiskSettings(
            secret(node, config),
            config.writeBytesPerSecond(),
            DiskSettings.indexBytesFor(config.sizeBytes(), cacheBytes),
            READ_PATIENCE_NANOS,
            new SecureRandom());
    boolean hadDisk = state != null && LastRun.hadDisk(state, node.id());
    CompletableFuture<FileDevice> file =
        CompletableFuture.supplyAsync(
            () -> openFile(directory, config.sizeBytes(), hadDisk),
            task -> Tasks.daemons("tailblame-disk-open").newThread(task).start());
    CompletableFuture<@Nullable Disk> opened =
        file.thenCompose(device -> Disk.open(device, node.scheduler(), settings));
    long seconds = LEAST_OPEN_SECONDS + config.sizeBytes() / RECOVERED_BYTES_A_SECOND;
    CompletableFuture<@Nullable Disk> inTime = opened.copy().orTimeout(seconds, SECONDS);
    failIfStalled(
        inTime,
        () -> file.isDone() && !file.isCompletedExceptionally() ? file.join().headway() : 0,
        node.scheduler());
    return new DiskOpener(recorder, directory, settings.maxIndexBytes(), opened, inTime);
  }

  /**
   * Fails a result with a timeout once the work on it has made no headway for a while. It counts
   * its own looks, so a pause of the whole process does not count.
   */
  static void failIfStalled(CompletableFuture<?> result, LongSupplier headway, Scheduler timers) {
    timers.schedule(
        0,
        new Runnable() {
          private long seen = -1;
          private int stalledSeconds;

          @Override
          public void run() {
            long now = headway.getAsLong();
            stalledSeconds = now == seen ? stalledSeconds + 1 : 0;
            seen = now;
            if (stalledSeconds >= STALLED_SECONDS) {
              result.completeExceptionally(new TimeoutException());
            } else if (!result.isDone()) {
              timers.schedule(SECONDS.toNanos(1), this);
            }
          }
        });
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
            failure.getCause() instanceof IOException cause ? reason(cause) : failure);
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

  /**
   * A log that a server has run without has missed its drops.
   *
   * @param runIsRecorded whether {@link LastRun} will end the log anyway
   */
  private static void deleteLog(Path directory, boolean runIsRecorded) {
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
      String problem =
          "--disk: cannot delete the old values in %s: %s".formatted(directory, reason(e));
      if (!runIsRecorded) {
        throw new ConfigException(problem);
      }
      LOG.warn(problem);
    }
  }

  private static FileDevice openFile(Path directory, long sizeBytes, boolean hadDisk) {
    try {
      return FileDevice.open(directory, sizeBytes, hadDisk);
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
