package io.tailblame.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.fleet.Launch;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.ProcessFleet;
import io.tailblame.lab.fleet.Role;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.load.Balancer;
import io.tailblame.lab.load.Schedule;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DeploysTest {
  private static final Scenario SCENARIO =
      ScenarioReader.read(
          "test",
          """
          {name: test, seed: 1, servers: 1, cache: 8MB, goal: 150ms, deadline: 500ms, window: 5s,
           warmup: 0s, duration: 5s, pages_per_second: [[0s, 80]], products: {count: 1, zipf: 0},
           backends: [{name: a, lookups: 1, keys: 10, zipf: 1.2, value: 100B, workers: 8,
                       service: 5ms, writes_per_second: 0}],
           events: [{at: 0s, restart_servers: 1}]}
          """
              .getBytes(UTF_8));

  /** Machines that disagree on who is up each leave pages to the other, and nobody counts those. */
  @Test
  @Timeout(60)
  void anotherMachinesServerIsNotAskedWhetherItIsBackBeforeItHasBeenKilled() throws Exception {
    Timeline timeline = new Timeline(SCENARIO);
    try (ServerSocket oldProcess = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Balancer balancer = new Balancer(SCENARIO, timeline, null)) {
      Layout layout =
          new Layout(
              SCENARIO,
              Map.of(Role.SERVER, 1, Role.BACKENDS, 1, Role.CONTROLLER, 1, Role.RELAY, 0),
              Map.of(Role.SERVER, List.of(Layout.LOOPBACK)),
              1,
              1,
              oldProcess.getLocalPort() - 1);
      Launch launch = new Launch(List.of(), null, List.of(), null);
      Setup elsewhere = new Setup(layout, "127.0.0.2", "static", true, launch, Set.of());
      try (ProcessFleet none = new ProcessFleet(elsewhere, (link, to) -> to, it -> Map.of(), null);
          Deploys deploys = new Deploys(layout, none, balancer, null)) {
        Schedule schedule = new Schedule(SCENARIO, timeline, Clock.SYSTEM.nanos());

        deploys.play(timeline, () -> schedule);

        oldProcess.accept().close();
        assertThat(schedule.elapsedNanos()).isGreaterThanOrEqualTo(SECONDS.toNanos(1));
      }
    }
  }
}
