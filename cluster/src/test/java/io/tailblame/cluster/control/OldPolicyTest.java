package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.control.SimulatedFleet.ControllerProcess;
import io.tailblame.cluster.control.SimulatedFleet.ServerProcess;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A policy does not come into force merely because it has the highest version. */
class OldPolicyTest {
  private static final Policy OLD =
      new Policy(
          new PolicyVersion(1000, "gone", 0),
          new Allocation(
              Allocation.Mode.HARD,
              Map.of("a", new Share(999_000, 0, false), "b", new Share(1000, 0, false))));

  private static SimulatedFleet settled(long seed, int servers) {
    SimulatedFleet fleet = new SimulatedFleet(seed, 2, servers);
    fleet.time.runMillis(10_000 + fleet.random.nextInt(1000));
    fleet.servers.forEach(server -> server.ran.clear());
    return fleet;
  }

  @ParameterizedTest
  @ValueSource(strings = {"static", "robinhood"})
  void anOldPolicyThatAServerBringsBackMovesNothingOnTheOthers(String allocator) {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      fleet.controllers.forEach(
          each ->
              each.logic.configure(
                  new ControllerSettings(allocator, each.settings.allocator(), false)));
      Allocation before = fleet.servers.get(1).policy.allocation();
      fleet.servers.get(0).policy = OLD;
      fleet.servers.get(0).start();
      fleet.time.runMillis(4000);

      fleet.assertSettled();
      assertThat(fleet.servers.get(1).ran).extracting(Policy::allocation).containsOnly(before);
    }
  }

  @Test
  void thoseThatAReplacedLeaderSentArriveLateAndAreIgnored() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = settled(seed, 4);
      ControllerProcess replaced = fleet.leaders().get(0);
      long healNanos = fleet.time.nanos() + MILLISECONDS.toNanos(6000);
      fleet.servers.forEach(
          server -> fleet.stalledUntilNanos.put(replaced.name + ">" + server.name, healNanos));
      keepIssuing(fleet, replaced, 10);

      assertThat(fleet.servers)
          .flatExtracting(server -> server.ran)
          .isNotEmpty()
          .noneMatch(policy -> policy.version().controller().equals(replaced.name));
    }
  }

  @Test
  void thoseOfTheLosingSideOfASplitNeverReachTheWinningSide() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = settled(seed, 3);
      ControllerProcess winner = fleet.controllers.get(0);
      ControllerProcess loser = fleet.controllers.get(1);
      List<ServerProcess> majority = fleet.servers.subList(0, 2);
      majority.forEach(server -> fleet.cutBothWays(server, loser));
      fleet.cutBothWays(fleet.servers.get(2), winner);
      keepIssuing(fleet, loser, 20);
      Allocation before = majority.get(0).policy.allocation();
      majority.forEach(server -> server.ran.clear());
      fleet.cuts.clear();
      fleet.time.runMillis(6000);

      fleet.assertSettled();
      assertThat(majority)
          .flatExtracting(server -> server.ran)
          .extracting(Policy::allocation)
          .containsOnly(before);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theLeaderOfMostOfASplitGoesOnHoweverTheLinksReturn(int larger) {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 5);
      ControllerProcess winner = fleet.controllers.get(larger);
      ControllerProcess loser = fleet.controllers.get(1 - larger);
      List<ServerProcess> majority = fleet.servers.subList(0, 4);
      majority.forEach(server -> fleet.cutBothWays(server, loser));
      fleet.cutBothWays(fleet.servers.get(4), winner);
      fleet.time.runMillis(10_000);
      majority.forEach(server -> server.ran.clear());
      for (String cut : List.copyOf(fleet.cuts)) {
        fleet.time.schedule(
            fleet.random.nextLong(SECONDS.toNanos(3)), () -> fleet.cuts.remove(cut));
      }
      fleet.time.runMillis(10_000);

      fleet.assertSettled();
      assertThat(fleet.leaders()).map(each -> each.name).containsExactly(winner.name);
      assertThat(majority)
          .flatExtracting(server -> server.ran)
          .noneMatch(policy -> policy.version().controller().equals(loser.name));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anOldPolicyThatEveryServerBringsBackGivesWayToTheControllers(int controllers) {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = new SimulatedFleet(seed, controllers, 2);
      fleet.time.runMillis(10_000);
      Policy backup = fleet.servers.get(0).policy;
      ControllerProcess leader = fleet.leaders().get(0);
      keepIssuing(fleet, leader, 3);
      // This one keeps the hard limits that it finds, for as long as there are no pages.
      var keeping = new ControllerSettings("robinhood", leader.settings.allocator(), false);
      fleet.controllers.forEach(each -> each.logic.configure(keeping));
      fleet.time.runMillis(3000);
      Policy last = fleet.servers.get(0).policy;
      fleet.servers.forEach(ServerProcess::leave);
      fleet.time.runMillis(3000);
      for (ServerProcess server : fleet.servers) {
        server.policy = backup;
        server.start();
      }
      fleet.time.runMillis(5000);

      fleet.assertSettled();
      assertThat(fleet.servers.get(0).policy.version()).isGreaterThanOrEqualTo(last.version());
      assertThat(fleet.servers.get(0).policy.allocation()).isEqualTo(last.allocation());
    }
  }

  @Test
  void aControllerThatFirstHearsOnlyANewServerGoesOnFromTheFleetsPolicy() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = new SimulatedFleet(seed, 1, 4);
      ControllerProcess controller = fleet.controllers.get(0);
      fleet.time.runMillis(60_000);
      List<ServerProcess> rest = fleet.servers.subList(1, 4);
      Allocation before = rest.get(0).policy.allocation();
      rest.forEach(server -> fleet.cutBothWays(server, controller));
      rest.forEach(server -> server.ran.clear());
      var equalShares = SimulatedFleet.wanting(0.5).allocator();
      controller.settings = new ControllerSettings("robinhood", equalShares, false);
      controller.start();
      fleet.servers.get(0).policy = Policy.INITIAL;
      fleet.servers.get(0).start();
      fleet.time.runMillis(10_000);
      fleet.cuts.clear();
      fleet.time.runMillis(5000);

      fleet.assertSettled();
      assertThat(rest)
          .flatExtracting(server -> server.ran)
          .extracting(Policy::allocation)
          .containsOnly(before);
    }
  }

  @Test
  void aControllerThatFirstHearsOnlyAnOldDiskGoesOnFromTheFleetsPolicy() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = new SimulatedFleet(seed, 1, 4);
      ControllerProcess controller = fleet.controllers.get(0);
      fleet.time.runMillis(60_000);
      Policy backup = fleet.servers.get(0).policy;
      keepIssuing(fleet, controller, 3);
      List<ServerProcess> rest = fleet.servers.subList(1, 4);
      rest.forEach(server -> fleet.cutBothWays(server, controller));
      restartKeepingTheSplit(controller);
      fleet.time.runMillis(10);
      Allocation before = rest.get(0).policy.allocation();
      fleet.servers.get(0).policy = backup;
      fleet.servers.get(0).start();
      fleet.time.runMillis(10_000);
      fleet.cuts.clear();
      fleet.time.runMillis(5000);

      fleet.assertSettled();
      assertThat(rest.get(0).policy.allocation()).isEqualTo(before);
    }
  }

  @Test
  void aServerThatOutlivedARestartOfTheRestDoesNotBringItsPolicyBack() {
    assertASurvivorMovesNothing(0);
  }

  @Test
  void aServerDoesNotBringBackAPolicyThatTheRestMissedBeforeTheirRestart() {
    assertASurvivorMovesNothing(3);
  }

  private static void assertASurvivorMovesNothing(int secondsAlone) {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = new SimulatedFleet(seed, 1, 4);
      ControllerProcess controller = fleet.controllers.get(0);
      fleet.time.runMillis(60_000);
      List<ServerProcess> rest = fleet.servers.subList(0, 3);
      rest.forEach(ServerProcess::leave);
      keepIssuing(fleet, controller, secondsAlone);
      fleet.cutBothWays(fleet.servers.get(3), controller);
      rest.forEach(ServerProcess::start);
      controller.start();
      keepIssuing(fleet, controller, 10);
      controller.logic.configure(keepingTheSplit());
      fleet.time.runMillis(2000);
      Allocation before = rest.get(0).policy.allocation();
      rest.forEach(server -> server.ran.clear());
      fleet.cuts.clear();
      fleet.time.runMillis(5000);

      fleet.assertSettled();
      assertThat(rest)
          .flatExtracting(server -> server.ran)
          .allMatch(policy -> policy.allocation().equals(before));
    }
  }

  @Test
  void aFleetThatRestartsBehindANewServerKeepsItsSplit() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1, 4);
    fleet.time.runMillis(60_000);
    List<ServerProcess> rest = fleet.servers.subList(1, 4);
    Allocation before = rest.get(0).policy.allocation();
    fleet.servers.forEach(ServerProcess::leave);
    fleet.time.runMillis(1000);
    restartKeepingTheSplit(fleet.controllers.get(0));
    fleet.servers.get(0).policy = Policy.INITIAL;
    fleet.servers.get(0).start();
    fleet.time.runMillis(5000);
    rest.forEach(ServerProcess::start);
    fleet.time.runMillis(5000);

    assertThat(rest)
        .flatExtracting(server -> server.ran)
        .extracting(Policy::allocation)
        .containsOnly(before);
  }

  @Test
  void aStrayThatANewFleetHasNeverHeardMovesNothingOnIt() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1, 4);
    ServerProcess stray = fleet.servers.get(3);
    stray.alive = false;
    restartKeepingTheSplit(fleet.controllers.get(0));
    fleet.time.runMillis(5000);
    Allocation before = fleet.servers.get(0).policy.allocation();
    stray.policy = OLD;
    stray.start();
    fleet.time.runMillis(5000);

    fleet.assertSettled();
    assertThat(fleet.servers.get(0).ran).extracting(Policy::allocation).containsOnly(before);
  }

  @Test
  void aStandbyThatWasAwayForgetsAServerThatTheLeaderHeardLeave() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedFleet fleet = settled(seed, 4);
      ControllerProcess standby =
          fleet.controllers.stream().filter(each -> !each.leads()).findAny().orElseThrow();
      fleet.servers.forEach(server -> fleet.cutBothWays(server, standby));
      fleet.time.runMillis(6000);
      fleet.servers.get(2).leave();
      fleet.servers.get(3).alive = false;
      fleet.time.runMillis(6000);
      fleet.cuts.clear();
      fleet.time.runMillis(10_000);

      assertThat(standby.logic.status().servers())
          .map(server -> server.id().name())
          .containsExactly("s0", "s1", "s3");
    }
  }

  @Test
  void aFetchBudgetThatNobodyRenewsIsNoLongerShown() {
    SimulatedFleet fleet = settled(1, 2);
    fleet.controllers.forEach(
        each ->
            each.logic.configure(
                new ControllerSettings("static", each.settings.allocator(), true)));
    fleet.time.runMillis(2000);
    Allocation paced = OLD.allocation().withFetchBudgets(Map.of("a", 9f));
    fleet.servers.forEach(server -> server.policy = new Policy(OLD.version(), paced));
    Controller observer = fleet.controllers.get(0).logic;

    fleet.time.runMillis(2000);
    assertThat(observer.status().policy().allocation()).isEqualTo(paced);
    fleet.time.runMillis(5000);
    assertThat(observer.status().policy()).isEqualTo(OLD);
  }

  /** With no pages this keeps the hard limits that it finds, and starts from equal ones. */
  private static ControllerSettings keepingTheSplit() {
    return new ControllerSettings("robinhood", SimulatedFleet.wanting(0.5).allocator(), false);
  }

  private static void restartKeepingTheSplit(ControllerProcess controller) {
    controller.settings = keepingTheSplit();
    controller.start();
  }

  private static void keepIssuing(SimulatedFleet fleet, ControllerProcess leader, int seconds) {
    for (int second = 0; second < seconds; second++) {
      leader.logic.configure(SimulatedFleet.wanting(0.5 + second / 100.0));
      fleet.time.runMillis(1000);
    }
  }
}
