package io.tailblame.lab.backend;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/** The process that holds some of a scenario's backends. */
public final class BackendHost {
  private static final int FORMAT = 1;

  /** A loop can answer the misses of this many pages even while the caches are cold. */
  private static final int PAGES_A_SECOND_A_LOOP = 2500;

  /** With no relays, every server reads every change from here. */
  private static final int FEED_LOOPS = 2;

  record Plan(int format, Scenario scenario, List<BackendPorts> backends) {}

  private BackendHost() {}

  /** Writes the file that {@link #run} reads. */
  public static void writePlan(Path file, Scenario scenario, List<BackendPorts> backends)
      throws IOException {
    new ObjectMapper().writeValue(file.toFile(), new Plan(FORMAT, scenario, backends));
  }

  /** Serves the backends of a plan until the process ends. Writes are saved in {@code data}. */
  public static void run(Path planFile, Path data, Security security)
      throws IOException, InterruptedException {
    Plan plan = new ObjectMapper().readValue(planFile.toFile(), Plan.class);
    if (plan.format() != FORMAT) {
      throw new IOException(planFile + " was written by another release");
    }
    Timeline timeline = new Timeline(plan.scenario());
    int backends = plan.backends().size();
    double pages =
        plan.scenario().pages().peakPerSecond() * backends / plan.scenario().backends().size();
    int loops = (int) Math.min(backends, 1 + pages / PAGES_A_SECOND_A_LOOP);
    List<Network> networks = Stream.generate(() -> new Network(security, 1)).limit(loops).toList();
    Network feeds = new Network(security, FEED_LOOPS);
    for (int i = 0; i < backends; i++) {
      new SimulatedBackend(
          plan.scenario(), timeline, plan.backends().get(i), networks.get(i % loops), feeds, data);
    }
    System.out.println("ready");
    new CountDownLatch(1).await();
  }
}
