package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Tier;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hops that a server saves at no cost in fetches, in two cells of two servers. */
class SavedHopsTest {
  private static final List<String> NAMES = List.of("a1", "a2", "b1", "b2");
  private static final int KEYS_A_PAGE = 400;

  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("ads");
  private int keysMade;

  SavedHopsTest() {
    NAMES.forEach(name -> fleet.start(name, settings -> settings).placeAmong(NAMES));
    fleet.time.pass(3 * SECOND);
  }

  @Test
  void keysThatTheirCellSeldomHasSkipItsHomeAndAreStillFetchedOnce() {
    assertThat(partStoppingInCell()).isGreaterThan(0.4);

    readNewKeys(40, /* byBoth= */ false);

    assertThat(partStoppingInCell()).isLessThan(0.33);
    String[] keys = newKeys();
    NAMES.forEach(name -> read(name, keys));
    assertThat(NAMES.stream().mapToLong(name -> count(name, Counter.FETCHES)).sum())
        .isEqualTo(keysMade);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyStopThereAgainOnceTheCellsServersShareKeysThatTheFleetHas(boolean wereShared) {
    readNewKeys(40, /* byBoth= */ wereShared);
    assertThat(partStoppingInCell()).isLessThan(0.33);

    for (int page = 0; page < 40; page++) {
      String[] keys = newKeys();
      read("b1", keys);
      read(page % 2 == 0 ? "a1" : "a2", keys);
      read(page % 2 == 0 ? "a2" : "a1", keys);
    }

    assertThat(partStoppingInCell()).isGreaterThan(0.4);
  }

  @Test
  void keysThatAreOftenFetchedSkipTheirCellsHomeThoughItHasHalfOfThem() {
    readNewKeys(30, /* byBoth= */ true);

    assertThat(partStoppingInCell()).isLessThan(0.33);
  }

  @Test
  void keysThatTheirCellSeldomHasSkipItsHomeWhileAnotherServerIsSilent() {
    readNewKeys(40, /* byBoth= */ false);
    fleet.servers.get("b1").host.pause();
    read("a1", newKeys());

    assertThat(partStoppingInCell()).isLessThan(0.42);
  }

  @Test
  void anAskThatGoesStraightIsReportedAsItsMissesFirstHop() {
    readNewKeys(40, /* byBoth= */ false);
    long before = firstHops();

    read("a1", newKeys());

    // Half of the keys are at home on a1, and so make no first hop.
    assertThat(firstHops() - before).isGreaterThan(KEYS_A_PAGE * 4 / 10);
  }

  @Test
  void aKeyThatSkipsItsCellsHomeIsServedPromptlyWhenItsFleetHomeHangs() {
    readNewKeys(40, /* byBoth= */ false);
    fleet.servers.get("b1").host.pause();

    assertThat(read("a1", newKeys())).allMatch(read -> read.tookNanos < 40 * MS);
  }

  @Test
  void aFullServerKeepsEverySmallCopyOnlyWhileItIsBusy() {
    Partition ballast = fleet.servers.get("a1").engine.store().open("ballast");
    for (int key = 0; !ballast.isFull(); key++) {
      ballast.write(Key.of("k" + key), Value.wrap(new byte[3000]), 1, Tier.HOME);
    }
    assertThat(partHeldAfterOneRead()).isLessThan(0.75);

    readNewKeys(60, /* byBoth= */ false);

    assertThat(partHeldAfterOneRead()).isGreaterThan(0.75);
  }

  /** Returns the part of a1's misses that ask a2. Half have their home there. */
  private double partStoppingInCell() {
    long before = count("a2", Counter.HOME_LOOKUPS);
    read("a1", newKeys());
    return (count("a2", Counter.HOME_LOOKUPS) - before) / (double) KEYS_A_PAGE;
  }

  private long firstHops() {
    return NAMES.stream()
        .mapToLong(
            name -> count(name, Counter.HOME_LOOKUPS) - count(name, Counter.FLEET_HOME_LOOKUPS))
        .sum();
  }

  private double partHeldAfterOneRead() {
    String[] keys = newKeys();
    read("a1", keys);
    long before = count("a1", Counter.HITS);
    read("a1", keys);
    return (count("a1", Counter.HITS) - before) / (double) KEYS_A_PAGE;
  }

  private void readNewKeys(int pages, boolean byBoth) {
    for (int page = 0; page < 2 * pages; page++) {
      String[] keys = newKeys();
      read(page % 2 == 0 ? "a1" : "a2", keys);
      if (byBoth) {
        read(page % 2 == 0 ? "a2" : "a1", keys);
      }
    }
  }

  private List<Read> read(String server, String[] keys) {
    List<Read> reads = fleet.servers.get(server).send(origin, keys);
    fleet.time.pass(40 * MS);
    assertThat(reads).allMatch(read -> "v0".equals(read.content));
    return reads;
  }

  private String[] newKeys() {
    return IntStream.range(0, KEYS_A_PAGE).mapToObj(i -> "k" + keysMade++).toArray(String[]::new);
  }

  private long count(String server, Counter counter) {
    return fleet.servers.get(server).engine.measure().backends().get("ads").count(counter);
  }
}
