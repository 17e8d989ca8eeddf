package io.tailblame.lab.micro;

import com.sun.management.GarbageCollectionNotificationInfo;
import io.tailblame.internal.store.Usage;
import io.tailblame.lab.micro.Contender.Session;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Fills and churns a cache of true size, with a writer for each backend going flat out, and then
 * moves an eighth of it from half of the backends to the others. Hits are timed throughout the
 * move, from when they were due.
 */
@Command(name = "full", description = "Measures a full cache's memory, pauses and hit latency.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FullCommand implements Callable<Integer> {
  private static final int BACKENDS = 8;
  private static final int PAGE_KEYS = 16;
  private static final int READERS = 2;
  private static final long READ_EVERY_NANOS = 20_000;
  private static final double MB = 1 << 20;

  @Spec CommandSpec command;

  @Option(
      names = "--cache",
      converter = MicroCommand.Size.class,
      defaultValue = "32GB",
      description = "Default: ${DEFAULT-VALUE}.")
  long capacityBytes;

  @Option(
      names = "--value",
      converter = MicroCommand.Size.class,
      defaultValue = "2KB",
      description = "The mean size of a value. Default: ${DEFAULT-VALUE}.")
  long valueBytes;

  @Option(names = "--caffeine", description = "Measures Caffeine, which needs a heap to match.")
  boolean caffeine;

  @Option(
      names = "--move",
      description = "The seconds that the move is spread over; 0 is flat out. Default: 30.")
  double moveSeconds = 30;

  private final LongAccumulator longestPauseMillis = new LongAccumulator(Math::max, 0);
  private final long[] written = new long[BACKENDS];
  private PrintWriter out;
  private Contender contender;

  @Override
  public Integer call() throws IOException {
    Values values = MicroCommand.values(command, valueBytes);
    out = command.commandLine().getOut();
    long startNanos = System.nanoTime();
    contender =
        caffeine
            ? new CaffeineContender(capacityBytes, BACKENDS, values)
            : new EngineContender(capacityBytes, BACKENDS, values);
    print(
        "%s, %.0f MB of %d B values, heap %.0f MB: started in %.1f s",
        caffeine ? "caffeine" : "tailblame",
        capacityBytes / MB,
        valueBytes,
        Runtime.getRuntime().maxMemory() / MB,
        (System.nanoTime() - startNanos) / 1e9);
    watchPauses();
    long each = capacityBytes / BACKENDS / (valueBytes + Values.KEY_BYTES + 24);
    phase("fill", () -> Threads.run(BACKENDS, backend -> write(backend, each, false, 0)));
    phase("churn", () -> Threads.run(BACKENDS, backend -> write(backend, each / 2, true, 0)));
    long entries = sum(Usage::entries, BACKENDS);
    long liveBytes = sum(Usage::liveBytes, BACKENDS);
    long usedBytes = caffeine ? liveHeapBytes() : capacityBytes;
    print(
        "%d entries: keys and values are %.1f%% of %.0f MB, the rest is %.1f B an entry",
        entries,
        100.0 * liveBytes / usedBytes,
        usedBytes / MB,
        (double) (usedBytes - liveBytes) / entries);
    move(each, moveSeconds);
    print("process memory %.0f MB", residentBytes() / MB);
    contender.close();
    return 0;
  }

  private void move(long each, double seconds) {
    long beforeBytes = sum(Usage::heldBytes, BACKENDS / 2);
    double[] parts = new double[BACKENDS];
    Arrays.setAll(parts, backend -> (backend < BACKENDS / 2 ? 1.25 : 0.75) / BACKENDS);
    long hotIds = Math.max(1, Math.min(100_000, each / 16));
    Session session = contender.session();
    for (long i = 0; i < 8 * hotIds; i++) {
      session.page(new long[] {i % hotIds});
    }
    CompletableFuture<Void> moved = new CompletableFuture<>();
    CompletableFuture<List<Histogram>> hits =
        CompletableFuture.supplyAsync(
            () -> Threads.run(READERS, seed -> read(seed, hotIds, moved)), Threads::start);
    phase(
        "move",
        () ->
            Threads.run(
                BACKENDS,
                backend -> {
                  if (backend == BACKENDS - 1) {
                    contender.share(parts);
                  }
                  return write(
                      backend, backend < BACKENDS / 2 ? each / 3 : each / 16, false, seconds);
                }));
    moved.complete(null);
    Histogram nanos = merge(hits.join());
    print(
        "%.0f MB changed hands under %d hits: p50 %.3f, p99 %.3f, p99.9 %.3f, max %.1f ms",
        (sum(Usage::heldBytes, BACKENDS / 2) - beforeBytes) / MB,
        nanos.getTotalCount(),
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6,
        nanos.getValueAtPercentile(99.9) / 1e6,
        nanos.getMaxValue() / 1e6);
  }

  private void phase(String name, Supplier<List<Histogram>> writers) {
    longestPauseMillis.reset();
    long startNanos = System.nanoTime();
    Histogram nanos = merge(writers.get());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    print(
        "%-5s %5.1f s, %.2f M misses/s, longest GC pause %d ms, slowest page of misses %.1f ms",
        name,
        seconds,
        nanos.getTotalCount() * PAGE_KEYS / seconds / 1e6,
        longestPauseMillis.get(),
        nanos.getMaxValue() / 1e6);
  }

  /** Looks up new keys or, for half the pages of a churn, drops old ones and fetches them again. */
  private Histogram write(int backend, long keys, boolean churn, double seconds) {
    Histogram nanos = new Histogram(2);
    Session session = contender.session();
    SplittableRandom random = new SplittableRandom(backend);
    long[] ids = new long[PAGE_KEYS];
    long next = written[backend];
    long firstNanos = System.nanoTime();
    for (long page = 0; page < keys / PAGE_KEYS; page++) {
      long dueNanos = firstNanos + (long) (1e9 * seconds * page * PAGE_KEYS / keys);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      for (int i = 0; i < PAGE_KEYS; i++) {
        boolean rewrite = churn && page % 2 == 1;
        ids[i] = (rewrite ? random.nextLong(next) : next++) * BACKENDS + backend;
        if (rewrite) {
          contender.drop(ids[i]);
        }
      }
      session.page(ids);
      nanos.recordValue(System.nanoTime() - startNanos);
    }
    written[backend] = next;
    return nanos;
  }

  private Histogram read(int seed, long hotIds, CompletableFuture<Void> until) {
    Histogram nanos = new Histogram(2);
    Session session = contender.session();
    SplittableRandom random = new SplittableRandom(seed);
    for (long dueNanos = System.nanoTime(); !until.isDone(); dueNanos += READ_EVERY_NANOS) {
      while (System.nanoTime() < dueNanos) {
        Thread.onSpinWait();
      }
      if (session.page(new long[] {random.nextLong(hotIds)}) == 0) {
        nanos.recordValue(System.nanoTime() - dueNanos);
      }
    }
    return nanos;
  }

  private static Histogram merge(List<Histogram> parts) {
    Histogram all = new Histogram(2);
    parts.forEach(all::add);
    return all;
  }

  private long sum(ToLongFunction<Usage> field, int firstBackends) {
    return IntStream.range(0, firstBackends).mapToObj(contender::usage).mapToLong(field).sum();
  }

  private void watchPauses() {
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notice, unused) -> {
                var gc =
                    GarbageCollectionNotificationInfo.from((CompositeData) notice.getUserData());
                // A concurrent collector also reports whole cycles, which are not pauses.
                if (!gc.getGcName().endsWith("Cycles") && !gc.getGcCause().equals("System.gc()")) {
                  longestPauseMillis.accumulate(gc.getGcInfo().getDuration());
                }
              },
              null,
              null);
    }
  }

  private static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  /** The proportional figure, since the plain one counts a ZGC heap three times. Linux only. */
  private static long residentBytes() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/smaps_rollup")).stream()
        .filter(line -> line.startsWith("Pss:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void print(String format, Object... arguments) {
    out.println(String.format(Locale.ROOT, format, arguments));
  }
}
