package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Budget;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Reads, writes and INFO, from many threads, each of which adds what it saw to the history. */
final class Load {
  static final int INFO_PERIOD_MS = 50;
  private static final int CHASE_PERIOD_MS = 100;
  private static final int BUDGET_PERIOD_MS = 500;

  /** Most writes go to this many of the hottest keys. */
  static final int WRITTEN_KEYS = 600;

  /**
   * Read it after {@link #stop}. It excuses nothing, but shows a machine too busy to judge times.
   */
  double longestStallMs;

  double longestStallFrom;

  private final Fleet fleet;
  private final History history;
  private final List<Writer> writers;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean running = true;
  private volatile double longestRestMs;

  Load(Fleet fleet, History history) {
    this.fleet = fleet;
    this.history = history;
    writers = Backend.STEADY.stream().map(backend -> new Writer(backend, fleet, history)).toList();
  }

  /** It may follow {@link #stop}. */
  void start(SplittableRandom seeds, int readersPerServer) {
    List<Runnable> tasks = new ArrayList<>();
    for (Writer writer : writers) {
      Backend backend = writer.backend;
      SplittableRandom random = seeds.split();
      List<Chaser> chasers = fleet.servers.stream().map(fleet::client).map(Chaser::new).toList();
      chasers.forEach(chaser -> tasks.add(() -> chase(chaser)));
      tasks.add(() -> write(backend, writer, chasers, random));
      SplittableRandom other = seeds.split();
      tasks.add(() -> readOwnWrites(backend, writer, other));
    }
    running = true;
    tasks.forEach(task -> threads.add(Threads.start(task::run)));
    startReading(seeds, readersPerServer);
  }

  /** Starts all but the writes. It may follow {@link #stop}. */
  void startReading(SplittableRandom seeds, int readersPerServer) {
    running = true;
    longestRestMs = 20;
    List<Runnable> tasks = new ArrayList<>();
    for (Server server : fleet.servers) {
      tasks.add(() -> watch(fleet.client(server)));
      for (int i = 0; i < readersPerServer; i++) {
        SplittableRandom random = seeds.split();
        tasks.add(() -> read(fleet.client(server), random));
      }
    }
    fleet.controllers.forEach(controller -> tasks.add(() -> watch(controller)));
    tasks.add(this::timeStalls);
    tasks.forEach(task -> threads.add(Threads.start(task::run)));
  }

  /** Makes one more write, whether or not the load is running. */
  void write(Key key) {
    writerOf(key).write(key);
  }

  /** Returns the version that was written last. */
  int version(Key key) {
    return writerOf(key).version(key);
  }

  private Writer writerOf(Key key) {
    return writers.get(Backend.STEADY.indexOf(key.backend()));
  }

  /** Reads at about a quarter of the rate from now on, to leave the machine room for other load. */
  void ease() {
    longestRestMs = 100;
  }

  void stop() throws InterruptedException {
    running = false;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void read(Client client, SplittableRandom random) {
    while (running) {
      int draw = random.nextInt(20);
      Read read = draw == 0 ? Read.PIPELINED : draw == 1 ? Read.SKIPPING : Read.PLAIN;
      int pages = read == Read.PIPELINED ? 8 : 1;
      boolean inRounds = draw == 2 && client.call("TB.BEGIN").isPresent();
      for (int rounds = inRounds ? 3 : 1; rounds > 0; rounds--) {
        history.pages.addAll(
            client.read(read, Stream.generate(() -> page(random)).limit(pages).toList()));
      }
      if (inRounds) {
        client.call("TB.END");
      }
      Threads.sleep(random.nextDouble(longestRestMs));
    }
  }

  /** A page uses one or two backends, so that most pages go on while one is down. */
  private static List<Key> page(SplittableRandom random) {
    List<Key> keys = new ArrayList<>();
    for (int backends = random.nextInt(1, 3); backends > 0; backends--) {
      Backend backend = Backend.STEADY.get(random.nextInt(Backend.STEADY.size()));
      random.ints(random.nextInt(1, 20)).forEach(unused -> keys.add(Key.skewed(backend, random)));
    }
    return keys;
  }

  /**
   * A key changes about every 5 s. Much more often, and each change would hide a missed one. One
   * change in ten is a run of writes, whose last must not be mistaken for a repeat.
   */
  private void write(
      Backend backend, Writer writer, List<Chaser> chasers, SplittableRandom random) {
    int written = Math.min(backend.keys, WRITTEN_KEYS);
    while (running) {
      int ranks = random.nextInt(5) == 0 ? backend.keys : written;
      var key = new Key(backend, random.nextInt(1, ranks + 1));
      for (int writes = random.nextInt(10) == 0 ? 4 : 1; writes > 0; writes--) {
        writer.write(key);
        Threads.sleep(3000.0 / written);
      }
      chasers.get(random.nextInt(chasers.size())).written(key);
    }
  }

  private void chase(Chaser chaser) {
    while (running) {
      history.pages.addAll(chaser.read());
      Threads.sleep(CHASE_PERIOD_MS);
    }
  }

  /** Has a key cached, changes it, and at once reads it back in one of the two promised ways. */
  private void readOwnWrites(Backend backend, Writer writer, SplittableRandom random) {
    List<Client> clients = fleet.servers.stream().map(fleet::client).toList();
    while (running) {
      Client client = clients.get(random.nextInt(clients.size()));
      var key = new Key(backend, random.nextInt(1, 200));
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
      Threads.sleep(50);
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

  private void watch(Controller controller) {
    while (running) {
      Map<Backend, Double> budgets = controller.http().fetchBudgets();
      if (!budgets.isEmpty()) {
        history.budgets.add(new Budget(controller.child().name, History.now(), budgets));
      }
      Threads.sleep(BUDGET_PERIOD_MS);
    }
  }
}
