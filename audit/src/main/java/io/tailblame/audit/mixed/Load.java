package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Callers;
import io.tailblame.audit.Chaser;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Budget;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpPages;
import io.tailblame.audit.Key;
import io.tailblame.audit.Kind;
import io.tailblame.audit.PageReader;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The mixed fleet's reads and writes. */
final class Load extends Callers {
  private static final int BUDGET_PERIOD_MS = 500;

  /** Most writes go to this many of the hottest keys. */
  static final int WRITTEN_KEYS = 600;

  private final List<Writer> writers;

  private final long seed;
  private int starts;
  private volatile double longestRestMs;

  Load(MixedFleet fleet, History history, long seed) {
    super(fleet, history);
    this.seed = seed;
    writers =
        Backend.STEADY.stream()
            .map(backend -> new Writer(backend, fleet.fill(backend), history))
            .toList();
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
      tasks.add(() -> readOwnWrites(writer, other, 50, fleet.servers::size));
    }
    tasks.forEach(this::begin);
    startReading(seeds, readersPerServer);
  }

  /** Starts all but the writes. It may follow {@link #stop}. */
  void startReading(SplittableRandom seeds, int readersPerServer) {
    longestRestMs = 20;
    List<Runnable> tasks = new ArrayList<>();
    for (Server server : fleet.servers) {

      for (int i = 0; i < readersPerServer; i++) {
        SplittableRandom random = seeds.split();
        tasks.add(() -> read(fleet.client(server), random));
      }
    }
    // Its own seeds, so that the other readers and the faults keep theirs.
    var extra = new SplittableRandom(seed + ++starts);
    for (Server server : fleet.servers) {
      for (PageReader reader : readersOfEachSort(server)) {
        SplittableRandom random = extra.split();
        tasks.add(() -> readKinds(reader, !server.embedded(), random));
      }
    }
    fleet.controllers.forEach(controller -> tasks.add(() -> watch(controller)));
    beginWatching();
    tasks.forEach(this::begin);
  }

  /** Makes one more write, whether or not the load is running. */
  void write(Key key) {
    writerOf(key).write(key);
  }

  /** The write counts as acknowledged only once {@code announce} has returned too. */
  void write(Key key, Runnable announce) {
    writerOf(key).write(key, announce);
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

  private void read(Client client, SplittableRandom random) {
    while (running()) {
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

  List<PageReader> readersOfEachSort(Server server) {
    List<PageReader> readers = new ArrayList<>(List.of(fleet.client(server)));
    if (!server.embedded()) {
      readers.add(fleet.client(server).withWholeErrors());
    }
    if (fleet.servesHttpPages(server)) {
      readers.add(new HttpPages(server));
    }
    return readers;
  }

  private void readKinds(PageReader reader, boolean mayReadFresh, SplittableRandom random) {
    List<Kind> kinds = fleet.hasKinds() ? Kind.ASKED : List.of(Kind.UNNAMED);
    while (running()) {
      Read read = mayReadFresh && random.nextInt(20) == 0 ? Read.SKIPPING : Read.PLAIN;
      history.pages.add(reader.read(read, kinds.get(random.nextInt(kinds.size())), page(random)));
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
    while (running()) {
      int ranks = random.nextInt(5) == 0 ? backend.keys : written;
      var key = new Key(backend, random.nextInt(1, ranks + 1));
      for (int writes = random.nextInt(10) == 0 ? 4 : 1; writes > 0; writes--) {
        writer.write(key);
        Threads.sleep(3000.0 / written);
      }
      chasers.get(random.nextInt(chasers.size())).written(key);
    }
  }

  private void watch(Controller controller) {
    while (running()) {
      Map<Backend, Double> budgets = controller.http().fetchBudgets();
      if (!budgets.isEmpty()) {
        history.budgets.add(new Budget(controller.child().name, History.now(), budgets));
      }
      Threads.sleep(BUDGET_PERIOD_MS);
    }
  }
}
