package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What disks save when half of each zone is lost. A server's zone is its name's first letter. */
class ReservesTest {
  private static final String[] KEYS =
      IntStream.range(0, 400).mapToObj(rank -> "{g}k" + rank).toArray(String[]::new);
  private static final String[] HOT_KEYS =
      IntStream.range(0, 20).mapToObj(rank -> "hot" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("facets");
  private final List<Box> fleet =
      IntStream.range(0, 18).mapToObj(i -> new Box(cell, "abc".charAt(i % 3) + "" + i)).toList();
  private final List<Box> lost = fleet.subList(0, 9);
  private final List<Box> survivors = fleet.subList(9, 18);

  @BeforeEach
  void start() {
    List<String> names = fleet.stream().map(box -> box.name).toList();
    fleet.forEach(box -> box.start(1, each -> each, server -> server.placeAmong(names)));
    time.pass(5 * SECOND);
  }

  /** Every server hits often, but only one reads the keys, so the rest have no copies of them. */
  private void fill() {
    for (int round = 0; round < 300; round++) {
      fleet.forEach(box -> box.server.send(origin, HOT_KEYS));
      read(lost.get(0));
      fleet.forEach(box -> box.server.engine.measure()); // As for a report.
    }
  }

  private List<Read> read(Box box) {
    List<Read> reads = box.server.send(origin, KEYS);
    time.pass(200 * MS);
    return reads;
  }

  private void loseHalf() {
    lost.forEach(Box::cutPower);
    survivors.forEach(box -> lost.forEach(gone -> box.server.pool.unreachable(gone.name)));
    time.pass(3 * SECOND);
  }

  private int fetches() {
    return survivors.stream().mapToInt(box -> box.server.fetches).sum();
  }

  @Test
  void keysWhoseHomesAreAllLostAreReadFromReserves() {
    fill();
    loseHalf();
    int before = fetches();

    assertThat(read(survivors.get(0))).allMatch(read -> read.content.startsWith("v0"));

    assertThat(fetches() - before).isLessThan(KEYS.length / 20);
    assertThat(survivors.stream().mapToLong(Box::diskHits).sum()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"keys", "a group", "a drop"})
  void aReserveEndsWithItsKey(String toldBy) {
    fill();
    for (String key : KEYS) {
      origin.writeUnannounced(key);
    }
    switch (toldBy) {
      case "keys" -> List.of(KEYS).forEach(origin::announce);
      case "a group" -> origin.announce("{g}*");
      default -> List.of(KEYS).forEach(key -> lost.get(0).server.drop(origin, key));
    }
    time.pass(500 * MS);
    loseHalf();

    assertThat(read(survivors.get(0))).allMatch(read -> read.content.startsWith("v1"));
  }

  @Test
  void aBackendThatSeldomHitsGetsNoReserves() {
    read(lost.get(0));
    time.pass(60 * SECOND);

    assertThat(fleet.stream().mapToLong(box -> box.count(Counter.TAKEN_FROM_PEERS)).sum()).isZero();
  }
}
