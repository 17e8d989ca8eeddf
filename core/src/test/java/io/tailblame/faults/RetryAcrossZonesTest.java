package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Servers that cannot use a backend, among others that can. A zone is a name's first letter. */
class RetryAcrossZonesTest {
  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("prices");

  @Test
  void aPeerInItsOwnZoneFetchesForAServerWhoseConnectionsBreak() {
    start("a1", "a2", "a3").broken = 1;
    assertThat(reads()).containsOnly("v0");
  }

  @Test
  void aPeerInAnotherZoneFetchesForAServerThatIsAloneInItsOwn() {
    start("a1", "b1", "c1").broken = 1;
    assertThat(reads()).containsOnly("v0");
  }

  @Test
  void anotherZoneFetchesForAZoneWhoseConnectionsAllBreak() {
    assertThat(readsOnceZoneIsAiling(server -> server.broken = 1)).containsOnly("v0");
  }

  @Test
  void anotherZoneFetchesForAZoneWhoseFetchesVanish() {
    assertThat(readsOnceZoneIsAiling(server -> server.fetchRequests.lose(1))).containsOnly("v0");
  }

  @Test
  void aServerAloneInItsZoneHasAnotherZoneMakeAFreshReadThatItsOwnFetchIsTooOldFor() {
    Server alone = start("a1", "b1", "c1");
    alone.fetchReplies.delay(400 * MS, 0);
    alone.sendFresh(origin, "k");
    fleet.time.pass(10 * MS);
    Server.Read second = alone.sendFresh(origin, "k");
    fleet.time.pass(SECOND);
    assertThat(second.content).isEqualTo("v0");
    assertThat(second.tookNanos).isLessThan(200 * MS);
  }

  private List<String> readsOnceZoneIsAiling(Consumer<Server> fault) {
    Server asker = start("a1", "a2", "a3", "b1", "b2");
    List.of("a1", "a2", "a3").forEach(name -> fault.accept(fleet.servers.get(name)));
    List<Server.Read> reads = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      reads.addAll(asker.send(origin, "k" + i));
      fleet.time.pass(20 * MS);
    }
    fleet.time.pass(SECOND);
    return reads.stream().skip(50).map(read -> read.content).toList();
  }

  /** Returns the first. */
  private Server start(String... names) {
    for (String name : names) {
      fleet.start(name, settings -> settings).placeAmong(List.of(names));
    }
    fleet.time.pass(3 * SECOND);
    return fleet.servers.get(names[0]);
  }

  private List<String> reads() {
    Server asker = fleet.servers.get("a1");
    return IntStream.range(0, 30).mapToObj(i -> asker.read(origin, "k" + i).content).toList();
  }
}
