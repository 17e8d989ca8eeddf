package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** Threads that call a fleet and its backends, each of which adds what it saw to the history. */
public abstract class Callers {
  public static final int INFO_PERIOD_MS = 50;
  private static final int CHASE_PERIOD_MS = 100;

  protected final Fleet fleet;
  protected final History history;

  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean running;
  private double longestStallMs;
  private double longestStallFrom;

  public Callers(Fleet fleet, History history) {
    this.fleet = fleet;
    this.history = history;
  }

  public final void stop() throws InterruptedException {
    running = false;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /**
   * Call it after {@link #stop}. A stall excuses nothing, but shows a machine too busy to judge
   * times.
   */
  final void printStalls() {
    System.out.printf(
        "this process stalled for %.0f ms at most, from %.0f; the machine's load is %.1f%n",
        longestStallMs,
        longestStallFrom,
        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
  }

  /**
   * Starts a thread, which must end once {@link #running} is false. It may follow {@link #stop}.
   */
  protected final void begin(Runnable loop) {
    running = true;
    threads.add(Threads.start(loop::run));
  }

  protected final boolean running() {
    return running;
  }

  /** Reads each server's INFO, and times this process's own stalls. */
  protected final void beginWatching() {
    fleet.servers.forEach(server -> begin(() -> watch(fleet.client(server))));
    begin(this::timeStalls);
  }

  protected final void chase(Chaser chaser) {
    while (running) {
      history.pages.addAll(chaser.read());
      Threads.sleep(CHASE_PERIOD_MS);
    }
  }

  /**
   * Has a key cached, changes it, and at once reads it back in one of the two promised ways. It
   * asks only the first {@code servers} servers.
   */
  protected final void readOwnWrites(
      Writer writer, SplittableRandom random, int restMs, IntSupplier servers) {
    List<Client> clients = fleet.servers.stream().map(fleet::client).toList();
    while (running) {
      Client client = clients.get(random.nextInt(servers.getAsInt()));
      var key = new Key(writer.backend, random.nextInt(1, 200));
      List<List<Key>> page = List.of(List.of(key));
      history.pages.addAll(client.read(Read.PLAIN, page));
      int version = writer.write(key);
      if (random.nextBoolean()) {
        history.pages.addAll(client.read(Read.SKIPPING, page));
      } else if (client.call("TB.DROP", key.toString().getBytes(UTF_8)).isPresent()) {
        int dials = client.dials();
        List<Page> replies = new ArrayList<>(client.read(Read.AFTER_DROP, page));
        Threads.sleep(random.nextDouble(50));
        replies.addAll(client.read(Read.AFTER_DROP, page));
        // The drop covers neither a later write, nor the process that follows a restart.
        if (writer.version(key) == version && client.dials() == dials) {
          history.pages.addAll(replies);
        }
      }
      Threads.sleep(restMs);
    }
  }

  private void timeStalls() {
    while (running) {
      double before = History.now();
      Threads.sleep(1);
      double stallMs = History.now() - before;
      if (stallMs > longestStallMs) {
        longestStallMs = stallMs;
        longestStallFrom = before;
      }
    }
  }

  private void watch(Client client) {
    while (running) {
      client.info().ifPresent(history.infos::add);
      Threads.sleep(INFO_PERIOD_MS);
    }
  }
}
