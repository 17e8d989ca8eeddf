package io.tailblame.lab.sim;

import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.control.Status;
import io.tailblame.lab.check.Verdict;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.score.Window;
import io.tailblame.lab.traffic.Workload;
import io.tailblame.server.dashboard.Dashboard;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a scenario in virtual time, in which every server is the shipping engine. The result
 * depends on the seed, and not on the number of threads. For one calling thread.
 */
public final class Simulation {
  private static final int CELL_SERVERS = 64;

  private final World world;
  private final VirtualTime time;
  private final int threads;
  private final SimControl control;
  private final Balancer balancer;
  private final SimFeeds feeds;
  private final List<SimBackend> backends = new ArrayList<>();
  private final List<SimServer> servers = new ArrayList<>();
  private long fetches;
  private long servedBytes;
  private long peerBytes;
  private long zoneBytes;

  public Simulation(
      Scenario scenario, Timeline timeline, Workload workload, Setup setup, int threads) {
    world = new World(scenario, timeline, setup);
    time =
        new VirtualTime(
            setup.stepNanos(), Setup.serversTalk(scenario, setup.allocator().pooling()));
    this.threads = threads;
    balancer = new Balancer(world, time.newServer(), workload, servers);
    control = new SimControl(world, time);
    for (int index = 0; index < scenario.backends().size(); index++) {
      backends.add(new SimBackend(world, time, index, workload));
    }
    feeds = new SimFeeds(world, time, backends);
    Directory directory = new Directory();
    Map<Integer, SimCell> cells = new HashMap<>();
    for (int index = 0; index < scenario.servers(); index++) {
      String zone =
          scenario.zones() == 1 ? "" : ServerId.ZONE_MARK + "zone-" + scenario.zoneOf(index);
      SimCell cell =
          cells.computeIfAbsent(
              scenario.cellOf(index, CELL_SERVERS),
              number -> new SimCell("cell-" + number + zone, directory));
      SimServer server =
          new SimServer(world, time.newServer(), index, backends, feeds, cell, control);
      servers.add(server);
      feeds.add(server.machine);
      cell.add(server);
      control.add(server);
    }
  }

  /** Has the run write each backend's state to {@code out}, as CSV, once each period. */
  public void trace(PrintWriter out, long periodNanos) {
    new Trace(world, backends, servers, out, periodNanos).start(time.observer());
  }

  /** Has the run give the controller's view and each backend's fetches so far, at an instant. */
  void probe(long nanos, BiConsumer<Status, long[]> then) {
    time.observer()
        .at(
            nanos,
            () ->
                then.accept(
                    control.status(), backends.stream().mapToLong(SimBackend::fetches).toArray()));
  }

  /** Has the run give each of the controller's rounds to {@code report}. */
  public void reportTo(Dashboard report) {
    control.reportTo(report);
  }

  /** Runs to the end, once, giving each window to {@code progress} when its pages are due. */
  public Summary run(Consumer<Window> progress) {
    servers.forEach(SimServer::followTimeline); // First, so that a page at time 0 finds them up.
    balancer.start();
    for (int window = 0; window < world.scores.windows(); window++) {
      int ended = window;
      long endNanos = world.scores.windowEndNanos(window);
      time.observer().at(endNanos, () -> countTraffic(endNanos - 1));
      time.observer()
          .at(
              endNanos + world.scenario.longestPageNanos(),
              () -> progress.accept(world.scores.window(ended)));
    }
    long endNanos = world.scenario.endNanos() + world.scenario.longestPageNanos() + 1;
    time.run(endNanos, threads);
    servers.forEach(SimServer::abandonPages);
    return world.scores.summary(verdict());
  }

  /**
   * Returns, after the run, the scores of only those pages whose server was neither dead nor paused
   * while they lasted; or null if no server ever was.
   */
  public @Nullable Summary healthyServers() {
    return world.healthyScores == null ? null : world.healthyScores.summary(verdict());
  }

  /** Returns, after the run, the most servers that stood in for one feed's relays at once. */
  public int mostStandIns() {
    return feeds.mostStandIns();
  }

  private void countTraffic(long nanos) {
    long newFetches = backends.stream().mapToLong(SimBackend::fetches).sum() - fetches;
    long newServedBytes = servers.stream().mapToLong(s -> s.tally.fetchedBytes).sum() - servedBytes;
    long newPeerBytes = servers.stream().mapToLong(s -> s.tally.peerBytes).sum() - peerBytes;
    long newZoneBytes = servers.stream().mapToLong(s -> s.tally.zoneBytes).sum() - zoneBytes;
    world.scores.fetched(nanos, newFetches, newServedBytes);
    world.scores.peerBytes(nanos, newPeerBytes, newZoneBytes);
    fetches += newFetches;
    servedBytes += newServedBytes;
    peerBytes += newPeerBytes;
    zoneBytes += newZoneBytes;
  }

  private Verdict verdict() {
    Verdict judged = world.checker.verdict();
    return new Verdict(
        judged.checkedReads() + servers.stream().mapToLong(s -> s.tally.provenCurrent).sum(),
        judged.maxStalenessNanos(),
        judged.violations(),
        judged.evidence());
  }
}
