package io.tailblame.lab.sim;

import static io.tailblame.lab.scenario.Scenarios.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.feed.StandIns;
import io.tailblame.lab.sim.FeedFleet.Feed;
import io.tailblame.lab.sim.FeedFleet.Node;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StandInsTest {
  /** Older evidence would not last through a page's deadline of 500 ms. */
  private static final long USABLE_NANOS = SECOND * 149 / 100;

  private static final List<Consumer<Node>> FAULTS =
      List.of(Node::kill, Node::pause, node -> node.side = -1 - node.number);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  private static Consumer<Node> faultOf(long seed) {
    return FAULTS.get((int) (seed % FAULTS.size()));
  }

  private static void recoverAll(FeedFleet fleet) {
    Stream.concat(fleet.relays.stream(), fleet.servers.stream()).forEach(Node::recover);
  }

  private static void assertHandedBack(FeedFleet fleet, int standIns) {
    assertThat(fleet.feeds).extracting(Feed::standIns).containsExactly(0, standIns);
    for (Node server : fleet.servers) {
      assertThat(server.states.values()).noneMatch(StandIns.State::servedByStandIns);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void losingEveryRelayCostsNoHitAndAddsFewReaders(long seed) {
    int zones = 1 + (int) (seed % 4);
    int standIns = zones < 3 ? 2 : 3;
    FeedFleet fleet = new FeedFleet(seed, 1 + (int) (seed / 3 % 3), 16, zones);
    fleet.at(10, () -> assertHandedBack(fleet, standIns));
    fleet.at(10 + fleet.random.nextDouble(5), () -> fleet.relays.forEach(faultOf(seed)));
    fleet.at(
        24,
        () ->
            assertThat(fleet.servers)
                .allMatch(server -> server.states.get("log").servedByStandIns()));
    fleet.at(25, () -> recoverAll(fleet));

    fleet.run(45);

    assertHandedBack(fleet, standIns);
    for (Feed feed : fleet.feeds) {
      assertThat(feed.resets).isZero();
      assertThat(feed.oldestNanos).isLessThan(USABLE_NANOS);
      assertThat(feed.mostStandIns).isLessThanOrEqualTo(standIns);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void losingAZoneWithEveryRelayCostsNoHit(long seed) {
    FeedFleet fleet = new FeedFleet(seed, 2, 15, 3);
    int lost = fleet.random.nextInt(3);
    fleet.at(
        10 + fleet.random.nextDouble(5),
        () -> {
          fleet.relays.forEach(faultOf(seed));
          fleet.servers.stream()
              .filter(server -> server.zone() == lost)
              .forEach(seed % 3 == 2 ? server -> server.side = 1 : faultOf(seed));
        });
    fleet.at(25, () -> recoverAll(fleet));

    fleet.run(50);

    assertHandedBack(fleet, 3);
    for (Feed feed : fleet.feeds) {
      assertThat(feed.resets).isZero();
      assertThat(feed.oldestNanos).isLessThan(USABLE_NANOS);
      assertThat(feed.mostStandIns).isLessThanOrEqualTo(4);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachSideOfAnySplitFindsItsOwnStandIns(long seed) {
    FeedFleet fleet = new FeedFleet(seed, 2, 18, 3);
    Feed log = fleet.feeds.get(0);
    fleet.at(
        10 + fleet.random.nextDouble(5),
        () -> {
          fleet.relays.forEach(faultOf(seed));
          fleet.servers.forEach(server -> server.side = fleet.random.nextInt(3) / 2);
        });
    fleet.at(20, () -> assertThat(log.oldestNanos).isLessThan(3 * SECOND));
    fleet.at(21, () -> log.oldestNanos = 0);
    // A side on which nobody was reading the stream must also wait for its reset.
    fleet.at(25, () -> fleet.feeds.get(1).oldestNanos = 0);
    fleet.at(30, () -> assertThat(fleet.feeds).allMatch(feed -> feed.oldestNanos < USABLE_NANOS));
    fleet.at(30, () -> recoverAll(fleet));

    fleet.run(55);

    assertHandedBack(fleet, 3);
    assertThat(log.resets).isZero();
    assertThat(fleet.feeds).allMatch(feed -> feed.mostStandIns <= 6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomFaultsNeverSpoilAnAnswerAndLeaveNoExtraReader(long seed) {
    FeedFleet fleet = new FeedFleet(seed, 2, 12, 1 + (int) (seed % 3));
    for (double second = 3; second < 60; second += fleet.random.nextDouble(1.5)) {
      List<Node> nodes = fleet.random.nextBoolean() ? fleet.relays : fleet.servers;
      Node node = nodes.get(fleet.random.nextInt(nodes.size()));
      Consumer<Node> fault =
          fleet.random.nextInt(4) == 0 ? each -> each.side = 1 : faultOf(fleet.random.nextInt(3));
      fleet.at(second, () -> fault.accept(node));
      fleet.at(second + fleet.random.nextDouble(10), node::recover);
    }
    fleet.at(85, () -> fleet.feeds.forEach(feed -> feed.oldestNanos = 0));

    fleet.run(105);

    assertHandedBack(fleet, seed % 3 == 2 ? 3 : 2);
    assertThat(fleet.feeds.get(0).resets).isZero();
    assertThat(fleet.feeds).allMatch(feed -> feed.oldestNanos < SECOND / 2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void serversThatJoinWhileNoRelayRunsCostNoHit(long seed) {
    FeedFleet fleet = new FeedFleet(seed, 1, 14, 1);
    List<Node> shuffled = new ArrayList<>(fleet.servers);
    Collections.shuffle(shuffled, new Random(seed));
    List<Node> newcomers = shuffled.subList(2, shuffled.size());
    fleet.at(1, () -> newcomers.forEach(Node::kill));
    fleet.at(12, () -> fleet.relays.forEach(Node::kill));
    double joinSecond = 15 + fleet.random.nextDouble(5);
    for (int i = 0; i < newcomers.size(); i++) {
      int wave = seed % 2 == 0 ? 0 : i / 3;
      fleet.at(joinSecond + 4.5 * wave, newcomers.get(i)::recover);
    }

    fleet.run(60);

    for (Feed feed : fleet.feeds) {
      assertThat(feed.resets).isZero();
      assertThat(feed.oldestNanos).isLessThan(USABLE_NANOS);
      assertThat(feed.standIns()).isBetween(1, 2);
    }
  }

  @Test
  void oneRelayThatIsWellKeepsTheStandInsShut() {
    for (Consumer<Node> fault : FAULTS) {
      FeedFleet fleet = new FeedFleet(1, 2, 9, 3);
      fleet.at(10, () -> fault.accept(fleet.relays.get(0)));

      fleet.run(30);

      assertThat(fleet.feeds.get(0).mostStandIns).isZero();
    }
  }

  @Test
  void aBackendsStallDoesNotMakeALoneServerStandInForRelaysThatAnswer() {
    FeedFleet fleet = new FeedFleet(1, 2, 1, 1);
    fleet.at(10, () -> fleet.feeds.forEach(feed -> feed.stalled = true));
    fleet.at(13, () -> fleet.feeds.forEach(feed -> feed.stalled = false));

    fleet.run(20);

    assertThat(fleet.feeds).allMatch(feed -> feed.mostStandIns == 0 && feed.resets == 0);
  }

  @Test
  void serversOfAnEarlierReleaseAreNotChosen() {
    FeedFleet fleet = new FeedFleet(1, 2, 9, 3);
    fleet.servers.subList(2, 9).forEach(server -> server.ofEarlierRelease = true);
    fleet.at(10, () -> fleet.relays.forEach(Node::kill));

    fleet.run(20);

    assertThat(fleet.feeds).extracting(Feed::standIns).containsExactly(2, 2);
    assertThat(fleet.feeds).extracting(feed -> feed.resets).containsOnly(0);
  }

  @Test
  void standInsThatCannotLogInSaySoAndNoOthersTry() {
    FeedFleet fleet = new FeedFleet(1, 2, 12, 3);
    fleet.servers.forEach(server -> server.hasPassword = false);
    fleet.at(15, () -> assertThat(failuresOf(fleet, "stream")).hasSize(3));
    fleet.at(15, () -> fleet.relays.forEach(Node::pause));
    fleet.at(
        25, () -> assertThat(failuresOf(fleet, "log")).hasSize(3).containsOnly("wrong password"));
    fleet.at(25, () -> recoverAll(fleet));

    fleet.run(45);

    assertHandedBack(fleet, 3);
    assertThat(fleet.feeds).allMatch(feed -> feed.mostStandIns == 3 && feed.resets == 0);
  }

  private static List<String> failuresOf(FeedFleet fleet, String feed) {
    return fleet.servers.stream()
        .flatMap(server -> Stream.ofNullable(server.states.get(feed)))
        .flatMap(state -> Stream.ofNullable(state.failure()))
        .toList();
  }
}
