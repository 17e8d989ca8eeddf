package io.tailblame.audit.trial;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Callers;
import io.tailblame.audit.Chaser;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.HttpPages;
import io.tailblame.audit.Key;
import io.tailblame.audit.Kind;
import io.tailblame.audit.PageReader;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A trial's reads and writes: 3,000 lookups a second at Zipf 0.9, and 50 writes. */
final class TrialLoad extends Callers {
  /**
   * Under faults, most writes go to this many of the hottest keys, so each changes every 7 s or so.
   */
  static final int WRITTEN_KEYS = 300;

  static final int SWEEP_KEYS = 50;

  private static final int WATCHED_KEYS = WRITTEN_KEYS + SWEEP_KEYS;
  private static final int SWEEP_PERIOD_MS = 100;
  private static final int LOOKUPS_PER_SECOND = 3000;
  private static final int WRITES_PER_SECOND = 50;
  private static final int PAGE_KEYS = 20;
  private static final int READERS_PER_SERVER = 3;
  private static final int WRITERS = 4;
  private static final int OWN_WRITE_REST_MS = 200;

  /** The sums of the first ranks' weights. */
  private static final double[] ZIPF =
      IntStream.rangeClosed(1, Backend.WARM_KEYS)
          .mapToDouble(rank -> Math.pow(rank, -0.9))
          .toArray();

  static {
    Arrays.parallelPrefix(ZIPF, Double::sum);
  }

  final LongAdder lookups = new LongAdder();

  private final Stage stage;
  private final Backend backend;
  private final Writer writer;

  /** Where no value may change, each write makes the next key. */
  private final AtomicInteger lastMade = new AtomicInteger(Backend.WARM_KEYS);

  TrialLoad(Stage stage) {
    super(stage.fleet, stage.history);
    this.stage = stage;
    backend = stage.backend;
    writer = stage.writer();
  }

  /** Writes are as skewed as reads, which costs the most hits. */
  void startCalm(SplittableRandom seeds) {
    startReading(seeds);
    startWriting(seeds, this::popular, key -> {});
  }

  /** Adds readers that would see any written key stay stale on any server for 0.7 s. */
  void startWatchful(SplittableRandom seeds, boolean ownWrites) {
    startReading(seeds);
    List<Chaser> chasers = fleet.servers.stream().map(fleet::client).map(Chaser::new).toList();
    chasers.forEach(chaser -> begin(() -> chase(chaser)));
    fleet.servers.forEach(server -> begin(() -> sweep(fleet.client(server))));
    fleet.servers.stream()
        .filter(fleet::servesHttpPages)
        .forEach(server -> begin(() -> sweep(new HttpPages(server))));
    startWriting(
        seeds,
        random ->
            new Key(
                backend,
                1 + random.nextInt(random.nextInt(5) == 0 ? Backend.WARM_KEYS : WRITTEN_KEYS)),
        key -> chasers.forEach(chaser -> chaser.written(key)));
    if (ownWrites && backend != Backend.IMMUTABLE) {
      SplittableRandom random = seeds.split();
      begin(
          () ->
              readOwnWrites(
                  writer,
                  random,
                  OWN_WRITE_REST_MS,
                  () -> stage.failingOver ? 1 : fleet.servers.size()));
    }
  }

  /** Writes that key or, where no value may change, a new one. Returns the key that it wrote. */
  Key write(Key wanted) {
    Key key = backend == Backend.IMMUTABLE ? new Key(backend, lastMade.incrementAndGet()) : wanted;
    writer.write(key);
    return key;
  }

  private void startReading(SplittableRandom seeds) {
    beginWatching();
    double periodMs =
        1000.0 * PAGE_KEYS * READERS_PER_SERVER * fleet.servers.size() / LOOKUPS_PER_SECOND;
    for (Server server : fleet.servers) {
      for (int i = 0; i < READERS_PER_SERVER; i++) {
        Client client = fleet.client(server);
        every(
            periodMs,
            seeds.split(),
            random -> {
              List<Key> page = Stream.generate(() -> popular(random)).limit(PAGE_KEYS).toList();
              history.pages.addAll(client.read(Read.PLAIN, List.of(page)));
              lookups.add(PAGE_KEYS);
            });
      }
    }
  }

  private void startWriting(
      SplittableRandom seeds, Function<SplittableRandom, Key> draw, Consumer<Key> written) {
    for (int i = 0; i < WRITERS; i++) {
      every(
          1000.0 * WRITERS / WRITES_PER_SECOND,
          seeds.split(),
          random -> written.accept(write(draw.apply(random))));
    }
  }

  /** A thread that falls behind makes up for at most a second. */
  private void every(double periodMs, SplittableRandom random, Consumer<SplittableRandom> step) {
    begin(
        () -> {
          for (double due = History.now() + random.nextDouble(periodMs);
              running();
              due = Math.max(due + periodMs, History.now() - 1000)) {
            Threads.sleep(due - History.now());
            step.accept(random);
          }
        });
  }

  private void sweep(PageReader client) {
    for (int at = 0; running(); at = (at + SWEEP_KEYS) % WATCHED_KEYS) {
      int first = backend == Backend.IMMUTABLE ? lastMade.get() - WRITTEN_KEYS : 1;
      history.pages.add(
          client.read(Read.PLAIN, Kind.UNNAMED, Key.range(backend, first + at, SWEEP_KEYS)));
      Threads.sleep(SWEEP_PERIOD_MS);
    }
  }

  private Key popular(SplittableRandom random) {
    int found = Arrays.binarySearch(ZIPF, random.nextDouble(ZIPF[ZIPF.length - 1]));
    return new Key(backend, found < 0 ? -found : found + 1);
  }
}
