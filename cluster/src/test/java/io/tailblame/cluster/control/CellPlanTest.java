package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.control.FleetMap.Listing;
import io.tailblame.cluster.link.Address;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellPlanTest {
  private static List<ServerId> fleet(int servers, IntFunction<String> cells) {
    return IntStream.range(0, servers)
        .mapToObj(i -> new ServerId("server-" + i, 1, cells.apply(i), Address.loopback(1 + i)))
        .toList();
  }

  private static List<ServerId> inZones(int servers, int zones) {
    return fleet(servers, i -> "default@zone-" + i % zones);
  }

  private static List<ServerId> gateways(FleetMap map) {
    return map.cells().stream().flatMap(cell -> cell.gateways().stream()).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 200, 1000, 5000})
  void cellsStayWithinTheirZonesAndNoServerHasManyLinks(int servers) {
    List<ServerId> fleet = inZones(servers, 3);
    CellPlan plan = CellPlan.EMPTY.next(fleet, 0);
    for (ServerId server : fleet) {
      assertThat(plan.cellOf(server))
          .contains(server)
          .hasSizeBetween(13, 90)
          .allMatch(peer -> peer.cell().equals(server.cell()));
      assertThat(gateways(plan.mapFor(server))).hasSizeBetween(4, 62);
    }
    Map<ServerId, Long> visitors =
        fleet.stream()
            .flatMap(server -> gateways(plan.mapFor(server)).stream())
            .collect(groupingBy(gateway -> gateway, counting()));
    assertThat(visitors.values()).hasSize(servers).allMatch(count -> count <= 2 * 62);
  }

  @Test
  void aDeployOfAZoneThatWasJustCutDoesNotJoinItAgain() {
    ServerId server = inZones(1, 1).get(0);
    CellPlan cut = CellPlan.EMPTY.next(inZones(65, 1), 0);
    assertThat(CellPlan.EMPTY.next(inZones(64, 1), 0).mapFor(server).parts()).isOne();
    assertThat(cut.mapFor(server).parts()).isEqualTo(2);
    assertThat(cut.next(inZones(40, 1), 0).mapFor(server).parts()).isEqualTo(2);
    assertThat(cut.next(inZones(30, 1), 0).mapFor(server).parts()).isOne();
  }

  @Test
  void aZoneThatWasOnlyCutOffOwnsItsKeysAgainAtOnce() {
    List<ServerId> both = inZones(2, 2);
    CellPlan split = CellPlan.EMPTY.next(both, 0).next(both.subList(0, 1), SECONDS.toNanos(50));
    assertThat(split.next(both, SECONDS.toNanos(100)).mapFor(both.get(0)).cells())
        .map(Listing::weight)
        .containsExactly(1, 1);
  }

  @Test
  void aZoneThatHasRestartedOwnsNoKeysForAMinute() {
    List<ServerId> before = inZones(2, 2);
    ServerId old = before.get(1);
    List<ServerId> both =
        List.of(before.get(0), new ServerId(old.name(), 2, old.cell(), old.peerAddress()));
    long back = SECONDS.toNanos(100);
    CellPlan lost = CellPlan.EMPTY.next(before, 0).next(both.subList(0, 1), back / 2);
    CellPlan cold = lost.next(both, back).next(both, back + SECONDS.toNanos(55));
    assertThat(cold.mapFor(both.get(0)).cells()).map(Listing::weight).containsExactly(1, 0);
    assertThat(cold.next(both, back + SECONDS.toNanos(60)).mapFor(both.get(0)).cells())
        .map(Listing::weight)
        .containsExactly(1, 1);
  }

  @Test
  void aNewServerIsToldOfASilentZoneForTenMinutes() {
    assertThat(weightsAfterSilenceOf(590)).containsExactly(2, 0);
  }

  @Test
  void aZoneThatHasBeenSilentForOverTenMinutesLeavesTheMap() {
    assertThat(weightsAfterSilenceOf(700)).containsExactly(2);
  }

  private static List<Integer> weightsAfterSilenceOf(int seconds) {
    List<ServerId> all = inZones(3, 2);
    CellPlan lost = CellPlan.EMPTY.next(all.subList(0, 2), 0).next(all.subList(0, 1), 1);
    CellPlan joined = lost.next(List.of(all.get(0), all.get(2)), SECONDS.toNanos(seconds));
    return joined.mapFor(all.get(2)).cells().stream().map(Listing::weight).toList();
  }

  @Test
  void aServerKeepsAZoneThatANewControllerOmitsWhileItHasALinkThere() {
    List<ServerId> both = inZones(2, 2);
    FleetMap whole = CellPlan.EMPTY.next(both, 0).mapFor(both.get(0));
    FleetMap half = CellPlan.EMPTY.next(both.subList(0, 1), 0).mapFor(both.get(0));

    FleetMap kept = half.keeping(half.keeping(whole, server -> true), server -> true);

    assertThat(kept.cells()).map(Listing::weight).containsExactly(1, 0);
    assertThat(gateways(kept)).containsExactly(both.get(1));
    assertThat(half.keeping(kept, server -> false)).isEqualTo(half);
    assertThat(whole.keeping(kept, server -> true)).isEqualTo(whole);
  }

  @Test
  void aCellWithNoZoneIsNeverCut() {
    List<ServerId> fleet = fleet(200, i -> "east");
    assertThat(CellPlan.EMPTY.next(fleet, 0).cellOf(fleet.get(0))).isEqualTo(fleet);
  }

  @Test
  void onlyACellThatIsFarSmallerOwnsFewerKeys() {
    List<ServerId> fleet = fleet(38, i -> i < 20 ? "a" : i < 36 ? "b" : "c");
    assertThat(CellPlan.EMPTY.next(fleet, 0).mapFor(fleet.get(0)).cells())
        .map(Listing::weight)
        .containsExactly(14, 14, 2);
  }
}
