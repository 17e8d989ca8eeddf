package io.tailblame.lab.backend;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.cluster.link.Security;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** The process that holds some of a scenario's backends. */
public final class BackendHost {
  private static final int FORMAT = 1;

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
    for (BackendPorts ports : plan.backends()) {
      new SimulatedBackend(plan.scenario(), timeline, ports, security, data);
    }
    System.out.println("ready");
    new CountDownLatch(1).await();
  }
}
