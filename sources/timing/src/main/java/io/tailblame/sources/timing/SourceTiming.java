package io.tailblame.sources.timing;

import io.tailblame.engine.LookupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * Prints the processor time of a miss beside that of the backend's usual client, as rows of a
 * table. Takes the backend's name, the {@link Corpus}, the launcher, and the number of laps.
 *
 * <p>In a lap, callers read as fast as they can, and no key twice. The clients take turns, and each
 * rests for 2 s between its laps, so every lookup is a miss. Six laps of every key warm up, and
 * each figure is the median of the later half of its laps.
 */
final class SourceTiming {
  private static final long LAP_NANOS = 700_000_000;
  private static final long WARM_UP_LAP_NANOS = 15_000_000_000L;
  private static final long REST_NANOS = 2_000_000_000;
  private static final int MOST_CALLERS = 8;

  private final ExecutorService threads = Executors.newFixedThreadPool(MOST_CALLERS);
  private final ExecutorService otherThreads = Executors.newFixedThreadPool(MOST_CALLERS);
  private final Corpus corpus;
  private final long sidecarPid;
  private final AtomicInteger failedPages = new AtomicInteger();

  /** One way to read, and what each of its laps took, in µs a key. */
  private static final class Runner {
    final List<TimedClient> clients = new ArrayList<>();
    final List<Double> inApp = new ArrayList<>();
    final List<Double> inSidecar = new ArrayList<>();
    long restedNanos = System.nanoTime();

    Runner(Callable<TimedClient> connect) throws Exception {
      while (clients.size() < MOST_CALLERS) {
        clients.add(connect.call());
      }
    }
  }

  private SourceTiming(Corpus corpus, long sidecarPid) {
    this.corpus = corpus;
    this.sidecarPid = sidecarPid;
  }

  public static void main(String[] args) {
    try {
      time(args[0], Corpus.valueOf(args[1]), args[2], Integer.parseInt(args[3]));
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(1);
    }
    System.exit(0); // This ends the clients' threads, and the servers.
  }

  private static void time(String name, Corpus corpus, String launcher, int laps) throws Exception {
    TimedBackend backend = TimedBackend.start(name, corpus);
    CacheClients caches = new CacheClients(backend, launcher);
    SourceTiming timing = new SourceTiming(corpus, caches.sidecarPid);
    Runner usual = new Runner(backend.usual());
    Runner handedOff = new Runner(() -> timing.onAnotherThread(backend.usual().call()));
    Runner java = new Runner(caches::fromJava);
    Runner sidecar = new Runner(caches::throughSidecar);
    for (int keysInPage : new int[] {1, 10, 1, 10, 1, 10}) {
      for (Runner runner : List.of(usual, handedOff, java, sidecar)) {
        timing.lap(runner, keysInPage, MOST_CALLERS, Corpus.KEYS, WARM_UP_LAP_NANOS);
      }
    }
    timing.failedPages.set(0);
    for (int[] shape : new int[][] {{10, MOST_CALLERS}, {1, MOST_CALLERS}, {1, 1}}) {
      for (int lap = 0; lap < laps; lap++) {
        for (Runner runner : List.of(usual, handedOff, java, sidecar)) {
          timing.lap(runner, shape[0], shape[1], corpus.timedKeys, LAP_NANOS);
        }
      }
      double bare = median(usual.inApp, laps);
      double handed = median(handedOff.inApp, laps);
      double embedded = median(java.inApp, laps);
      double beside = median(sidecar.inSidecar, laps);
      System.out.printf(
          Locale.ROOT,
          "| %s | %,d B | %d | %d | %.1f | %.1f (%.1f) | %.1f (%.1f) | %.1f (%.1f) | %.1f | %d |%n",
          name,
          corpus.valueBytes,
          shape[0],
          shape[1],
          bare,
          handed,
          handed / bare,
          embedded,
          embedded / bare,
          beside,
          beside / bare,
          median(sidecar.inApp, laps),
          timing.failedPages.getAndSet(0));
    }
  }

  /**
   * A fetch must outlast a caller that reaches its deadline, so the cache pays this hand-off too.
   */
  private TimedClient onAnotherThread(TimedClient client) {
    return keys -> otherThreads.submit(() -> client.read(keys)).get();
  }

  private static double median(List<Double> all, int laps) {
    List<Double> warm = all.subList(all.size() - (laps + 1) / 2, all.size());
    return warm.stream().sorted().toList().get(warm.size() / 2);
  }

  private void lap(Runner runner, int keysInPage, int callers, int mostKeys, long mostNanos)
      throws Exception {
    Thread.sleep(Math.max(0, (runner.restedNanos - System.nanoTime()) / 1_000_000));
    ThreadTimes sidecar = ThreadTimes.of(sidecarPid);
    ThreadTimes app = ThreadTimes.of(ProcessHandle.current().pid());
    AtomicInteger nextKey = new AtomicInteger();
    long endNanos = System.nanoTime() + mostNanos;
    List<Callable<Integer>> tasks = new ArrayList<>();
    for (TimedClient client : runner.clients.subList(0, callers)) {
      tasks.add(() -> readPages(client, keysInPage, nextKey, mostKeys, endNanos));
    }
    int keys = 0;
    for (Future<Integer> count : threads.invokeAll(tasks)) {
      keys += count.get();
    }
    runner.inApp.add(app.nanosSince() / 1e3 / keys);
    runner.inSidecar.add(sidecar.nanosSince() / 1e3 / keys);
    runner.restedNanos = System.nanoTime() + REST_NANOS;
  }

  /** Returns how many keys were answered. */
  private int readPages(
      TimedClient client, int keysInPage, AtomicInteger nextKey, int mostKeys, long endNanos)
      throws Exception {
    int answered = 0;
    while (true) {
      int first = nextKey.getAndAdd(keysInPage);
      if (first >= mostKeys || System.nanoTime() > endNanos) {
        return answered;
      }
      List<String> keys =
          IntStream.range(first, first + keysInPage).mapToObj(Integer::toString).toList();
      try {
        List<String> texts = client.read(keys);
        for (int i = 0; i < keysInPage; i++) {
          corpus.check(keys.get(i), texts.get(i));
        }
        answered += keysInPage;
      } catch (LookupException | JedisDataException e) {
        failedPages.incrementAndGet();
      }
    }
  }
}
