package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import io.tailblame.policy.PageKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backend that answers nothing fails its misses at once, and is tried in the background. */
class SilentBackendTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("reviews");
  private final List<Server> servers = new ArrayList<>();
  private int keys;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void missesFailAtOnceAndFewAreFetched(int count) {
    start(count);
    silence(servers);
    miss(2 * SECOND);
    int before = fetches();

    List<Read> reads = miss(5 * SECOND);
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals(Read.FAILED));
    assertThat(reads)
        .filteredOn(read -> read.tookNanos > 20 * MS)
        .hasSizeLessThan(reads.size() / 50);
    assertThat(fetches() - before).isBetween(5 * count, 5 * 21 * count);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void missesAreServedAMomentAfterItIsBack(int count) {
    start(count);
    silence(servers);
    miss(5 * SECOND);
    servers.forEach(server -> server.fetchRequests.heal());
    miss(200 * MS);

    assertThat(miss(SECOND)).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void theFirstMissesAfterALullAreNotFailedByOldNews() {
    start(1);
    silence(servers);
    miss(3 * SECOND);
    servers.get(0).fetchRequests.heal();
    time.pass(1100 * MS);

    List<Read> reads = new ArrayList<>(servers.get(0).send(origin, "first"));
    reads.addAll(servers.get(0).send(origin, "second"));
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aServerThatAloneIsCutOffStillHasItsMissesServedByPeers() {
    start(4);
    silence(servers.subList(0, 1));
    miss(2 * SECOND);

    List<Read> reads = miss(5 * SECOND);
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aPageThatCanOutwaitTheSilenceSoFarIsNotFailed() {
    start(1);
    servers.get(0).fetchReplies.delay(900 * MS, 0);
    miss(750 * MS);
    PageKind patient = PageKind.of("checkout", SECOND).withDeadlineNanos(1500 * MS);

    Read read = servers.get(0).send(patient, List.of(new Read(origin, "patient"))).get(0);
    time.pass(2 * SECOND);

    assertThat(read.content).isEqualTo("v0");
  }

  private void start(int count) {
    for (int i = 0; i < count; i++) {
      servers.add(cell.start("s" + i, same -> same));
    }
    cell.join();
    miss(2 * SECOND);
  }

  private static void silence(List<Server> some) {
    some.forEach(server -> server.fetchRequests.lose(1));
  }

  private int fetches() {
    return servers.stream().mapToInt(server -> server.fetches).sum();
  }

  /** Has each server miss a hundred new keys a second. */
  private List<Read> miss(long nanos) {
    List<Read> reads = new ArrayList<>();
    for (long passed = 0; passed < nanos; passed += 10 * MS) {
      servers.forEach(server -> reads.addAll(server.send(origin, "k" + keys++)));
      time.pass(10 * MS);
    }
    return reads;
  }
}
