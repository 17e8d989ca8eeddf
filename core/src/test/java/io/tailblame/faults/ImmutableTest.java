package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.stats.Condition;
import io.tailblame.source.ChangeFeed;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A backend whose values are said never to change. */
class ImmutableTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");

  private final Server home = cell.start("b", ImmutableTest::immutable);

  private static BackendSettings immutable(BackendSettings settings) {
    return settings.withFeed(ChangeFeed.immutable());
  }

  @Test
  void aValueStaysCachedOnItsHomeOnAPeerAndThroughARestart() {
    Server server = cell.start("a", ImmutableTest::immutable);
    cell.join();
    server.read(origin, KEY);
    time.pass(600 * SECOND);
    Server next = cell.start("a", 1, server.stop(), ImmutableTest::immutable);
    cell.join();

    assertThat(List.of(home, next)).allMatch(each -> each.read(origin, KEY).hit);
    assertThat(home.fetches + server.fetches + next.fetches).isOne();
  }

  @Test
  void aServerThatWakesFromAPauseWaitsForDropsAndThenKeepsItsOtherValues() {
    Server dropper = cell.start("a", ImmutableTest::immutable);
    cell.join();
    home.read(origin, KEY);
    home.read(origin, "other");
    home.host.pause();
    cell.peerWire("a", "b").hold(); // Its link has to be dialled again.
    origin.writeUnannounced(KEY);
    dropper.drop(origin, KEY);
    time.pass(6 * SECOND);

    home.host.resume(cell.random);
    time.pass(SECOND / 2);
    assertThat(home.peek(origin, KEY)).doesNotContain("v0");

    cell.peerWire("a", "b").heal();
    time.pass(2 * SECOND);
    assertThat(home.peek(origin, KEY)).doesNotContain("v0");
    assertThat(home.peek(origin, "other")).containsExactly("v0");
  }

  @Test
  void notFoundEndsWithin2SecondsOfTheKeysFirstWrite() {
    Server server = cell.start("a", ImmutableTest::immutable);
    origin.delete(KEY);
    cell.join();
    assertThat(server.read(origin, KEY).content).isEqualTo(Origin.NOT_FOUND);

    origin.write(KEY);
    time.pass(2 * SECOND);

    assertThat(server.read(origin, KEY).content).isEqualTo("v2");
  }

  @Test
  void notFoundEndsAsSoonUnderALongerBound() {
    Server server = cell.start("a", each -> immutable(each).withMaxStalenessNanos(60 * SECOND));
    origin.delete(KEY);
    time.pass(SECOND);
    server.read(origin, KEY);

    time.pass(2 * SECOND);

    assertThat(server.peek(origin, KEY)).isEmpty();
  }

  @Test
  void notFoundFromAPeerEndsAsSoonUnderALongerBound() {
    Server asker = cell.start("a", each -> immutable(each).withMaxStalenessNanos(60 * SECOND));
    cell.join();
    origin.delete(KEY);
    asker.read(origin, KEY);

    origin.write(KEY);
    time.pass(2 * SECOND);

    assertThat(asker.read(origin, KEY).content).startsWith("v");
  }

  @Test
  void aSpotCheckCatchesAValueThatChanges() {
    cell.join();
    home.read(origin, KEY);
    origin.write(KEY);

    for (int step = 0; step < 300; step++) {
      home.peek(origin, KEY);
      time.pass(100 * MS);
    }

    assertThat(home.engine.measure().backends().get(origin.name).conditions())
        .containsKey(Condition.FEED_NOT_BELIEVED);
  }

  @Test
  void aServerWithARealFeedTakesNothingFromOneThatCallsTheBackendImmutable() {
    Server careful = cell.start("a", each -> each);
    cell.join();
    home.read(origin, KEY);
    origin.write(KEY);
    time.pass(3 * SECOND);

    assertThat(careful.read(origin, KEY).content).isEqualTo("v1");
  }
}
