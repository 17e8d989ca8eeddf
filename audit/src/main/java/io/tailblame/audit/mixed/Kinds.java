package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Shortage;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.HttpService.Manner;
import io.tailblame.audit.Key;
import io.tailblame.audit.Kind;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.PageReader;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives the kinds of page the cases that overlapping faults seldom give: one backend is slow, hung
 * or failing while all else is well, and then a backend or a server runs short.
 */
final class Kinds {
  /** A search can do without it, and the other kinds need it. */
  private static final Backend BACKEND = Backend.CATALOG;

  private static final int PAGE_KEYS = 4;
  private static final int ROUNDS = 3;

  /** Past a search's wait, and within every deadline. */
  private static final int SLOW_MS = 150;

  /** Within only a checkout's deadline. */
  private static final int SLOWER_MS = 700;

  private static final int HUNG_MS = 60_000;
  private static final int SILENT_BY_MS = 6000;
  private static final int SILENT_PERIOD_MS = 100;

  // A jam's clients ask for about three times what the backend can give, and checkouts for half.
  private static final int JAMMED_KEYS_PER_SECOND = 200;
  private static final int JAM_CLIENTS = 180;
  private static final int JAM_PERIOD_MS = 1200;
  private static final List<Kind> JAM_KINDS =
      List.of(Kind.CHECKOUT, Kind.PRODUCT, Kind.PRODUCT, Kind.CRAWLER, Kind.CRAWLER, Kind.CRAWLER);
  private static final int JAM_MS = 25_000;

  private final MixedFleet fleet;
  private final History history;
  private final Verdict verdict;
  private final Striker striker;
  private final HttpService service;
  private final List<PageReader> readers;
  private final AtomicInteger nextRank = new AtomicInteger(BACKEND.keys / 4);

  private Kinds(
      MixedFleet fleet, Load load, History history, Verdict verdict, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    this.verdict = verdict;
    striker = new Striker(history, random);
    service = fleet.service(BACKEND);
    readers = fleet.servers.stream().map(load::readersOfEachSort).flatMap(List::stream).toList();
  }

  static void run(
      MixedFleet fleet, Load load, History history, Verdict verdict, SplittableRandom random)
      throws Exception {
    var kinds = new Kinds(fleet, load, history, verdict, random);
    verdict.require(
        Set.of(Promise.LEFT_OUT, Promise.PART_WAIT, Promise.PART_FILLED, Promise.PRIORITY));
    kinds.striker.during(BACKEND.host(), "new epoch", Effect.BACKEND_DOWN, kinds.service::newEpoch);
    kinds.whileTaking(1, Effect.NONE, kinds::readEachKind);
    kinds.whileTaking(SLOW_MS, Effect.NONE, kinds::readEachKind);
    kinds.whileTaking(SLOW_MS, Effect.NONE, Threads.forEach(kinds.readers, kinds::readTwice));
    kinds.whileTaking(SLOWER_MS, Effect.NONE, () -> kinds.read(List.of(Kind.CHECKOUT)));
    kinds.whileTaking(HUNG_MS, Effect.BACKEND_DOWN, kinds::readEachKind);
    kinds.whileFailing();
    kinds.jam();
    kinds.whileTaking(
        HUNG_MS, Effect.BACKEND_DOWN, Threads.forEach(kinds.readers, kinds::readUntilSilent));
    kinds.whileTaking(1, Effect.NONE, kinds::readEachKind);
    Overload.ofKinds(fleet, history, random.split());
  }

  private void whileTaking(int delayMs, Effect effect, Task reads) throws Exception {
    alone("takes " + delayMs + " ms", effect, () -> service.delayMs = delayMs, reads);
  }

  private void whileFailing() throws Exception {
    alone("fails", Effect.BACKEND_DOWN, () -> service.manner = Manner.FAILING, this::readEachKind);
  }

  /** Lets the last fault's excuse run out first. */
  private void alone(String what, Effect effect, Task begin, Task reads) throws Exception {
    Threads.sleep(PageJudge.RECOVERY_MS);
    striker.during(
        BACKEND.host(),
        what,
        effect,
        () -> {
          begin.run();
          reads.run();
          service.delayMs = 1;
          service.manner = Manner.WELL;
          service.keysPerSecond = Double.POSITIVE_INFINITY;
        });
  }

  private void readEachKind() throws Exception {
    read(Kind.ASKED);
  }

  /** Each page also needs a backend that is well. */
  private void read(List<Kind> kinds) throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      for (Kind kind : kinds) {
        Threads.forEach(
                readers,
                reader -> {
                  List<Key> keys = new ArrayList<>(coldKeys());
                  keys.addAll(1, Key.range(Backend.STOCK, 1, PAGE_KEYS));
                  history.pages.add(reader.read(Read.PLAIN, kind, keys));
                })
            .run();
      }
    }
  }

  /** The backend is too slow for either page, so the second has only what the first fetched. */
  private void readTwice(PageReader reader) {
    for (int round = 0; round < ROUNDS; round++) {
      List<Key> keys = coldKeys();
      history.pages.add(reader.read(Read.PLAIN, Kind.SEARCH, keys));
      Threads.sleep(3 * SLOW_MS);
      Page later = reader.read(Read.PLAIN, Kind.SEARCH, keys);
      history.pages.add(later);
      boolean whole = later.answers().stream().allMatch(answer -> answer.version() >= Answer.NIL);
      verdict.check(Promise.PART_FILLED, whole, () -> later.answers() + " in " + later.brief());
    }
  }

  /** Each server has had 16 keys go unanswered well before the pages that are judged. */
  private void readUntilSilent(PageReader reader) {
    List<Page> judged = new ArrayList<>();
    double start = History.now();
    while (History.now() < start + 2 * SILENT_BY_MS) {
      Page page = reader.read(Read.PLAIN, Kind.PRODUCT, coldKeys());
      history.pages.add(page);
      if (page.sent() > start + SILENT_BY_MS) {
        judged.add(page);
      }
      Threads.sleep(SILENT_PERIOD_MS);
    }
    long quick = judged.stream().filter(page -> page.tookMs() <= PageJudge.SLACK_MS).count();
    verdict.check(
        Promise.FAILS_FAST,
        !judged.isEmpty() && quick >= 0.9 * judged.size(),
        () ->
            "%d of %d were quick, from %.0f: %s"
                .formatted(
                    quick,
                    judged.size(),
                    start,
                    judged.stream().limit(2).map(Page::brief).toList()));
  }

  private List<Key> coldKeys() {
    return Key.range(BACKEND, nextRank.getAndAdd(PAGE_KEYS), PAGE_KEYS);
  }

  private void jam() throws Exception {
    Collection<Page> pages = new ConcurrentLinkedQueue<>();
    List<Task> clients = new ArrayList<>();
    for (int i = 0; i < JAM_CLIENTS; i++) {
      Kind kind = JAM_KINDS.get(i % JAM_KINDS.size());
      Server server = fleet.servers.get(i / JAM_KINDS.size() % fleet.servers.size());
      SplittableRandom random = striker.random.split();
      clients.add(() -> pages.addAll(readSteadily(server, kind, random)));
    }
    Task jam = () -> service.keysPerSecond = JAMMED_KEYS_PER_SECOND;
    alone("jammed", Effect.BACKEND_DOWN, jam, () -> Threads.runAll(clients));
    history.pages.addAll(pages);
    history.shortages.add(new Shortage("a jammed backend", pages));
  }

  /** The period is longer than any deadline, so slow pages do not lower the load. */
  private List<Page> readSteadily(Server server, Kind kind, SplittableRandom random) {
    List<Page> pages = new ArrayList<>();
    double start = History.now();
    try (Client client = fleet.client(server)) {
      for (int at = random.nextInt(JAM_PERIOD_MS); at < JAM_MS; at += JAM_PERIOD_MS) {
        Threads.sleep(start + at - History.now());
        var ranks = random.ints(PAGE_KEYS, 1, BACKEND.keys + 1);
        pages.add(client.read(Read.PLAIN, kind, ranks.mapToObj(r -> new Key(BACKEND, r)).toList()));
      }
    }
    return pages;
  }
}
