package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a miss goes to its home, and when the cell is too busy for that to pay. */
class BusyCellTest {
  private static final int KEYS = 1000;

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private final Server asker = cell.start("a", settings -> settings);
  private final Server home = cell.start("b", settings -> settings);
  private int nextKey;

  @BeforeEach
  void join() {
    cell.join();
  }

  @Test
  void aBusyCellGivesUpMostHopsAndTakesThemBack() {
    assertThat(shareAsked()).isBetween(0.45, 0.55);

    cell.peerWire("b", "a").delay(0, 7 * MS);
    shareAsked();
    cell.peerWire("b", "a").delay(6 * MS, 8 * MS);
    shareAsked();
    assertThat(shareAsked()).isBetween(0.04, 0.2);

    cell.peerWire("b", "a").heal();
    shareAsked();
    assertThat(shareAsked()).isBetween(0.45, 0.55);
  }

  @Test
  void aSlowBackendKeepsItsHopsInABusyCell() {
    asker.fetchReplies.delay(50 * MS, 0);
    // With no peers, the home keeps every key that it reads.
    home.pool.setMembers(List.of());
    for (int key = 0; key < 3 * KEYS; key++) {
      home.read(origin, "k" + key);
    }
    shareAsked();

    cell.peerWire("b", "a").delay(0, 7 * MS);
    shareAsked();
    assertThat(shareAsked()).isBetween(0.45, 0.55);
  }

  @Test
  void aLongNetworkIsNotABusyOne() {
    cell.peerWire("b", "a").delay(6 * MS, 0);
    assertThat(shareAsked()).isBetween(0.45, 0.55);
  }

  /** Looks up new keys, half of them at home on the other server, and counts the asks. */
  private double shareAsked() {
    int before = asker.asksSent;
    List<Read> reads = new ArrayList<>();
    for (int i = 0; i < KEYS; i++) {
      reads.addAll(asker.send(origin, "k" + nextKey++));
      cell.time.pass(2 * MS);
    }
    cell.time.pass(SECOND);
    assertThat(reads).allMatch(read -> read.content.equals("v0"));
    return (asker.asksSent - before) / (double) KEYS;
  }
}
