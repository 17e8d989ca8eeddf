package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.FleetWatcher;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Prometheus;
import io.tailblame.time.SystemScheduler;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The flags, start and stop that the long-running commands have in common. */
abstract class Daemon implements Callable<Integer> {
  private static final int MAX_THREADS = 256;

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

  @Override
  public Integer call() throws InterruptedException {
    Logger log = LoggerFactory.getLogger(Daemon.class);
    Running running = open();
    Runnable stop =
        () -> {
          log.info("Stopping");
          running.close();
          log.info("Stopped");
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "tailblame-stop"));
    running.ready().toCompletableFuture().join();
    System.out.println(
        "ready on "
            + running.address()
            + (running.http() == null ? "" : " http " + running.http()));
    new CountDownLatch(1).await();
    return 0;
  }

  Running open() {
    return Resources.opening(this::open);
  }

  private Running open(Resources resources) {
    FleetWatcher watcher = new FleetWatcher(file);
    int loops = threads == null ? defaultThreads() : threads;
    if (loops < 1 || loops > MAX_THREADS) {
      throw new ConfigException("--threads takes a number from 1 to " + MAX_THREADS);
    }
    watcher.first().security().checkBind(listen());
    Network network = resources.own(new Network(watcher.first().security(), loops));
    SystemScheduler scheduler = resources.own(new SystemScheduler());
    Resources roleResources = resources.own(new Resources());
    Role role = start(new Node(id(), watcher.first(), network, scheduler, roleResources));
    Address httpAddress = http == null ? defaultHttp() : http;
    if (httpAddress != null) {
      httpAddress = serveHttp(httpAddress, role, watcher, resources, roleResources);
    }
    roleResources.own(watcher).watch(role::apply);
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
    AtomicBoolean stopping = new AtomicBoolean();
    CompletableFuture<Void> ready = role.ready().toCompletableFuture();
    Prometheus prometheus = resources.own(new Prometheus());
    HttpPort port =
        resources.own(new HttpPort(network, address, () -> ready.isDone() && !stopping.get()));
    port.route(
        "/metrics",
        Prometheus.CONTENT_TYPE,
        () -> prometheus.scrape(role::register, watcher.problem().isEmpty()));
    port.route("/status", "application/json", () -> Json.write(role.status()));
    role.route(port);
    // Readiness is withdrawn first, and health is served until the role has drained.
    resources.own(roleResources);
    resources.own(() -> stopping.set(true));
    return port.address();
  }

  private String id() {
    if (id == null) {
      try {
        return InetAddress.getLocalHost().getHostName() + ":" + listen().port();
      } catch (UnknownHostException e) {
        throw new ConfigException("this host's name does not resolve; name the process with --id");
      }
    }
    return id;
  }
}
