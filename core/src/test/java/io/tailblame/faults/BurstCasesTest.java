package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.Condition;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries that did not change are kept, and those that are lost come back gently. */
class BurstCasesTest {
  private static final String[] KEYS =
      IntStream.range(0, 200).mapToObj(i -> "key" + i).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings);

  @ParameterizedTest
  @ValueSource(ints = {10_000, 50_000, 200_000})
  void changesToOtherKeysDuringASlowFetchCostNoEntry(int changesASecond) {
    ChangeLog log = ChangeLog.origin(1, 64 << 20);
    server.feeds = unused -> log;
    server.fetchReplies.delay(300 * MS, 0);
    time.pass(SECOND);

    server.send(origin, KEYS);
    for (int ms = 0; ms < 1000; ms++) {
      for (int i = 0; i < changesASecond / 1000; i++) {
        log.append(Key.of("other " + ms + " " + i));
      }
      time.pass(MS);
    }
    time.pass(3 * SECOND);

    assertThat(server.send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void dropsOfOtherKeysDuringAFetchCostNoEntry() {
    server.fetchReplies.delay(300 * MS, 0);
    time.pass(SECOND);

    server.send(origin, KEYS);
    time.pass(100 * MS);
    IntStream.range(0, 10_000).forEach(i -> server.drop(origin, "other" + i));
    time.pass(3 * SECOND);

    assertThat(server.send(origin, KEYS)).allMatch(read -> read.hit);
  }

  @Test
  void noPageWaitsForAHotKeyAfterAReset() {
    server.fetchReplies.delay(100 * MS, 0);
    time.pass(SECOND);
    server.read(origin, "hot");
    time.pass(5 * SECOND);

    origin.restart();
    origin.write("hot");
    for (int read = 0; read < 60; read++) {
      assertThat(server.read(origin, "hot").hit).isTrue();
      time.pass(50 * MS);
    }

    assertThat(server.fetches).isEqualTo(2);
  }

  @Test
  void theOperatorIsToldOfARefillAndItsCauseWhileItLasts() {
    time.pass(SECOND);
    server.send(origin, KEYS);
    time.pass(SECOND);
    assertThat(conditions()).isEmpty();

    origin.log().restartAt(new Position(99, 0), "the table was truncated");
    for (int second = 0; second < 30; second++) {
      time.pass(SECOND);
      server.read(origin, KEYS[second]);
      assertThat(conditions().get(Condition.REFILLING)).contains("the table was truncated");
    }
    time.pass(25 * SECOND);

    assertThat(conditions()).isEmpty();
  }

  @Test
  void aResetWithNoReasonIsExplainedByItsPositions() {
    time.pass(SECOND);
    origin.restart();
    time.pass(SECOND);
    assertThat(conditions().get(Condition.REFILLING)).contains("new epoch");

    IntStream.range(0, 50_000).forEach(i -> origin.log().append(Key.of("other" + i)));
    time.pass(SECOND);
    assertThat(conditions().get(Condition.REFILLING)).contains("Keep a longer log");
  }

  private Map<Condition, String> conditions() {
    return server.engine.measure().backends().get(origin.name).conditions();
  }
}
