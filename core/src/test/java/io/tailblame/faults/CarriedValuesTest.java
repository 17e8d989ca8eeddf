package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.internal.stats.Counter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes carry their new values. */
class CarriedValuesTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("prices");

  private final Server server = cell.start("a", each -> each.withRefresh(false));
  private final Server home = cell.start("b", each -> each.withRefresh(false));

  @BeforeEach
  void holdTheKey() {
    origin.carriesValues = true;
    cell.join();
    server.read(origin, KEY);
    time.pass(SECOND);
  }

  private List<String> heldLater() {
    time.pass(3 * SECOND);
    return Stream.of(server, home).flatMap(each -> each.peek(origin, KEY).stream()).toList();
  }

  @Test
  void aHomeAndACopyTakeTheLatestValueWithNoFetch() {
    origin.write(KEY);
    origin.write(KEY);

    assertThat(heldLater()).containsExactly("v2", "v2");
    assertThat(server.fetches + home.fetches).isOne();
    assertThat(server.asksSent).isOne();
  }

  @Test
  void aKeyThatIsNotHeldIsNotStored() {
    origin.write("other");
    time.pass(SECOND);

    assertThat(home.peek(origin, "other")).isEmpty();
  }

  @Test
  void anOlderValueThatComesLateIsAPlainChange() {
    Value old = origin.value(KEY);
    origin.write(KEY);
    time.pass(SECOND);

    origin.announce(KEY, old);

    assertThat(heldLater()).isEmpty();
  }

  @Test
  void aValueIsNotTakenBesideAChangeThatCarriesNone() {
    origin.write(KEY);
    origin.delete(KEY);

    assertThat(heldLater()).isEmpty();
  }

  @Test
  void aValueDoesNotReviveAnEntryThatHasMissedALaterWrite() {
    origin.writeUnannounced(KEY);
    Value late = origin.value(KEY);
    origin.delete(KEY);
    time.pass(500 * MS);

    origin.announce(KEY, late);

    assertThat(heldLater()).isEmpty();
  }

  @Test
  void aValueDoesNotUndoADrop() {
    origin.write(KEY);
    origin.writeUnannounced(KEY);
    server.drop(origin, KEY);

    assertThat(heldLater()).isEmpty();
  }

  @Test
  void otherBytesUnderTheSameVersionAreAPlainChange() {
    long version = origin.value(KEY).version();
    origin.writeUnannounced(KEY);

    origin.announce(KEY, origin.value(KEY).withVersion(version));

    assertThat(heldLater()).isEmpty();
  }

  @Test
  void anEntryWithNoVersionTakesNoValue() {
    origin.carriesValues = false;
    home.sendFresh(origin, "plain");
    time.pass(SECOND);
    origin.carriesValues = true;

    origin.write("plain");
    time.pass(3 * SECOND);

    assertThat(home.peek(origin, "plain")).isEmpty();
  }

  @Test
  void aSlowFetchDoesNotReplaceTheValueThatOvertookIt() {
    home.fetchReplies.hold();
    home.sendFresh(origin, KEY);
    time.pass(10 * MS);
    origin.write(KEY);
    time.pass(300 * MS);

    home.fetchReplies.heal();

    assertThat(heldLater()).containsExactly("v1", "v1");
  }

  @Test
  void aSpotCheckCatchesAFeedThatCarriesOtherBytesThanAFetchGives() {
    Value old = origin.value(KEY);
    origin.writeUnannounced(KEY);
    origin.announce(KEY, old.withVersion(origin.value(KEY).version()));

    for (int step = 0; step < 300; step++) {
      home.peek(origin, KEY);
      time.pass(100 * MS);
    }

    assertThat(home.engine.measure().backends().get(origin.name).count(Counter.OMITTED_CHANGES))
        .isPositive();
  }
}
