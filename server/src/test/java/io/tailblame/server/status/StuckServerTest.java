package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import org.junit.jupiter.api.Test;

class StuckServerTest {
  private static ControllerSettings giving(double share) {
    BackendRule rule = BackendRule.FREE.withStaticShare(share);
    return new ControllerSettings(
        "static", AllocatorSettings.of(1).withPacing(false).withRule("stock", rule), false);
  }

  @Test
  void aServerThatLacksOnePolicyForLongIsCountedAndNamed() {
    var fleet = new VirtualFleet("stock", "recs");
    fleet.configure(giving(0.1));
    fleet.run(10);
    fleet.stuck = "s2";
    fleet.configure(giving(0.9));
    FleetStatus status = fleet.run(10);

    assertThat(status.serversBehind()).isOne();
    assertThat(status.notices()).anyMatch(notice -> notice.text().endsWith("applied by server s2"));

    fleet.stuck = "";
    assertThat(fleet.run(3).serversBehind()).isZero();
  }

  @Test
  void aServerThatStaysSilentIsSaidToBeForgotten() {
    var fleet = new VirtualFleet("stock");
    fleet.run(10);
    fleet.silence("s2");
    FleetStatus status = fleet.run(590);
    while (status.serversKnown() == 3) {
      status = fleet.run(1);
    }

    assertThat(status.notices())
        .anyMatch(notice -> notice.text().startsWith("server s2 forgotten"));
  }
}
