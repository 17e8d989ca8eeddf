package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a server asks for its pages to be sent elsewhere. */
class StallingServerTest {
  private final Cell cell = new Cell(1);
  private final List<Server> servers =
      Stream.of("a", "b", "c", "d").map(name -> cell.start(name, settings -> settings)).toList();

  @BeforeEach
  void join() {
    cell.join();
  }

  @Test
  void aServerThatKeepsStallingSaysSoUntilItHasStopped() {
    stall(servers.subList(0, 1), 5, 400 * MS);
    assertThat(stallingAlone()).containsExactly(servers.get(0));

    cell.time.pass(8 * SECOND);
    assertThat(stallingAlone()).isEmpty();
  }

  @Test
  void oneLongPauseIsNoReasonToSendPagesElsewhere() {
    stall(servers.subList(0, 1), 1, 10 * SECOND);
    assertThat(stallingAlone()).isEmpty();
  }

  @Test
  void noServerStepsAsideWhileMostOfItsCellStallsOrAsItRecovers() {
    for (int second = 0; second < 20; second++) {
      stall(second < 10 ? servers.subList(0, 3) : List.of(), 1, 400 * MS);
      assertThat(stallingAlone()).isEmpty();
    }
  }

  @Test
  void aStallingServerWhosePeersHaveDiedTakesPagesAgain() {
    stall(servers.subList(0, 1), 5, 400 * MS);
    servers.subList(1, 4).forEach(server -> server.host.kill());
    stall(servers.subList(0, 1), 3, 400 * MS);
    assertThat(stallingAlone()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 80, 400})
  void aServerThatKeepsStallingAddsFewFetches(int stallMillis) {
    assertThat(fetchesWithStallsOf(stallMillis * MS))
        .isLessThan(fetchesWithStallsOf(0) * 115 / 100);
  }

  /** Reads skewed keys in a new cell of four. One server is stalled for 40% of the time. */
  private static int fetchesWithStallsOf(long stallNanos) {
    Cell four = new Cell(1);
    Origin origin = four.addOrigin("stock");
    List<Server> all =
        Stream.of("a", "b", "c", "d").map(name -> four.start(name, settings -> settings)).toList();
    four.join();
    all.forEach(server -> server.fetchReplies.delay(4 * MS, 0));
    Random keys = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      if (step < 5000) {
        all.forEach(server -> server.fetches = 0);
      } else if (stallNanos > 0 && step * MS % (stallNanos * 5 / 2) < stallNanos) {
        all.get(0).host.pause();
      } else {
        all.get(0).host.resume(four.random);
      }
      all.get(step % all.size()).send(origin, "k" + (int) Math.pow(20_000, keys.nextDouble()));
      four.time.pass(MS);
    }
    return all.stream().mapToInt(server -> server.fetches).sum();
  }

  private void stall(List<Server> stalled, int times, long nanos) {
    for (int i = 0; i < times; i++) {
      stalled.forEach(server -> server.host.pause());
      cell.time.pass(nanos);
      stalled.forEach(server -> server.host.resume(cell.random));
      cell.time.pass(600 * MS);
    }
  }

  private List<Server> stallingAlone() {
    return servers.stream().filter(server -> server.engine.stallsAlone()).toList();
  }
}
