package io.tailblame.cluster.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.OperatingSystemMXBean;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells what part of this server's cores is in use, by any process. It is 1 where the system does
 * not say. One thread may call it.
 *
 * <p>The JDK's {@code getCpuLoad} would not do. It averages since its last call by anyone, so it
 * would spoil an app's own metric, and it counts time that a host withholds as time in use.
 */
final class CoreLoad implements DoubleSupplier {
  private static final long EVERY_NANOS = SECONDS.toNanos(1);
  private static final String ALLOWED = "Cpus_allowed:";

  // The columns of a core's line in /proc/stat. Those after these are counted twice.
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int WITHHELD = 8;

  /** The kernel's counts for some cores. */
  record Times(long used, long all) {
    /**
     * Adds up the cores that a process may use.
     *
     * @throws IllegalArgumentException if either file is not in Linux's form
     */
    static Times of(List<String> stat, List<String> status) {
      BigInteger allowed =
          status.stream()
              .filter(line -> line.startsWith(ALLOWED))
              .map(line -> line.substring(ALLOWED.length()).replace(",", "").strip())
              .map(mask -> new BigInteger(mask, 16))
              .findFirst()
              .orElseThrow(() -> new IllegalArgumentException("no cores are named"));
      long used = 0;
      long all = 0;
      for (String line : stat) {
        String[] columns = line.startsWith("cpu") ? line.split(" ", -1) : new String[0];
        if (columns.length > WITHHELD
            && columns[0].matches("cpu\\d{1,4}")
            && allowed.testBit(Integer.parseInt(columns[0].substring("cpu".length())))) {
          for (int column = 1; column <= WITHHELD; column++) {
            long count = Long.parseLong(columns[column]);
            all += count;
            used += column == IDLE || column == WAITING_FOR_DISK || column == WITHHELD ? 0 : count;
          }
        }
      }
      return new Times(used, all);
    }

    double loadSince(Times before) {
      return all > before.all ? (used - before.used) / (double) (all - before.all) : 1;
    }
  }

  private final Executor reader;
  private volatile double load = 1;
  private long askedNanos = Long.MIN_VALUE;

  // For the reader only.
  private @Nullable Times times;
  private long readNanos;
  private long ownNanos;

  /** Takes the one thread that reads the kernel's counts, which can take a millisecond. */
  CoreLoad(Executor reader) {
    this.reader = reader;
  }

  /** Returns the latest figure, and has a new one read if that is a second old. */
  @Override
  public double getAsDouble() {
    long nowNanos = Clock.SYSTEM.nanos();
    if (nowNanos - EVERY_NANOS > askedNanos) {
      askedNanos = nowNanos;
      try {
        reader.execute(this::read);
      } catch (RejectedExecutionException stopping) {
        load = 1;
      }
    }
    return load;
  }

  private void read() {
    Times before = times;
    try {
      times = Times.of(linesOf("/proc/stat"), linesOf("/proc/self/status"));
    } catch (IOException | IllegalArgumentException unknown) {
      times = null;
    }
    double own = takeOwnLoad();
    load = before == null || times == null ? 1 : Math.max(own, times.loadSince(before));
  }

  /** A container's quota may be nearly used on a machine that is idle. */
  private double takeOwnLoad() {
    long spentNanos =
        ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system
            ? system.getProcessCpuTime()
            : 0;
    long nowNanos = Clock.SYSTEM.nanos();
    double cores = (spentNanos - ownNanos) / (double) Math.max(1, nowNanos - readNanos);
    ownNanos = spentNanos;
    readNanos = nowNanos;
    return cores / Runtime.getRuntime().availableProcessors();
  }

  private static List<String> linesOf(String file) throws IOException {
    return Files.readAllLines(Path.of(file), ISO_8859_1);
  }
}
