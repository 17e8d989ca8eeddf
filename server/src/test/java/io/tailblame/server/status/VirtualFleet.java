package io.tailblame.server.status;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.cluster.control.Controller;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.control.Directive;
import io.tailblame.cluster.control.Reporter;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.policy.Reach;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.Concurrency;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Real engines and a real controller in virtual time. Each page reads a key of every backend. */
public final class VirtualFleet implements Scheduler {
  private static final long MS = 1_000_000;
  private static final ControllerSettings SETTINGS =
      new ControllerSettings(Allocators.TAIL_BLAME, AllocatorSettings.of(150 * MS), false);

  private record Task(long nanos, long order, Runnable work) {}

  /** A backend that a test can slow down, hang or break. */
  public final class Origin implements Source {
    public long millis = 5;
    public double spread = 0.2;
    public boolean failing;
    public boolean feedHangs;

    /** Whether it takes its usual time, and then says that it is overloaded. */
    public boolean refusing;

    public int keys = 20_000;

    /** Whether its times are drawn from an exponential distribution, in place of that spread. */
    public boolean exponential;

    /** If above 0, its times are log-normal with this sigma, in place of that spread. */
    public double sigma;

    /** The part of its fetches that take four times as long. */
    public double secondPeakPart;

    /** Whether each key needs a request of its own. It counts when a backend is opened. */
    public boolean unbatched;

    /** How many such requests a server may have out at once. It counts likewise. */
    public int connections = Integer.MAX_VALUE;

    /** Whether a batch of any size takes one worker, and as long as one key. */
    public boolean servesWholeBatches;

    /** Whether each key of a batch takes a worker, and the answer waits for the last. */
    public boolean buffersBatches;

    /** A wait on the way, which takes up no worker. */
    public long delayMillis;

    /** How many fetches it serves at once, in order of arrival; or 0 for any number. */
    public int workers;

    /** The part of its keys that it never answers. */
    public double hungPart;

    /** The part of its keys that it answers at once, with no worker. */
    public double quickPart;

    /** The part of its keys that it answers after about a second, with no worker. */
    public double slowPart;

    /** Whether a fetch is cut off after 2 s, and skipped if it has no worker by then. */
    public boolean cutsOff;

    /** A server whose fetches never arrive. */
    public String cutOff = "";

    private final PriorityQueue<Long> busyUntilNanos = new PriorityQueue<>();
    private final ChangeLog log = ChangeLog.origin(1, 1 << 16);
    private long wakesNanos;

    /** Returns how long a fetch that came now would wait for a worker. */
    public long queueMillis() {
      return busyUntilNanos.isEmpty() ? 0 : Math.max(0, busyUntilNanos.peek() - nanos) / MS;
    }

    /** Stops it for a time, after which it works on all that has arrived. */
    public void stall(long forMillis) {
      wakesNanos = nanos + MS * forMillis;
    }

    private CompletableFuture<Changes> changesSince(Position since) {
      return feedHangs ? new CompletableFuture<>() : log.changesSince(since);
    }

    /** Starts its feed afresh, as a restart of the backend does. */
    public void resetFeed() {
      log.restartAt(new Position(++order, 0), "the database restarted");
    }

    @Override
    public void fetch(Batch batch) {
      if (nanos < wakesNanos) {
        schedule(wakesNanos - nanos, () -> fetch(batch));
        return;
      }
      if (failing) {
        schedule(MS, () -> batch.failAll("it answered 503"));
        return;
      }
      if (servesWholeBatches || buffersBatches) {
        int size = batch.keys().size();
        schedule(
            LongStream.generate(this::serve).limit(buffersBatches ? size : 1).max().orElseThrow(),
            () -> IntStream.range(0, size).forEach(i -> answer(batch, i)));
        return;
      }
      for (int i = 0; i < batch.keys().size(); i++) {
        int index = i;
        if (refusing) {
          schedule(serve(), () -> batch.fail(index, Fault.OVERLOAD, "it answered 503", null));
        } else if (cutsOff) {
          serveOrCutOff(batch, index);
        } else if (Math.floorMod(batch.keys().get(i).hash() >> 32, 100) < 100 * slowPart) {
          long takesNanos = MS * random.nextLong(500, 1500);
          schedule(takesNanos, () -> answer(batch, index));
        } else if (Math.floorMod(batch.keys().get(i).hash() >> 16, 100) < 100 * quickPart) {
          schedule(MS, () -> answer(batch, index));
        } else if (Math.floorMod(batch.keys().get(i).hash(), 100) >= 100 * hungPart) {
          schedule(serve() + MS * delayMillis, () -> answer(batch, index));
        }
      }
    }

    /** Each key has random bytes of its own, or compression would leave room to spare. */
    private static void answer(Batch batch, int index) {
      byte[] bytes = new byte[1000];
      new SplittableRandom(batch.keys().get(index).hash()).nextBytes(bytes);
      batch.answer(index, Value.wrap(bytes));
    }

    private void serveOrCutOff(Batch batch, int index) {
      long mostNanos = 2000 * MS;
      boolean skipped = !busyUntilNanos.isEmpty() && busyUntilNanos.peek() - nanos > mostNanos;
      long takesNanos = skipped ? Long.MAX_VALUE : serve();
      if (takesNanos > mostNanos) {
        schedule(mostNanos, () -> batch.fail(index, Fault.OVERLOAD, "it timed out", null));
      } else {
        schedule(takesNanos, () -> answer(batch, index));
      }
    }

    /** Takes on a fetch, and returns the time until it is done. */
    private long serve() {
      double factor =
          exponential ? random.nextExponential() : 1 - spread + 2 * spread * random.nextDouble();
      factor = sigma > 0 ? Math.exp(sigma * random.nextGaussian()) : factor;
      factor *= secondPeakPart > 0 && random.nextDouble() < secondPeakPart ? 4 : 1;
      long takesNanos = (long) (millis * MS * factor);
      if (workers > 0) {
        takesNanos +=
            busyUntilNanos.size() < workers ? 0 : Math.max(0, busyUntilNanos.remove() - nanos);
        busyUntilNanos.add(nanos + takesNanos);
      }
      return takesNanos;
    }
  }

  /** A server's timers, which wait while it is paused. */
  private final class Machine implements Scheduler {
    private final String name;

    Machine(String name) {
      this.name = name;
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable work) {
      return VirtualFleet.this.schedule(delayNanos, () -> onceRunning(name, work));
    }
  }

  private record Server(Engine engine, Reporter reporter) {}

  private final TreeSet<Task> tasks =
      new TreeSet<>(Comparator.comparingLong(Task::nanos).thenComparingLong(Task::order));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Origin> origins = new LinkedHashMap<>();
  private final Map<String, Server> servers = new LinkedHashMap<>();
  private final Map<String, Long> resumeNanos = new HashMap<>();
  private final long cacheBytes;
  private Controller controller;
  private ControllerSettings settings = SETTINGS;
  private long nanos;
  private long order;
  private long controllerWakesNanos;
  private int turn;
  private long pages;
  public boolean idle;

  /** Only one in so many of the pages is sent. */
  public int thinning = 1;

  /** If set, the one server that gets pages. */
  public String busy = "";

  /** A server whose pages all name a backend that it lacks. */
  public String lacking = "";

  /** The lookups that have missed and ended so far. */
  public long missedLookups;

  /** The lookups that have failed so far. */
  public long failedLookups;

  /** Those of them that were refused as overloaded. */
  public long refusedLookups;

  /** The misses so far of pages in which no lookup failed. */
  public long wholeLookups;

  /** The misses so far whose page failed, or took over 150 ms. */
  public long slowLookups;

  /** How many keys of each backend a page reads. */
  public int keysAPage = 1;

  /** A server that applies no more policies, as when its disk is full. */
  public String stuck = "";

  /** Starts servers s1 to s3, which share 300 pages a second. */
  public VirtualFleet(String... backends) {
    this(4 << 20, backends);
  }

  public VirtualFleet(long cacheBytes, String... backends) {
    this.cacheBytes = cacheBytes;
    List.of(backends).forEach(name -> origins.put(name, new Origin()));
    List.of("s1", "s2", "s3").forEach(this::start);
    restartController();
    every(Controller.TICK_NANOS, this::tick);
    every(Reporter.REPORT_EVERY_NANOS, () -> servers.forEach(this::reportIfDue));
    every(1000 * MS / 300, this::page);
  }

  public Origin backend(String name) {
    return origins.get(name);
  }

  /** Starts a server, in place of any that has the name. */
  public void start(String name) {
    var engine = new Engine(new ArenaStore(cacheBytes), new Machine(name), random.nextLong());
    origins.forEach(
        (backend, origin) -> {
          Source source =
              new Source() {
                @Override
                public void fetch(Batch batch) {
                  if (!name.equals(origin.cutOff)) {
                    origin.fetch(batch);
                  }
                }

                @Override
                public Concurrency concurrency() {
                  return origin.unbatched
                      ? Concurrency.ofKeys(origin.connections)
                      : Concurrency.UNLIMITED;
                }
              };
          engine.addBackend(BackendSettings.of(backend, source).withFeed(origin::changesSince));
        });
    servers.put(
        name,
        new Server(
            engine,
            new Reporter(
                new ServerId(
                    name, random.nextLong(), name.equals("s3") ? "@west" : "@east", null))));
  }

  /** Takes a server away with no last report, as a kill or a pause does. */
  public void silence(String name) {
    servers.remove(name);
  }

  /** Stops a server cleanly. */
  public void stop(String name) {
    Server server = servers.remove(name);
    Engine engine = server.engine();
    controller.receive(
        server.reporter().lastReport(engine.policy(), engine.measure(), nanos), nanos);
  }

  /** Has one server see another stop, as a peer in its cell would. */
  public void witness(String peer, String stopped) {
    servers.get(peer).reporter().stopped(Set.of(stopped));
  }

  /** Stops a server for a time. Its pages wait for it, and it reports as soon as it wakes. */
  public void pause(String name, int millis) {
    resumeNanos.put(name, nanos + MS * millis);
    onceRunning(name, () -> report(servers.get(name)));
  }

  /** Marks every backend of one server, as that server does when it has a trouble. */
  public void note(String server, Condition condition, String reason) {
    engine(server).backends().forEach(backend -> backend.note(condition, reason));
  }

  /** Returns what {@code plan} goes by. */
  Sizing sizing() {
    return new Sizing(settings, controller.status());
  }

  Engine engine(String server) {
    return servers.get(server).engine();
  }

  private void onceRunning(String server, Runnable work) {
    long waitNanos = resumeNanos.getOrDefault(server, 0L) - nanos;
    if (waitNanos > 0) {
      schedule(waitNanos, work);
    } else {
      work.run();
    }
  }

  /** Gives a backend another deadline on every server. */
  public void setDeadline(String backend, long millis) {
    for (Server server : servers.values()) {
      Engine engine = server.engine();
      engine.changeBackend(engine.backend(backend).settings().withDeadlineNanos(MS * millis));
    }
  }

  /** Opens a backend afresh on every server, with other settings. */
  public void reopen(String backend, UnaryOperator<BackendSettings> change) {
    for (Server server : servers.values()) {
      Engine engine = server.engine();
      BackendSettings settings = change.apply(engine.backend(backend).settings());
      engine.removeBackend(backend);
      engine.addBackend(settings);
    }
  }

  /** Tells the controller and every server of kinds of page. The usual pages are of the first. */
  public void setKinds(PageKind... listed) {
    var kinds = new PageKinds(List.of(listed));
    setServersKinds(listed);
    configure(
        new ControllerSettings(settings.policy(), settings.allocator().withPages(kinds), false));
  }

  public void setServersKinds(PageKind... listed) {
    servers.values().forEach(each -> each.engine().setPageKinds(new PageKinds(List.of(listed))));
  }

  /**
   * Adds pages of a kind, each of which reads one of this many equally likely keys of a backend.
   */
  public void addPages(PageKind kind, int perSecond, String backend, int keys) {
    every(1000 * MS / perSecond, () -> sendPage(kind, backend, keys, /* fresh= */ false));
  }

  /** Does the same with fresh reads. */
  public void addFreshPages(PageKind kind, int perSecond, String backend, int keys) {
    every(1000 * MS / perSecond, () -> sendPage(kind, backend, keys, /* fresh= */ true));
  }

  /** Sends one such page. */
  public void sendPage(PageKind kind, String backend, int keys, boolean fresh) {
    Engine engine = List.copyOf(servers.values()).get(random.nextInt(servers.size())).engine();
    Page page = engine.openPage(kind, nanos);
    Round round = page.round();
    Key key = Key.of("other" + random.nextInt(keys));
    var unused =
        fresh
            ? round.lookupFresh(engine.backend(backend), key)
            : round.lookup(engine.backend(backend), key, new HeapSink());
    round.send(page::close);
  }

  public void restartController() {
    controller = new Controller(new ControllerId("c1", ++order), SETTINGS, this::direct, nanos);
  }

  /** Stops the controller's rounds. Reports still reach it, as they would wait in its sockets. */
  public void pauseController(int seconds) {
    controllerWakesNanos = nanos + 1000 * MS * seconds;
  }

  private void tick() {
    if (nanos >= controllerWakesNanos) {
      controller.tick(nanos);
    }
  }

  public void configure(ControllerSettings settings) {
    this.settings = settings;
    controller.configure(settings);
  }

  /** Lets time pass, and returns the status then. */
  public FleetStatus run(int seconds) {
    long end = nanos + 1000 * MS * seconds;
    while (tasks.first().nanos() <= end) {
      Task task = tasks.pollFirst();
      nanos = task.nanos();
      task.work().run();
    }
    nanos = end;
    return FleetStatus.of("c1", settings, controller.status());
  }

  /** Returns the status as it would be if the allocator had chosen these reaches. */
  public FleetStatus withReaches(Map<String, Reach> reaches) {
    var view = controller.status();
    var decision =
        new Decision(
            view.decision().allocation(), List.of(), Map.of(), Map.of(), Map.of(), reaches);
    return FleetStatus.of(
        "c1",
        SETTINGS,
        new io.tailblame.cluster.control.Status(
            view.nanos(),
            view.role(),
            view.leader(),
            view.leaderHttp(),
            view.policy(),
            view.observation(),
            view.recent(),
            decision,
            view.servers(),
            view.changes()));
  }

  /** Returns what Prometheus would scrape. */
  public static String metrics(Status status) {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    status.register(registry);
    return registry.scrape();
  }

  /** Replaces the even traffic by pages that arrive at random times and servers. */
  public void sendAtRandom(DoubleSupplier pagesPerSecond) {
    idle = true;
    pageTo(random.nextInt(servers.size()));
    double gapSeconds = random.nextExponential() / pagesPerSecond.getAsDouble();
    schedule((long) (1e9 * gapSeconds), () -> sendAtRandom(pagesPerSecond));
  }

  private void page() {
    if (!idle && !servers.isEmpty() && pages++ % thinning == 0) {
      pageTo(busy.isEmpty() ? turn++ % servers.size() : 0);
    }
  }

  private void pageTo(int server) {
    String name = busy.isEmpty() ? List.copyOf(servers.keySet()).get(server) : busy;
    Engine engine = servers.get(name).engine();
    long arrivedNanos = nanos;
    onceRunning(name, () -> serve(engine, arrivedNanos, name.equals(lacking)));
  }

  private void serve(Engine engine, long arrivedNanos, boolean fails) {
    Page page = engine.openPage(arrivedNanos);
    if (fails) {
      page.fail();
    }
    Round round = page.round();
    round.shortenDeadlines(nanos - arrivedNanos);
    List<Miss> misses = new ArrayList<>();
    origins.forEach(
        (name, origin) -> {
          for (int i = 0; i < keysAPage; i++) {
            Key key = Key.of("k" + (int) Math.pow(origin.keys, random.nextDouble()));
            misses.add(round.lookup(engine.backend(name), key, new HeapSink()));
          }
        });
    round.send(
        () -> {
          long missed = misses.stream().filter(Objects::nonNull).count();
          long failed = misses.stream().filter(it -> it != null && it.value() == null).count();
          missedLookups += missed;
          failedLookups += failed;
          wholeLookups += failed == 0 ? missed : 0;
          refusedLookups +=
              misses.stream()
                  .map(it -> it == null ? null : it.failure())
                  .filter(it -> it != null && it.kind() == LookupException.Kind.OVERLOADED)
                  .count();
          slowLookups += failed > 0 || nanos - arrivedNanos > 150 * MS ? missed : 0;
          page.close();
        });
  }

  private void reportIfDue(String name, Server server) {
    if (nanos >= resumeNanos.getOrDefault(name, 0L) + Reporter.REPORT_EVERY_NANOS) {
      report(server);
    }
  }

  private void report(Server server) {
    Engine engine = server.engine();
    controller.receive(server.reporter().report(engine.policy(), engine.measure(), nanos), nanos);
  }

  private void direct(String name, Directive directive) {
    Server server = servers.get(name);
    if (server != null) {
      server.reporter().receive(directive, nanos);
      server.engine().backends().forEach(backend -> backend.pace(directive.pacing()));
      if (directive.policy() != null && !name.equals(stuck)) {
        server.engine().apply(directive.policy());
      }
    }
  }

  private void every(long periodNanos, Runnable work) {
    schedule(
        periodNanos,
        () -> {
          work.run();
          every(periodNanos, work);
        });
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable work) {
    Task task = new Task(nanos + delayNanos, order++, work);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
