package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.LookupException;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import org.junit.jupiter.api.Test;

/** Settings and deadlines that change while lookups are under way. */
class ChangeCasesTest {
  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings);
  private final BackendSettings settings = server.backend(origin).settings();

  @Test
  void aFetchInFlightOutlivesAnEditAndIsNotRepeated() {
    server.fetchReplies.delay(200 * MS, 0);
    Read before = server.send(origin, "k").get(0);
    time.pass(50 * MS);

    server.engine.changeBackend(settings.withMaxFetches(8));
    Read after = server.send(origin, "k").get(0);
    time.pass(200 * MS);

    assertThat(before.content).isEqualTo("v0");
    assertThat(after.content).isEqualTo("v0");
    assertThat(server.fetches).isEqualTo(1);
  }

  @Test
  void entriesOutliveNewLimits() {
    time.pass(SECOND);
    server.read(origin, "k");
    server.engine.changeBackend(settings.withMaxFetches(8));
    time.pass(5 * SECOND);
    server.read(origin, "k");
    assertThat(server.fetches).isEqualTo(1);
  }

  @Test
  void anEditCannotSwapTheSourceOrTheFeed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> server.engine.changeBackend(settings.withFeed(null)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> server.engine.changeBackend(settings.withSource(batch -> {})));
  }

  @Test
  void anEditedServerTakesNoValueFromAPeerThatIsNot() {
    String key = PeerCasesTest.keyWithHome("b", "a", "b");
    Server home = cell.start("b", settings -> settings);
    cell.join();
    home.read(origin, key);

    server.engine.removeBackend(origin.name);
    server.engine.addBackend(settings.withSource(settings.source().withDatasetPart("v2")));
    time.pass(SECOND);

    assertThat(server.read(origin, key).content).isEqualTo("v0");
    assertThat(server.fetches).isEqualTo(1);
  }

  @Test
  void aMissWithNoTimeLeftFailsAtOnceAndFetchesNothing() {
    Round round = server.engine.openPage().round();
    round.shortenDeadlines(settings.deadlineNanos());
    Miss miss = round.lookup(server.backend(origin), Key.of("k"), new HeapSink());
    round.send(() -> {});

    assertThat(miss.failure().kind()).isEqualTo(LookupException.Kind.OVERLOADED);
    time.pass(SECOND);
    assertThat(server.fetches).isZero();
  }
}
