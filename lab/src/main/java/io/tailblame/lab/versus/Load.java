package io.tailblame.lab.versus;

import io.tailblame.lab.traffic.Zipf;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.HdrHistogram.Histogram;

/**
 * Drives a contender, with one page in flight on each connection.
 *
 * <p>Its threads poll and never sleep. On loopback the sender of a reply pays for waking its
 * reader, and in a virtual machine that can cost more than the page itself.
 */
final class Load {
  private static final int CONNECTIONS_A_THREAD = 4;
  private static final long STUCK_NANOS = 20_000_000_000L;
  private static final long DONE = Long.MAX_VALUE;

  /** A prime, so that multiplying by it shuffles ranks and hot keys are not stored side by side. */
  private static final long SHUFFLE = 2_147_483_647L;

  /** What one run measured. {@code cores} is the server's processor time over the run's length. */
  record Result(double pagesPerSecond, double p99Micros, double cores) {}

  /** One thread's pages. */
  private interface Script {
    /** Returns when the next page is due, or {@link #DONE}. Its latency counts from then. */
    long dueNanos(long nowNanos);

    void send(Client client) throws IOException;
  }

  private record Flight(Client client, long dueNanos) {}

  private final long keys;
  private final Zipf zipf;
  private final int threads;

  Load(long keys, double skew, int threads) {
    this.keys = keys;
    this.zipf = new Zipf(keys, skew);
    this.threads = threads;
  }

  /** Gives it every key. For the sidecar, that is a run of pages in which every lookup misses. */
  Result fill(Contender contender) throws IOException, InterruptedException {
    return drive(
        contender,
        thread ->
            new Script() {
              private long first = (long) thread * Client.PAGE_KEYS;

              @Override
              public long dueNanos(long nowNanos) {
                return first < keys ? nowNanos : DONE;
              }

              @Override
              public void send(Client client) throws IOException {
                if (contender.kind == Contender.Kind.TAILBLAME) {
                  client.read(i -> (first + i) % keys);
                } else {
                  client.write(i -> (first + i) % keys);
                }
                first += (long) threads * Client.PAGE_KEYS;
              }
            });
  }

  /** Reads pages for a while: as Poisson arrivals at a rate, or flat out if that is 0. */
  Result read(Contender contender, long durationNanos, double pagesPerSecond, long seed)
      throws IOException, InterruptedException {
    return drive(
        contender,
        thread ->
            new Script() {
              private final SplittableRandom random = new SplittableRandom(seed * threads + thread);
              private long nextNanos = System.nanoTime();
              private final long endNanos = nextNanos + durationNanos;

              @Override
              public long dueNanos(long nowNanos) {
                long dueNanos = pagesPerSecond == 0 ? nowNanos : nextNanos;
                return dueNanos < endNanos ? dueNanos : DONE;
              }

              @Override
              public void send(Client client) throws IOException {
                client.read(i -> zipf.draw(random) * SHUFFLE % keys);
                if (pagesPerSecond > 0) {
                  nextNanos += (long) (random.nextExponential() * 1e9 * threads / pagesPerSecond);
                }
              }
            });
  }

  private Result drive(Contender contender, IntFunction<Script> scripts)
      throws IOException, InterruptedException {
    contender.setPaused(false);
    List<Client> clients = new ArrayList<>();
    List<Callable<Histogram>> tasks = new ArrayList<>();
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    try {
      for (int i = 0; i < threads; i++) {
        int thread = i;
        ArrayDeque<Client> idle = new ArrayDeque<>();
        while (idle.size() < CONNECTIONS_A_THREAD) {
          idle.add(contender.connect());
        }
        clients.addAll(idle);
        tasks.add(() -> play(idle, scripts.apply(thread)));
      }
      long cpuNanos = contender.cpuTime().toNanos();
      long startNanos = System.nanoTime();
      List<Future<Histogram>> results = pool.invokeAll(tasks);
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
      pool.shutdownNow();
      for (Client client : clients) {
        client.close();
      }
      contender.setPaused(true);
    }
  }

  private static Histogram play(ArrayDeque<Client> idle, Script script) throws IOException {
    Histogram latencies = new Histogram(2 * STUCK_NANOS, 3);
    try (Selector selector = Selector.open()) {
      for (Client client : idle) {
        client.socket.register(selector, SelectionKey.OP_READ);
      }
      for (long sentNanos = System.nanoTime(); ; ) {
        long nowNanos = System.nanoTime();
        long dueNanos = script.dueNanos(nowNanos);
        if (dueNanos <= nowNanos && !idle.isEmpty()) {
          Client client = idle.remove();
          script.send(client);
          client.socket.keyFor(selector).attach(new Flight(client, dueNanos));
          sentNanos = nowNanos;
        } else if (dueNanos == DONE && idle.size() == CONNECTIONS_A_THREAD) {
          return latencies;
        } else if (nowNanos - sentNanos > STUCK_NANOS) {
          throw new IOException("a reply never ended");
        }
        selector.selectNow();
        for (SelectionKey key : selector.selectedKeys()) {
          if (key.attachment() instanceof Flight flight && flight.client().receive()) {
            latencies.recordValue(System.nanoTime() - flight.dueNanos());
            idle.add(flight.client());
          }
        }
        selector.selectedKeys().clear();
      }
    }
  }
}
