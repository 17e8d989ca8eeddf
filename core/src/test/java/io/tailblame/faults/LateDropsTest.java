package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Servers hear of a group's drop long after it was made. */
class LateDropsTest {
  private static final String[] KEYS =
      IntStream.range(0, 50).mapToObj(rank -> "{g}" + rank).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");
  private final Server dropper = cell.start("a", settings -> settings);
  private final Server holder = cell.start("b", settings -> settings);
  private final List<Wire> wires =
      Stream.of("b", "c")
          .flatMap(peer -> Stream.of(cell.peerWire("a", peer), cell.peerWire(peer, "a")))
          .toList();

  @BeforeEach
  void cacheTheKeysApartFromTheDropper() {
    wires.forEach(wire -> wire.lose(1));
    cell.join();
    time.pass(6 * SECOND);
    holder.send(origin, KEYS);
    time.pass(SECOND);
    List.of(KEYS).forEach(origin::writeUnannounced);
  }

  @ParameterizedTest(name = "dropped {0} times, before {1} other keys")
  @CsvSource({"1, 0", "2, 0", "1, 50000"})
  void valuesThatWereJustTakenFromAPeerEndToo(int times, int others) {
    for (int each = 0; each < times; each++) {
      dropper.drop(origin, "{g}*");
      time.pass(SECOND);
    }
    IntStream.range(0, others).forEach(key -> dropper.drop(origin, "other" + key));
    time.pass(10 * SECOND);
    Server newcomer = cell.start("c", settings -> settings);
    cell.join();
    time.pass(300 * MS);
    assertThat(newcomer.peek(origin, KEYS)).contains("v0");

    wires.forEach(Wire::heal);
    time.pass(300 * MS);

    assertThat(newcomer.peek(origin, KEYS)).doesNotContain("v0");
  }

  @Test
  void aServerThatWasSuspendedForLongerThanItHadRunHeedsTheDrop() {
    dropper.drop(origin, "{g}*");
    holder.host.suspendFor(60 * SECOND);
    holder.host.resume(cell.random);

    wires.forEach(Wire::heal);
    time.pass(SECOND);

    assertThat(holder.peek(origin, KEYS)).doesNotContain("v0");
  }
}
