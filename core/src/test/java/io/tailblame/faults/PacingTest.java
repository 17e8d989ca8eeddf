package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.faults.Server.Read;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server with a fetch budget sends what the budget allows at once, and holds back the rest. */
class PacingTest {
  private static final long FETCH_NANOS = 50 * MS;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings);
  private int keys;
  private int policies;

  @BeforeEach
  void slowTheBackend() {
    time.pass(SECOND);
    server.fetchReplies.delay(FETCH_NANOS, 0);
  }

  @Test
  void keepsToAFractionOfAFetchAndWhatItSendsIsQuick() {
    List<Read> reads = new ArrayList<>();
    for (int second = 0; second < 20; second++) {
      limit(0.5f);
      reads.addAll(pagesFor(SECOND, 1));
    }

    assertThat(server.fetches).isBetween(190, 210);
    assertThat(reads).filteredOn(PacingTest::isQuick).hasSizeGreaterThan(185);
  }

  @Test
  void holdsBackPagesWithManyMissesFirstAndWhole() {
    List<Read> single = new ArrayList<>();
    List<Read> triple = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      limit(1);
      triple.addAll(pagesFor(20 * MS, 3));
      single.addAll(pagesFor(20 * MS, 1));
    }

    assertThat(single).filteredOn(PacingTest::isQuick).hasSizeGreaterThan(70);
    assertThat(triple).filteredOn(PacingTest::isQuick).isEmpty();
  }

  @Test
  void aServerWhosePagesAllHaveSeveralMissesStillUsesItsBudget() {
    for (int second = 0; second < 10; second++) {
      limit(1);
      pagesFor(SECOND, 2);
    }

    assertThat(server.fetches).isBetween(150, 210);
  }

  @Test
  void aKeyThatASecondPageWantsGoesAhead() {
    limit(0.1f);
    pagesFor(400 * MS, 1);
    Read first = server.send(origin, "hot").get(0);
    pagesFor(200 * MS, 1);
    assertThat(first.content).isEqualTo(Read.WAITING);

    assertThat(server.read(origin, "hot")).matches(PacingTest::isQuick);
    assertThat(first.content).isEqualTo("v0");
  }

  @Test
  void aKeyThatWasRefusedIsFetchedForTheNextPageThatWantsIt() {
    limit(0.1f);
    pagesFor(SECOND, 1);
    Read first = server.send(origin, "hot").get(0);
    time.pass(100 * MS);
    assertThat(first.content).isEqualTo(Read.FAILED);

    assertThat(server.read(origin, "hot")).matches(PacingTest::isQuick);
  }

  @Test
  void aPeersRepeatedAsksDoNotTakeTheTurnsOfFreshOnes() {
    Server asker = cell.start("b", settings -> settings);
    cell.join();
    List<Read> reads = new ArrayList<>();
    while (reads.size() < 500) {
      String key = "k" + keys++;
      if (server.pool.isHome(Key.of(key))) {
        limit(1);
        reads.addAll(asker.send(origin, key));
        time.pass(20 * MS);
      }
    }

    assertThat(server.fetches).isBetween(190, 210);
    assertThat(reads).filteredOn(PacingTest::isQuick).hasSizeGreaterThan(185);
  }

  @Test
  void whatWasHeldBackIsFetchedOnceTheBudgetIsLifted() {
    limit(0.1f);
    List<Read> reads = pagesFor(200 * MS, 1);
    assertThat(server.fetches).isLessThan(3);
    server.engine.apply(new Policy(new PolicyVersion(++policies, "c", 0), Allocation.SHARED));
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aBudgetThatNoControllerRenewsLapses() {
    limit(0.1f);
    assertThat(pagesFor(4 * SECOND, 1)).filteredOn(PacingTest::isQuick).hasSizeLessThan(20);
    time.pass(2 * SECOND);

    List<Read> reads = pagesFor(SECOND, 1);
    time.pass(SECOND);
    assertThat(reads).allMatch(PacingTest::isQuick);
  }

  @Test
  void aBudgetThatComesAsAnOutageEndsDoesNotProlongIt() {
    server.fetchReplies.delay(1700 * MS, 0);
    pagesFor(2 * SECOND, 1);
    server.fetchReplies.delay(MS, 0);
    limit(0.7f);
    pagesFor(1700 * MS, 1);

    assertThat(pagesFor(SECOND, 1)).allMatch(PacingTest::isQuick);
  }

  @Test
  void aDebtFromAVerySlowSpellIsSoonRepaid() {
    server.fetchReplies.delay(1700 * MS, 0);
    limit(2);
    pagesFor(20 * MS, 1);
    time.pass(4 * SECOND);
    limit(2);
    pagesFor(20 * MS, 20);
    assertThat(server.fetches).isEqualTo(21);
    server.fetchReplies.delay(MS, 0);
    time.pass(1700 * MS);
    limit(2);
    time.pass(1600 * MS);

    assertThat(pagesFor(SECOND, 1)).allMatch(PacingTest::isQuick);
  }

  @Test
  void aBackendThatAnswersAtOnceHasNoQueueToShorten() {
    server.fetchReplies.delay(2 * MS, 0);
    pagesFor(20 * MS, 1);
    limit(0.1f);

    assertThat(pagesFor(2 * SECOND, 8)).allMatch(PacingTest::isQuick);
  }

  @Test
  void noLookupFailsToShortenAWaitOfUnderATenthOfTheDeadline() {
    server.fetchReplies.delay(30 * MS, 0);
    pagesFor(60 * MS, 1);
    limit(0.1f);
    List<Read> reads = pagesFor(3 * SECOND, 8);
    time.pass(SECOND);

    assertThat(reads).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aDrainedQueueIsNotFloodedWithAllThatWasHeldBack() {
    limit(0.1f);
    server.fetchReplies.delay(30 * MS, 0);
    IntStream.range(0, 200).forEach(i -> server.send(origin, "k" + i));
    time.pass(70 * MS);
    assertThat(server.fetches).isBetween(2, 15);

    time.pass(400 * MS);
    assertThat(server.fetches).isEqualTo(200);
  }

  private static boolean isQuick(Read read) {
    return read.content.equals("v0") && read.tookNanos < FETCH_NANOS + 5 * MS;
  }

  private void limit(float budget) {
    Allocation allocation = Allocation.SHARED.withFetchBudgets(Map.of(origin.name, budget));
    server.engine.apply(new Policy(new PolicyVersion(++policies, "c", 0), allocation));
  }

  /** Sends a page of new keys every 20 ms. */
  private List<Read> pagesFor(long nanos, int misses) {
    List<Read> reads = new ArrayList<>();
    for (long passed = 0; passed < nanos; passed += 20 * MS) {
      String[] page = IntStream.range(0, misses).mapToObj(i -> "k" + keys++).toArray(String[]::new);
      reads.addAll(server.send(origin, page));
      time.pass(20 * MS);
    }
    return reads;
  }
}
