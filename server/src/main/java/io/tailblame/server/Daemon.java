package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.FleetWatcher;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Prometheus;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The flags, start and stop that the long-running commands have in common. */
abstract class Daemon implements Callable<Integer> {
  private static final int MAX_THREADS = 256;
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  @Parameters(paramLabel = "FILE", description = "The fleet file.")
  private Path file = Path.of("");

  @Option(
      names = "--id",
      description = "Unique in the fleet, and kept across restarts. Default: host name and port.")
  private @Nullable String id;

  @Option(
      names = "--http",
      paramLabel = "ADDRESS",
      description = "Where to serve metrics, health and status.")
  private @Nullable Address http;

  @Option(names = "--threads", paramLabel = "N", description = "Event loops.")
  private @Nullable Integer threads;

  /** A process that has started. Closing it stops it cleanly. */
  record Running(
      Address address, @Nullable Address http, CompletionStage<Void> ready, Resources resources)
      implements AutoCloseable {
    @Override
    public void close() {
      resources.close();
    }
  }

  abstract Address listen();

  /** Takes up the role, leaving whatever it opens to the node to close. */
  abstract Role start(Node node);

  int defaultThreads() {
    return 2;
  }

  boolean readsSources() {
    return true;
  }

  @Nullable Address defaultHttp() {
    return null;
  }

  /**
   * Warns if it is to listen at its usual address, and the file sends servers elsewhere. It does
   * not follow them, since a tunnel or proxy may lead from there to here.
   */
  void warnIfLeftOn(Address usual, List<Address> listed) {
    if (listen().equals(usual)
        && !listed.isEmpty()
        && listed.stream().noneMatch(at -> at.onLoopback() && at.port() == usual.port())) {
      LoggerFactory.getLogger(Daemon.class)
          .warn("Servers dial {}, but this listens on {}: give --listen", listed, usual);
    }
  }

  /**
   * Refuses a file that a process with these flags could not start from. It opens nothing, and is
   * also given each edit, so that a fault is seen before a restart finds it.
   */
  void checkStart(Fleet fleet) {
    fleet.security().checkAllowed(listen());
    if (http != null) {
      fleet.security().checkAllowed(http);
    }
  }

  @Override
  public Integer call() throws InterruptedException {
    QueuedLog log = QueuedLog.install();
    CompletableFuture<Running> started = new CompletableFuture<>();
    Thread stop = new Thread(() -> stop(started, log), "tailblame-stop");
    Runtime.getRuntime().addShutdownHook(stop);
    try {
      started.complete(open());
    } catch (RuntimeException | Error e) {
      log.close();
      started.cancel(false);
      throw e;
    }
    Running running = started.join();
    running.ready().toCompletableFuture().join();
    if (!stop.isAlive()) {
      System.out.println(
          "ready on "
              + running.address()
              + (running.http() == null ? "" : " http " + running.http()));
    }
    new CountDownLatch(1).await();
    return 0;
  }

  /**
   * It lets a start finish, since a cache that has been reattached is kept only by a clean stop.
   */
  private static void stop(CompletableFuture<Running> started, QueuedLog log) {
    Logger logger = LoggerFactory.getLogger(Daemon.class);
    WarmUp.cutShort();
    try (log) {
      Running running = started.join();
      logger.info("Stopping");
      running.close();
      logger.info("Stopped");
    } catch (CancellationException failedToStart) {
      // What it had opened is closed already.
    }
  }

  Running open() {
    return Resources.opening(this::open);
  }

  private Running open(Resources resources) {
    // In case the start fails. It is also closed before the role.
    FleetWatcher watcher = resources.own(new FleetWatcher(file, readsSources()));
    int loops = threads == null ? defaultThreads() : threads;
    if (loops < 1 || loops > MAX_THREADS) {
      throw new ConfigException("--threads takes a number from 1 to " + MAX_THREADS);
    }
    checkStart(watcher.first());
    Network network = resources.own(new Network(watcher.first().security(), loops));
    SystemScheduler scheduler = resources.own(new SystemScheduler());
    Resources roleResources = resources.own(new Resources());
    Role role = start(new Node(id(), watcher.first(), network, scheduler, roleResources));
    roleResources
        .own(watcher)
        .watch(fleet -> role.apply(fleet, watcher.mayHaveMissedEdits()), this::checkStart);
    role.open();
    Address httpAddress = http == null ? defaultHttp() : http;
    if (httpAddress != null) {
      httpAddress = serveHttp(httpAddress, role, watcher, resources, roleResources);
    }
    roleResources.own(watcher); // It stops before what the role has just opened, too.
    return new Running(role.address(), httpAddress, role.ready(), resources);
  }

  /** It has a thread of its own, so that a scrape never holds up a page. */
  private static Address serveHttp(
      Address address,
      Role role,
      FleetWatcher watcher,
      Resources resources,
      Resources roleResources) {
    Network network = resources.own(new Network(watcher.first().security(), 1));
    CompletableFuture<Void> ready = role.ready().toCompletableFuture();
    Prometheus prometheus = resources.own(new Prometheus());
    HttpPort port =
        resources.own(new HttpPort(network, address, () -> ready.isDone() && !role.stepsAside()));
    port.route(
        "/metrics",
        Prometheus.CONTENT_TYPE,
        () -> prometheus.scrape(role::register, watcher.problem().isEmpty()));
    port.route("/status", "application/json", () -> Json.write(role.status()));
    role.route(port);
    // Readiness is withdrawn first, and health is served until the role has drained.
    resources.own(roleResources);
    resources.own(port::announceStop);
    return port.address();
  }

  final boolean hasGivenId() {
    return id != null;
  }

  private String id() {
    return id == null ? hostName() + ":" + listen().port() : id;
  }

  /** Java gives the name only if it resolves, and Linux gives it regardless. */
  private static String hostName() {
    try {
      return Files.exists(HOST_NAME)
          ? Files.readString(HOST_NAME).strip()
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException e) {
      throw new ConfigException("cannot find this host's name; name the process with --id");
    }
  }
}
