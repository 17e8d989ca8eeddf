package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Misses of one key on server a, whose home is b. The cell judges each answer's freshness. */
class SharedAsksTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private Server asker;
  private Server home;

  private void start(UnaryOperator<BackendSettings> settings) {
    asker = cell.start("a", settings);
    home = cell.start("b", settings);
    cell.join();
  }

  private List<Read> sendEvery(long gapNanos, int pages) {
    List<Read> reads = new ArrayList<>();
    for (int page = 0; page < pages; page++) {
      reads.addAll(asker.send(origin, KEY));
      cell.time.pass(gapNanos);
    }
    return reads;
  }

  @Test
  void missesDuringOneFetchMakeOneAsk() {
    start(settings -> settings);
    home.fetchReplies.delay(100 * MS, 0);
    List<Read> reads = sendEvery(MS, 50);
    cell.time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    assertThat(asker.asksSent).isEqualTo(1);
  }

  @Test
  void aLookupAfterADropDoesNotTakeTheAnswerToAnEarlierAsk() {
    start(settings -> settings);
    home.fetchReplies.delay(100 * MS, 0);
    asker.send(origin, KEY);
    cell.time.pass(10 * MS);
    origin.write(KEY);
    asker.drop(origin, KEY);
    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aFreshReadDoesNotTakeTheAnswerToAnEarlierAsk() {
    start(settings -> settings);
    home.fetchReplies.delay(100 * MS, 0);
    asker.send(origin, KEY);
    cell.time.pass(10 * MS);
    origin.write(KEY);
    Read fresh = asker.sendFresh(origin, KEY);
    cell.time.pass(SECOND);
    assertThat(fresh.content).isEqualTo("v1");
  }

  @Test
  void aFollowerAsksTheHomeAgainIfTheValueWasFreshEnoughOnlyForItsLeader() {
    start(settings -> settings.withFeed(null).withRefresh(false));
    cell.peerWire("b", "a").delay(7 * MS, 0);
    int mixed = 0;
    for (long age = 1400 * MS; age < 1500 * MS; age += MS) {
      origin.write(KEY);
      cell.time.pass(2 * SECOND);
      home.read(origin, KEY);
      origin.write(KEY);
      cell.time.pass(age);
      List<Read> reads = sendEvery(MS, 7);
      cell.time.pass(SECOND);
      assertThat(reads).noneMatch(read -> read.content.equals(Read.FAILED));
      mixed += reads.get(0).content.equals(reads.get(6).content) ? 0 : 1;
    }
    assertThat(mixed).isPositive();
    assertThat(asker.fetches).isZero();
  }

  @Test
  void aFollowerAsksAgainOnceTheHomeHasGivenUpOnItsLeader() {
    start(settings -> settings);
    asker.fetchRequests.lose(1);
    home.fetchReplies.delay(480 * MS, 0);
    List<Read> reads = sendEvery(200 * MS, 2);
    cell.time.pass(SECOND);
    assertThat(reads).extracting(read -> read.content).containsExactly(Read.FAILED, "v0");
  }

  @Test
  void followersLeaveASilentHomeWithTheirLeader() {
    start(settings -> settings);
    home.host.pause();
    List<Read> reads = sendEvery(MS, 5);
    cell.time.pass(50 * MS);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }
}
