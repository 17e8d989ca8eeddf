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

  private static List<ServerId> contacts(FleetMap map) {
    return map.cells().stream().flatMap(cell -> cell.contacts().stream()).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 200, 1000, 5000})
  void cellsStayWithinTheirZonesAndNoMapNamesManyServers(int servers) {
    List<ServerId> fleet = inZones(servers, 3);
    CellPlan plan = CellPlan.EMPTY.next(fleet, 0);
    for (ServerId server : fleet) {
      assertThat(plan.cellOf(server))
          .contains(server)
          .hasSizeBetween(13, 90)
          .allMatch(peer -> peer.cell().equals(server.cell()));
      assertThat(contacts(plan.mapFor(server, 0))).hasSizeBetween(4, 62);
    }
    Map<ServerId, Long> visitors =
        fleet.stream()
            .flatMap(server -> contacts(plan.mapFor(server, 0)).stream())
            .collect(groupingBy(contact -> contact, counting()));
    assertThat(visitors.values()).hasSize(servers).allMatch(count -> count <= 2 * 62);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 33, 63})
  void twoMapsNameEveryCellThoughOneCannot(int cells) {
    List<ServerId> fleet = inZones(cells, cells);
    CellPlan plan = CellPlan.EMPTY.next(fleet, 0);
    for (ServerId server : fleet) {
      List<FleetMap> maps = List.of(plan.mapFor(server, 7), plan.mapFor(server, 8));
      assertThat(maps).allMatch(map -> map.cells().size() <= FleetMap.MAX_CELLS);
      assertThat(maps.stream().flatMap(map -> contacts(map).stream()).distinct())
          .hasSize(cells - 1)
          .doesNotContain(server);
    }
  }

  @Test
  void aDeployOfAZoneThatWasJustCutDoesNotJoinItAgain() {
    ServerId server = inZones(1, 1).get(0);
    CellPlan cut = CellPlan.EMPTY.next(inZones(65, 1), 0);
    assertThat(CellPlan.EMPTY.next(inZones(64, 1), 0).mapFor(server, 0).parts()).isOne();
    assertThat(cut.mapFor(server, 0).parts()).isEqualTo(2);
    assertThat(cut.next(inZones(40, 1), 0).mapFor(server, 0).parts()).isEqualTo(2);
    assertThat(cut.next(inZones(30, 1), 0).mapFor(server, 0).parts()).isOne();
  }

  @Test
  void aNewServerIsToldOfASilentZoneForTenMinutes() {
    assertThat(serversAfterSilenceOf(590)).containsExactly(2, 0);
  }

  @Test
  void aZoneThatHasBeenSilentForOverTenMinutesLeavesTheMap() {
    assertThat(serversAfterSilenceOf(700)).containsExactly(2);
  }

  private static List<Integer> serversAfterSilenceOf(int seconds) {
    List<ServerId> all = inZones(3, 2);
    CellPlan lost = CellPlan.EMPTY.next(all.subList(0, 2), 0).next(all.subList(0, 1), 1);
    CellPlan joined = lost.next(List.of(all.get(0), all.get(2)), SECONDS.toNanos(seconds));
    return joined.mapFor(all.get(2), 0).cells().stream().map(Listing::servers).toList();
  }

  @Test
  void aCellWithNoZoneIsNeverCut() {
    List<ServerId> fleet = fleet(200, i -> "east");
    assertThat(CellPlan.EMPTY.next(fleet, 0).cellOf(fleet.get(0))).isEqualTo(fleet);
  }
}
