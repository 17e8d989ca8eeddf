package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Dating;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each backend's lease follows its own bound, and the deadlines of its round. */
class LeasesTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");

  private Server start(String name, long boundSeconds) {
    Server server =
        cell.start(
            name,
            each ->
                each.withFeed(null)
                    .withRefresh(false)
                    .withMaxStalenessNanos(boundSeconds * SECOND));
    cell.join();
    return server;
  }

  @Test
  void aLongDeadlineShortensLeasesOnlyInTheRoundsThatItsBackendIsIn() {
    Server server = start("a", 2);
    Origin slow = cell.addOrigin("slow");
    server.add(slow, each -> each.withDeadlineNanos(1500 * MS));
    server.read(origin, KEY);
    time.pass(SECOND);

    assertThat(server.read(origin, KEY).hit).isTrue();
    assertThat(server.send(List.of(new Read(origin, KEY), new Read(slow, KEY))).get(0).hit)
        .isFalse();
  }

  @Test
  void aLongerBoundKeepsAnEntryForThatLongLessTheDeadlineAndDrift() {
    Server server = start("a", 60);
    server.read(origin, KEY);

    time.pass(59_150 * MS);
    assertThat(server.peek(origin, KEY)).hasSize(1);
    time.pass(100 * MS);
    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @ParameterizedTest(name = "an asker at {0} s and a home at {1} s give {2}")
  @CsvSource({"2, 60, v1", "60, 2, v0"})
  void betweenServersTheAskersBoundCounts(long askers, long homes, String content) {
    Server asker = start("a", askers);
    start("b", homes).read(origin, KEY);
    origin.write(KEY);
    time.pass(10 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo(content);
  }

  @Test
  void aDropBarsAPeersOlderValueForTheWholeOfALongerBound() {
    Server asker = start("a", 60);
    start("b", 60).read(origin, KEY);
    time.pass(SECOND);
    origin.write(KEY);
    asker.drop(origin, KEY);
    time.pass(50 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  /** The lookup's thread is the first to wake, so the drop is still unread in a socket. */
  @Test
  void aServerThatWakesFromAPauseServesNoValueThatWasDroppedMeanwhile() {
    Server dropper = start("a", 60);
    Server home = start("b", 60);
    home.read(origin, KEY);
    home.host.pause();
    origin.write(KEY);
    dropper.drop(origin, KEY);
    time.pass(6 * SECOND);

    assertThat(home.peek(origin, KEY)).doesNotContain("v0");
  }

  @Test
  void aServerThatWakesServesNoValueThatItsFeedNamedMeanwhileThoughItsPeersAnswerFirst() {
    UnaryOperator<BackendSettings> aMinute = each -> each.withMaxStalenessNanos(60 * SECOND);
    cell.start("a", aMinute);
    Server home = cell.start("b", aMinute);
    cell.join();
    home.read(origin, KEY);
    home.host.pause();
    home.feedReplies.hold();
    origin.write(KEY);
    time.pass(6 * SECOND);
    home.host.resume(new Random(1));

    for (int step = 0; step < 19; step++) {
      time.pass(100 * MS);
      assertThat(home.peek(origin, KEY)).doesNotContain("v0");
    }
  }

  @Test
  void aShortenedBoundAppliesToTheEntriesThatAreHeld() {
    Server server = start("a", 60);
    server.read(origin, KEY);
    time.pass(10 * SECOND);

    server.engine.changeBackend(
        server.backend(origin).settings().withMaxStalenessNanos(2 * SECOND));

    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @Test
  void theLongestBoundDoesNotServeAKeptEntryBeforeItsFeedHasAnswered() {
    UnaryOperator<BackendSettings> aDay = each -> each.withMaxStalenessNanos(86_400 * SECOND);
    Server server = cell.start("a", aDay);
    cell.join();
    server.read(origin, KEY);

    Server next = cell.start("a", 1, server.stop(), aDay);

    assertThat(next.peek(origin, KEY)).isEmpty();
  }

  @Test
  void aRequestSaysHowOldItsValueMayBeAndAnOlderAnswerServesOnlyTheRestOfItsLease() {
    List<Long> maxAgesMillis = new ArrayList<>();
    Source replica =
        batch -> {
          maxAgesMillis.add(batch.maxAgeNanos() / MS);
          boolean willDo = batch.maxAgeNanos() >= SECOND;
          batch.answer(0, origin.value(KEY), willDo ? Dating.behind(SECOND, null) : Dating.CURRENT);
        };
    Server server =
        cell.start("a", each -> each.withSource(replica).withFeed(null).withRefresh(false));
    time.pass(5 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo("v0");
    time.pass(480 * MS);
    assertThat(server.peek(origin, KEY)).hasSize(1);
    time.pass(20 * MS);
    assertThat(server.peek(origin, KEY)).isEmpty();
    assertThat(server.sendFresh(origin, KEY).content).isEqualTo("v0");
    assertThat(maxAgesMillis).containsExactly(1490L, 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicasValueIsRenewedOnlyIfItsKeyHasNotChangedSinceItsPositionOrAge(boolean hasPosition) {
    AtomicReference<Position> replicated = new AtomicReference<>();
    Map<String, Value> rows =
        Map.of("still", origin.value("still"), "changed", origin.value("changed"));
    Source replica =
        batch ->
            batch.answer(
                0,
                rows.get(batch.keys().get(0).toString()),
                Dating.behind(SECOND, hasPosition ? replicated.get() : null));
    Server server = cell.start("a", each -> each.withSource(replica).withRefresh(false));
    time.pass(5 * SECOND);
    replicated.set(origin.log().head());
    origin.write("changed");
    time.pass(900 * MS);

    rows.keySet().forEach(key -> server.read(origin, key));
    time.pass(SECOND);

    assertThat(server.peek(origin, "still")).hasSize(1);
    assertThat(server.peek(origin, "changed")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDropReachesPeersWithinTwoSecondsEvenUnderALongerBound(boolean ofEverything) {
    Server server = start("a", 60);
    Server home = start("b", 60);
    home.read(origin, KEY);
    origin.write(KEY);

    server.drop(origin, ofEverything ? "{}*" : KEY);
    time.pass(2 * SECOND);

    assertThat(home.read(origin, KEY).content).isEqualTo("v1");
    time.pass(50 * SECOND);
    assertThat(home.peek(origin, KEY)).containsExactly("v1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{g}k", "{g}*", "{}*"})
  void aChangeThatTheFeedNamesShowsWithinTwoSecondsEvenUnderALongerBound(String change) {
    Server server = cell.start("a", each -> each.withMaxStalenessNanos(60 * SECOND));
    cell.join();
    server.read(origin, "{g}k");
    server.fetchReplies.hold();
    server.sendFresh(origin, "{g}k");
    time.pass(10 * MS);

    origin.writeUnannounced("{g}k");
    origin.announce(change);
    time.pass(2 * SECOND);

    assertThat(server.peek(origin, "{g}k")).isEmpty();
    server.fetchReplies.heal();
    time.pass(10 * MS);
    assertThat(server.peek(origin, "{g}k")).as("the fetch that it overtook").isEmpty();
  }

  private Server startWithFeed(String name) {
    Server server = cell.start(name, each -> each.withMaxStalenessNanos(60 * SECOND));
    cell.join();
    return server;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHomeWhoseFeedIsSilentGivesNoValueThatTheAskersFeedHasNamed(boolean askerHeldIt) {
    Server asker = startWithFeed("a");
    Server home = startWithFeed("b");
    (askerHeldIt ? asker : home).read(origin, KEY);
    home.feedReplies.hold();
    origin.write(KEY);
    time.pass(2 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v1");
  }

  @Test
  void aHomesEntryOutlastsASilenceOfEveryFeedUnderALongerBound() {
    Server asker = startWithFeed("a");
    Server home = startWithFeed("b");
    home.read(origin, KEY);
    asker.feedReplies.hold();
    home.feedReplies.hold();
    origin.write(KEY);
    time.pass(30 * SECOND);

    assertThat(asker.read(origin, KEY).content).isEqualTo("v0");
  }

  @Test
  void aResetEndsEntriesWithinTwoSecondsEvenUnderALongerBound() {
    Server server = startWithFeed("a");
    server.read(origin, KEY);

    origin.restart();
    time.pass(2 * SECOND);

    assertThat(server.peek(origin, KEY)).isEmpty();
  }
}
