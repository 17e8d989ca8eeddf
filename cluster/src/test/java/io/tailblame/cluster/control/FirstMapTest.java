package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Address;
import io.tailblame.internal.stats.Counts;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Policy;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two zones start together with their only controller, and need its word to pass drops on. */
class FirstMapTest {
  private static final ServerId A = new ServerId("a", 1, "east@1a", Address.loopback(7300));
  private static final ServerId B = new ServerId("b", 1, "east@1b", Address.loopback(7301));

  private final Map<String, Reporter> servers = Map.of("a", new Reporter(A), "b", new Reporter(B));
  private final Set<ServerId> contacts = new HashSet<>();
  private long nowNanos;

  @Test
  void theZonesLearnOfEachOtherOnceTheControllerLeads() {
    assertThat(runFor(5).status().role()).isEqualTo(Role.LEADING);

    assertThat(contacts).containsExactlyInAnyOrder(A, B);
  }

  @Test
  void aZoneLearnsOfTheOtherWithinTwoSeconds() {
    runFor(2);

    assertThat(contacts).as("contacts in another zone").isNotEmpty();
  }

  /** The servers report as often as they are told to, and no message takes any time. */
  private Controller runFor(int seconds) {
    var controller =
        new Controller(new ControllerId("c", 1), SimulatedFleet.wanting(0.5), this::deliver, 0);
    for (; nowNanos < SECONDS.toNanos(seconds); nowNanos += Controller.TICK_NANOS) {
      var idle =
          new Measurements(nowNanos, 1 << 30, Counts.NONE, 0, Counts.NONE, Counts.NONE, Map.of());
      for (Reporter server : servers.values()) {
        if (nowNanos % server.reportEveryNanos() == 0) {
          controller.receive(server.report(Policy.INITIAL, idle, nowNanos), nowNanos);
        }
      }
      controller.tick(nowNanos);
    }
    return controller;
  }

  private void deliver(String server, Directive directive) {
    servers.get(server).receive(directive, nowNanos);
    directive.cell().stream().filter(it -> !it.name().equals(server)).forEach(contacts::add);
    FleetMap map = directive.map();
    if (map != null) {
      map.cells().forEach(cell -> contacts.addAll(cell.contacts()));
    }
  }
}
