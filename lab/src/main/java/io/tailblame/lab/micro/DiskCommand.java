package io.tailblame.lab.micro;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.FileDevice;
import io.tailblame.disk.Keeper;
import io.tailblame.disk.Shelf;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Fills a second tier, recovers it, and reads it at random, checking each value. */
@Command(name = "disk", description = "Times the second tier's writes, recovery and reads.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class DiskCommand implements Callable<Integer> {
  private static final byte[] STAMP = new byte[Long.BYTES];
  private static final int DEPTH = 32;
  private static final int SYNCS = 1000;

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "DIRECTORY", description = "Where to put a file, which it deletes.")
  private Path parent;

  @Option(
      names = "--size",
      converter = MicroCommand.Size.class,
      defaultValue = "2GB",
      description = "The disk's size (default: ${DEFAULT-VALUE}).")
  private long sizeBytes;

  @Option(
      names = "--value",
      converter = MicroCommand.Size.class,
      defaultValue = "20KB",
      description = "Each value's size (default: ${DEFAULT-VALUE}).")
  private long valueBytes;

  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicLong wrong = new AtomicLong();
  private long keys;

  @Override
  public Integer call() throws IOException {
    if (valueBytes < 16 || valueBytes > 1 << 20 || sizeBytes < 128 << 20 || sizeBytes > 2L << 40) {
      throw new ParameterException(
          command.commandLine(), "give --value from 16B to 1MB, and --size from 128MB to 2048GB");
    }
    keys = sizeBytes * 9 / 10 / (valueBytes + 160);
    Path directory = Files.createTempDirectory(parent, "tailblame-disk-");
    try (SystemScheduler scheduler = new SystemScheduler()) {
      Disk disk = open(directory, scheduler);
      fill(disk);
      for (int run = 0; run < 3; run++) {
        disk.close().join();
        long startNanos = System.nanoTime();
        disk = open(directory, scheduler);
        System.out.printf(
            "recovery: %d values in %.2f s, with %d MB of index%n",
            disk.usage().values(), secondsSince(startNanos), disk.indexBytes() >> 20);
      }
      Shelf shelf = shelfOf(disk);
      for (int run = 0; run < 3; run++) {
        read(shelf, DEPTH + " at a time", DEPTH, 0);
        read(shelf, "one at a time", 1, 0);
        read(shelf, "2,000 a second, in fives", 5, MILLISECONDS.toNanos(5) / 2);
      }
      sync(disk, shelf);
      disk.close().join();
    } finally {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
    System.out.println("missing or wrong values: " + wrong);
    return wrong.get() == 0 ? 0 : 1;
  }

  private Disk open(Path directory, SystemScheduler scheduler) throws IOException {
    DiskSettings unlimited =
        new DiskSettings(new byte[1], 1L << 40, sizeBytes, SECONDS.toNanos(10), new SecureRandom());
    return Disk.open(FileDevice.open(directory, sizeBytes, false), scheduler, unlimited).join();
  }

  private static Shelf shelfOf(Disk disk) {
    return disk.shelf("micro", Keeper.OF_READ_VALUES);
  }

  private void fill(Disk disk) {
    Shelf shelf = shelfOf(disk);
    long startNanos = System.nanoTime();
    long startCpuNanos = cpuNanos();
    for (long id = 0; id < keys; id++) {
      Value value = Value.wrap(ByteBuffer.allocate((int) valueBytes).putLong(id).array());
      while (!shelf.put(key(id), value, STAMP)) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(2));
      }
    }
    disk.sync().join();
    System.out.printf(
        "writes: %.0f MB/s, %.1f us of processor each, %.3f bytes written for each byte%n",
        keys * valueBytes / secondsSince(startNanos) / (1 << 20),
        (cpuNanos() - startCpuNanos) / 1e3 / keys,
        disk.usage().writtenBytes() / (double) (keys * valueBytes));
  }

  /** Each result is handed back to this thread, as it would be to an event loop. */
  private void read(Shelf shelf, String how, int atOnce, long everyNanos) {
    Histogram micros = new ConcurrentHistogram(2);
    ConcurrentLinkedQueue<Boolean> results = new ConcurrentLinkedQueue<>();
    Thread caller = Thread.currentThread();
    long startNanos = System.nanoTime();
    long startCpuNanos = cpuNanos();
    int open = 0;
    for (long round = 1; secondsSince(startNanos) < 3 || open > 0; round++) {
      for (; open < atOnce && secondsSince(startNanos) < 3; open++) {
        long id = random.nextLong(keys);
        long askedNanos = System.nanoTime();
        boolean started =
            shelf.read(
                key(id),
                found -> {
                  micros.recordValue((System.nanoTime() - askedNanos) / 1000);
                  results.add(
                      found != null && ByteBuffer.wrap(found.value().bytes()).getLong() == id);
                  LockSupport.unpark(caller);
                });
        if (!started) {
          results.add(false);
        }
      }
      int wanted = everyNanos == 0 ? open - 1 : 0;
      while (open > 0 && (open > wanted || !results.isEmpty())) {
        Boolean right = results.poll();
        if (right == null) {
          LockSupport.park();
        } else {
          open--;
          wrong.addAndGet(right ? 0 : 1);
        }
      }
      while (System.nanoTime() - startNanos < round * everyNanos) {
        LockSupport.parkNanos(startNanos + round * everyNanos - System.nanoTime());
      }
    }
    System.out.printf(
        "reads, %s: %.0f a second, %.1f us of processor each, p50 %d us, p99 %d us%n",
        how,
        micros.getTotalCount() / secondsSince(startNanos),
        (cpuNanos() - startCpuNanos) / 1e3 / micros.getTotalCount(),
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99));
  }

  private void sync(Disk disk, Shelf shelf) {
    Histogram micros = new Histogram(2);
    for (int i = 0; i < SYNCS; i++) {
      long startNanos = System.nanoTime();
      shelf.replaceNote(0, ByteBuffer.allocate(Long.BYTES));
      disk.sync().join();
      micros.recordValue((System.nanoTime() - startNanos) / 1000);
    }
    System.out.printf(
        "syncs: p50 %d us, p99 %d us%n",
        micros.getValueAtPercentile(50), micros.getValueAtPercentile(99));
  }

  private static Key key(long id) {
    return Key.of("product:" + id);
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
