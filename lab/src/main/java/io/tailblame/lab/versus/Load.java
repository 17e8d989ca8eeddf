package io.tailblame.lab.versus;

import io.tailblame.lab.traffic.Zipf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Drives a contender with one thread and one page in flight for each connection, as apps do. */
final class Load {
  static final int PAGE_KEYS = 50;

  /** A prime, so that multiplying by it shuffles ranks and hot keys are not stored side by side. */
  private static final long SHUFFLE = 2_147_483_647L;

  /** What one run measured. {@code cores} is the server's processor time over the run's length. */
  record Result(double pagesPerSecond, double p99Micros, double cores) {}

  private interface Work {
    void run(Client client, int connection, Histogram latencies) throws IOException;
  }

  private final long keys;
  private final Zipf zipf;
  private final int connections;

  Load(long keys, double skew, int connections) {
    this.keys = keys;
    this.zipf = new Zipf(keys, skew);
    this.connections = connections;
  }

  /** Gives it every key. For the sidecar, that is a run of pages in which every lookup misses. */
  Result fill(Contender contender) throws IOException, InterruptedException {
    return drive(
        contender,
        (client, connection, latencies) -> {
          long[] ids = new long[PAGE_KEYS];
          for (long page = connection; page * PAGE_KEYS < keys; page += connections) {
            long first = page * PAGE_KEYS;
            Arrays.setAll(ids, i -> (first + i) % keys);
            long sentNanos = System.nanoTime();
            if (contender.kind == Contender.Kind.TAILBLAME) {
              client.readPage(ids);
            } else {
              client.writePage(ids);
            }
            latencies.recordValue(System.nanoTime() - sentNanos);
          }
        });
  }

  /**
   * Reads pages for a while.
   *
   * @param pagesPerSecond Poisson arrivals, timed from when each was due; or 0 for flat out
   */
  Result read(Contender contender, long durationNanos, double pagesPerSecond, long seed)
      throws IOException, InterruptedException {
    return drive(
        contender,
        (client, connection, latencies) -> {
          SplittableRandom random = new SplittableRandom(seed * connections + connection);
          long[] ids = new long[PAGE_KEYS];
          long dueNanos = System.nanoTime();
          for (long endNanos = dueNanos + durationNanos; ; ) {
            Arrays.setAll(ids, i -> zipf.draw(random) * SHUFFLE % keys);
            dueNanos =
                pagesPerSecond == 0
                    ? System.nanoTime()
                    : dueNanos
                        + (long) (random.nextExponential() * 1e9 * connections / pagesPerSecond);
            if (dueNanos >= endNanos) {
              return;
            }
            while (System.nanoTime() < dueNanos) {
              LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            client.readPage(ids);
            latencies.recordValue(System.nanoTime() - dueNanos);
          }
        });
  }

  private Result drive(Contender contender, Work work) throws IOException, InterruptedException {
    List<Callable<Histogram>> tasks = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      int connection = i;
      Client client = contender.connect();
      tasks.add(
          () -> {
            try (client) {
              Histogram latencies = new Histogram(3);
              work.run(client, connection, latencies);
              return latencies;
            }
          });
    }
    ExecutorService threads = Executors.newFixedThreadPool(connections);
    try {
      long cpuNanos = contender.cpuTime().toNanos();
      long startNanos = System.nanoTime();
      List<Future<Histogram>> results = threads.invokeAll(tasks);
      double elapsedNanos = (double) (System.nanoTime() - startNanos);
      Histogram all = new Histogram(3);
      for (Future<Histogram> result : results) {
        all.add(result.get());
      }
      return new Result(
          all.getTotalCount() * 1e9 / elapsedNanos,
          all.getValueAtPercentile(99) / 1e3,
          (contender.cpuTime().toNanos() - cpuNanos) / elapsedNanos);
    } catch (ExecutionException e) {
      throw new IOException(contender.name + ": " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }
}
