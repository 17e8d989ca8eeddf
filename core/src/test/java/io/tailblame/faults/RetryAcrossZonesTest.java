package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three servers, of which the first has its connections to the backend break. */
class RetryAcrossZonesTest {
  @Test
  void aPeerInItsOwnZoneFetchesForAServerWhoseConnectionsBreak() {
    assertThat(readsAmong(List.of("a1", "a2", "a3"))).containsOnly("v0");
  }

  @Test
  @ExpectedToFail(
      value = "a retry looks for a peer only in its own cell",
      withExceptions = AssertionError.class)
  void aPeerInAnotherZoneFetchesForAServerThatIsAloneInItsOwn() {
    assertThat(readsAmong(List.of("a1", "b1", "c1"))).containsOnly("v0");
  }

  /** A server's zone is the first letter of its name. */
  private static List<String> readsAmong(List<String> names) {
    Cell fleet = new Cell(1);
    Origin origin = fleet.addOrigin("prices");
    names.forEach(name -> fleet.start(name, settings -> settings).placeAmong(names));
    fleet.time.pass(3 * SECOND);
    Server cutOff = fleet.servers.get("a1");
    cutOff.broken = 1;
    return IntStream.range(0, 30).mapToObj(i -> cutOff.read(origin, "k" + i).content).toList();
  }
}
