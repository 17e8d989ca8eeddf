package io.tailblame.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.cluster.control.SimulatedFleet.ControllerProcess;
import io.tailblame.cluster.control.SimulatedFleet.ServerProcess;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  private static SimulatedFleet settled(long seed, int controllers) {
    SimulatedFleet fleet = new SimulatedFleet(seed, controllers, 10);
    fleet.time.runMillis(10_000 + fleet.random.nextInt(1000));
    fleet.assertSettled();
    return fleet;
  }

  private static ControllerProcess standby(SimulatedFleet fleet) {
    return fleet.controllers.stream().filter(each -> !each.leads()).findFirst().orElseThrow();
  }

  @Test
  void aStandbysPolicyIsOnEveryServerWithinFiveSecondsOfASilentDeath() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      String standby = standby(fleet).name;
      fleet.leaders().get(0).alive = false;
      fleet.time.runMillis(5000);

      fleet.assertSettled();
      assertThat(fleet.servers.get(0).policy.version().controller()).isEqualTo(standby);
    }
  }

  @Test
  void aLeaderThatIsHeardButHearsNothingIsReplacedWithinFiveSeconds() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      String standby = standby(fleet).name;
      String leader = fleet.leaders().get(0).name;
      fleet.servers.forEach(server -> fleet.cuts.add(server.name + ">" + leader));
      fleet.time.runMillis(4500);

      assertThat(fleet.servers)
          .allMatch(server -> server.policy.version().controller().equals(standby));
    }
  }

  @Test
  void aLeaderThatHearsButIsNotHeardStandsByAndStaysSoWhenItIsHeardAgain() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      ControllerProcess standby = standby(fleet);
      String leader = fleet.leaders().get(0).name;
      fleet.servers.forEach(server -> fleet.cuts.add(leader + ">" + server.name));
      fleet.time.runMillis(6000);
      assertThat(fleet.leaders()).containsExactly(standby);

      fleet.cuts.clear();
      fleet.time.runMillis(10_000);
      fleet.assertSettled();
      assertThat(fleet.leaders()).containsExactly(standby);
    }
  }

  @Test
  void aStandbyThatNoServerHearsDoesNotLeadWhenItLosesSightOfTheLeader() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      ControllerProcess standby = standby(fleet);
      String leader = fleet.leaders().get(0).name;
      fleet.servers.forEach(server -> fleet.cuts.add(standby.name + ">" + server.name));
      // Its only news is now from one server, which cannot see the leader.
      fleet.cuts.add(leader + ">" + fleet.servers.get(0).name);
      fleet.servers.stream()
          .skip(1)
          .forEach(server -> fleet.cuts.add(server.name + ">" + standby.name));
      fleet.time.runMillis(4000);
      fleet.cuts.clear();
      fleet.time.runMillis(10_000);
      fleet.assertSettled();
      assertThat(fleet.leaders()).map(each -> each.name).containsExactly(leader);
    }
  }

  @Test
  void whatALeaderIssuedWhileUnheardIsNotSentOnceItStandsBy() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      ControllerProcess successor = standby(fleet);
      ControllerProcess unheard = replaceWhileItIssues(fleet);
      Policy inForce = successor.logic.status().policy();

      fleet.cuts.clear();
      fleet.time.runMillis(10_000);
      assertThat(fleet.servers).extracting(server -> server.policy).containsOnly(inForce);
      assertThat(unheard.logic.status().policy()).isEqualTo(inForce);
    }
  }

  @Test
  void aLeaderThatWasUnheardUsesNoVersionTwiceWhenItLeadsAgain() {
    SimulatedFleet fleet = settled(1, 2);
    ControllerProcess successor = standby(fleet);
    ControllerProcess unheard = replaceWhileItIssues(fleet);

    successor.alive = false;
    fleet.cuts.clear();
    unheard.logic.configure(SimulatedFleet.wanting(0.9));
    fleet.time.runMillis(10_000);
    fleet.assertSettled();
  }

  /** Keeps the leader's policies from the servers until it stands by, and returns it. */
  private static ControllerProcess replaceWhileItIssues(SimulatedFleet fleet) {
    ControllerProcess leader = fleet.leaders().get(0);
    fleet.servers.forEach(server -> fleet.cuts.add(leader.name + ">" + server.name));
    for (int second = 0; second < 10; second++) {
      leader.logic.configure(SimulatedFleet.wanting(0.5 + second / 100.0));
      fleet.time.runMillis(1000);
    }
    assertThat(leader.logic.status().role()).isEqualTo(Role.STANDBY);
    return leader;
  }

  @Test
  void aThousandServersReportLessOftenAndAreStillTakenOverInTime() {
    SimulatedFleet fleet = new SimulatedFleet(1, 2, 1000);
    fleet.time.runMillis(10_000);
    assertThat(fleet.servers.get(0).reporter.reportEveryNanos()).isEqualTo(1_000_000_000);

    fleet.leaders().get(0).alive = false;
    fleet.time.runMillis(5000);
    fleet.assertSettled();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aControllerThatRestartsOrWakesIssuesNothingWhileAnotherLeads(boolean wakes) {
    for (long seed = 0; seed < 50; seed++) {
      SimulatedFleet fleet = settled(seed, 2);
      ControllerProcess first = fleet.leaders().get(0);
      first.alive = wakes;
      first.pause(20_000);
      fleet.time.runMillis(19_990);
      int issued = fleet.issued.size();
      if (!wakes) {
        first.start();
      }
      fleet.time.runMillis(20_000);

      assertThat(fleet.issued).hasSize(issued);
      assertThat(first.logic.status().role()).isEqualTo(Role.STANDBY);
      assertThat(first.logic.status().leader()).isEqualTo(fleet.leaders().get(0).name);
    }
  }

  @Test
  void aControllerThatReadsAReportFirstAfterAPauseSendsNoOldPolicy() {
    SimulatedFleet fleet = settled(1, 1);
    ControllerProcess controller = fleet.controllers.get(0);
    controller.pause(30_000);
    fleet.time.runMillis(20_000);
    fleet.issued.clear();
    ServerProcess wiped = fleet.servers.get(0);
    wiped.start();

    controller.logic.receive(
        wiped.reporter.report(Policy.INITIAL, wiped.measure(), wiped.nanos()), controller.nanos());

    assertThat(fleet.issued).isEmpty();
  }

  @Test
  void aNewControllerIssuesAboveTheHighestVersionOfAnyServer() {
    SimulatedFleet fleet = settled(1, 1);
    ControllerProcess controller = fleet.controllers.get(0);
    ServerProcess ahead = fleet.servers.get(7);
    ahead.policy = new Policy(new PolicyVersion(1000, "z", 0), ahead.policy.allocation());
    fleet.issued.clear();
    controller.settings = SimulatedFleet.wanting(0.9);
    controller.start();
    fleet.time.runMillis(5000);

    fleet.assertSettled();
    assertThat(fleet.issued.keySet())
        .filteredOn(version -> version.controller().equals(controller.name))
        .extracting(PolicyVersion::counter)
        .containsExactly(1001L);
  }

  @Test
  void aServerThatLostItsDiskGetsThePolicyWithoutANewVersion() {
    SimulatedFleet fleet = settled(1, 2);
    int issued = fleet.issued.size();
    fleet.servers.get(0).policy = Policy.INITIAL;
    fleet.servers.get(0).start();
    fleet.time.runMillis(1000);

    fleet.assertSettled();
    assertThat(fleet.issued).hasSize(issued);
  }

  @Test
  void eachHalfOfASplitFleetIsLedAndOneLeaderIsLeftAfterIt() {
    SimulatedFleet fleet = settled(1, 2);
    for (int i = 0; i < 10; i++) {
      fleet.cutBothWays(fleet.servers.get(i), fleet.controllers.get(i % 2));
    }
    fleet.time.runMillis(10_000);
    assertThat(fleet.leaders()).hasSize(2);

    fleet.cuts.clear();
    fleet.time.runMillis(5000);
    fleet.assertSettled();
    assertThat(fleet.leaders().get(0).name).isEqualTo("c0");
  }

  @Test
  void aLeaderThatReachesFewServersDoesNotKeepTheRestFromBeingLed() {
    SimulatedFleet fleet = settled(1, 2);
    ControllerProcess leader = fleet.leaders().get(0);
    ControllerProcess standby = standby(fleet);
    fleet.servers.subList(2, 10).forEach(server -> fleet.cutBothWays(server, leader));
    fleet.time.runMillis(10_000);

    assertThat(standby.leads()).isTrue();
    int issued = fleet.issued.size();
    fleet.time.runMillis(30_000);
    assertThat(fleet.issued).as("the two do not fight over the shares").hasSize(issued);
  }

  @Test
  void lostReportsDoNotChangeTheLeader() {
    SimulatedFleet fleet = new SimulatedFleet(1, 2, 40);
    fleet.time.runMillis(10_000);
    int issued = fleet.issued.size();
    fleet.loss = 0.3;
    fleet.time.runMillis(300_000);

    assertThat(fleet.issued).hasSize(issued);
  }

  @Test
  void knowsHowLateReportsAreAndStillLeads() {
    SimulatedFleet fleet = settled(1, 2);
    fleet.reportDelayMillis = 10_000;
    fleet.time.runMillis(60_000);

    fleet.assertSettled();
    assertThat(fleet.leaders().get(0).logic.status().observation().ageSeconds())
        .isCloseTo(10.25, within(0.3));
  }

  @Test
  void timesHowLongAPolicyTakesToReachEveryServer() {
    SimulatedFleet fleet = settled(1, 1);
    Controller controller = fleet.controllers.get(0).logic;
    controller.configure(SimulatedFleet.wanting(0.5));
    fleet.time.runMillis(3000);
    assertThat(controller.status().policyLagNanos()).isEqualTo(2_000_000);

    fleet.servers.get(3).policy = Policy.INITIAL;
    fleet.servers.get(3).start();
    fleet.time.runMillis(3000);
    assertThat(controller.status().policyLagNanos())
        .as("it counts from the restart")
        .isEqualTo(2_000_000);

    fleet.cuts.add("c0>s3");
    controller.configure(SimulatedFleet.wanting(0.6));
    fleet.time.runMillis(10_000);
    assertThat(controller.status().policyLagNanos()).isBetween(7_000_000_000L, 10_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aStandbyThatHearsFewServersNeverHasLearningThatWouldReplaceTheLeaders(long seed) {
    SimulatedFleet fleet = settled(seed, 2);
    ControllerProcess leader = fleet.leaders().get(0);
    ControllerProcess standby = fleet.controllers.get(1 - fleet.controllers.indexOf(leader));
    fleet.servers.stream().skip(1).forEach(server -> fleet.cutBothWays(standby, server));
    fleet.time.runMillis(20_000);

    for (int tenth = 0; tenth < 300; tenth++) {
      fleet.time.runMillis(100);
      assertThat(standby.lastLearned.steps()).isLessThanOrEqualTo(leader.lastLearned.steps());
    }
  }

  @Test
  void whatWasLearnedOutlivesEveryController() {
    SimulatedFleet fleet = settled(1, 2);
    fleet.time.runMillis(100_000);
    long steps = fleet.leaders().get(0).lastLearned.steps();
    fleet.controllers.forEach(ControllerProcess::start);
    fleet.time.runMillis(5000);

    assertThat(steps).isGreaterThan(100);
    assertThat(fleet.controllers)
        .allSatisfy(each -> assertThat(each.lastLearned.steps()).isGreaterThan(steps));
  }

  @Test
  void anObserverShowsItsChoiceAndMovesNothingUntilItIsToldTo() {
    SimulatedFleet fleet = new SimulatedFleet(1, 1, 3);
    Controller controller = fleet.controllers.get(0).logic;
    ControllerSettings acting = SimulatedFleet.wanting(0.25);
    controller.configure(new ControllerSettings(acting.policy(), acting.allocator(), true));
    fleet.time.runMillis(10_000);

    assertThat(fleet.issued).isEmpty();
    assertThat(controller.status().role()).isEqualTo(Role.OBSERVING);
    assertThat(controller.status().decision().allocation().shares().get("a").millionths())
        .isEqualTo(250_000);

    controller.configure(acting);
    fleet.time.runMillis(1000);
    fleet.assertSettled();
  }

  @Test
  void aServerThatLeavesIsForgottenAndOneThatDiesIsUnheard() {
    SimulatedFleet fleet = settled(1, 1);
    fleet.servers.get(0).leave();
    fleet.servers.get(1).alive = false;
    fleet.time.runMillis(7000);

    Observation seen = fleet.controllers.get(0).logic.status().observation();
    assertThat(seen.serversKnown()).isEqualTo(9);
    assertThat(seen.serversHeard()).isEqualTo(8);
  }

  @Test
  void settlesOnOneLeaderAndOnePolicyAfterAnyFaults() {
    for (long seed = 0; seed < 200; seed++) {
      SimulatedFleet fleet = settled(seed, 3);
      for (int fault = 0; fault < 25; fault++) {
        injectFault(fleet);
        fleet.time.runMillis(fleet.random.nextInt(4000));
      }
      fleet.cuts.clear();
      fleet.loss = 0;
      fleet.jitterMillis = 1;
      fleet.controllers.stream().filter(each -> !each.alive).forEach(ControllerProcess::start);
      fleet.time.runMillis(20_000);

      try {
        fleet.assertSettled();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static void injectFault(SimulatedFleet fleet) {
    SplittableRandom random = fleet.random;
    ControllerProcess controller = pick(fleet.controllers, random);
    ServerProcess server = pick(fleet.servers, random);
    switch (random.nextInt(9)) {
      case 0 -> controller.alive = false;
      case 1 -> controller.start();
      case 2 -> controller.pause(random.nextInt(8000));
      case 3 -> server.pause(random.nextInt(8000));
      case 4 -> {
        server.policy = random.nextBoolean() ? Policy.INITIAL : server.policy;
        server.start();
      }
      case 5, 6 -> {
        for (int i = random.nextInt(20); i >= 0; i--) {
          String other = pick(fleet.servers, random).name;
          fleet.cuts.add(
              random.nextBoolean() ? other + ">" + controller.name : controller.name + ">" + other);
        }
      }
      case 7 -> fleet.cuts.clear();
      default -> {
        fleet.loss = random.nextDouble(0.6);
        fleet.jitterMillis = 1 + random.nextInt(3000);
      }
    }
  }

  private static <T> T pick(List<T> items, SplittableRandom random) {
    return items.get(random.nextInt(items.size()));
  }
}
