package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.Series;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Machine;
import io.tailblame.internal.store.Note;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/**
 * Pins the layout of a kept cache, with the memory that a killed server of that layout left. If a
 * change makes this fail, releases could misread each other's memory: raise {@code Annex.LAYOUT},
 * and only then run this once with {@code -Dlayout.record}.
 */
class KeptLayoutTest {
  private static final Path IMAGE = Path.of("src/test/resources/kept-layout.gz");
  private static final Path LAST_RELEASES_IMAGE = Path.of("src/test/resources/kept-by-0.9.0.gz");
  private static final String[] KEYS =
      IntStream.range(0, 100)
          .mapToObj(rank -> "{g" + rank % 10 + "}" + rank)
          .toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  /** Leaves every kind of entry, and a note on every topic but a dictionary. */
  private Machine runAndCrash() {
    origin.carriesValues = true;
    origin.paddingBytes = key -> key.endsWith("7") ? 700 : 0;
    Machine machine = new Machine(256 << 10);
    Server server = cell.start("a", 1, machine.start(), settings -> settings);
    Server peer = cell.start("b", settings -> settings);
    cell.join();
    peer.hearsNoDrops = true;
    origin.delete("{g0}0");
    time.pass(5 * SECOND);
    cell.servers.values().forEach(each -> each.send(origin, KEYS));
    time.pass(20 * SECOND);
    List.of("{g1}1", "{g2}2", "{g3}3").forEach(origin::writeUnannounced);
    origin.announce("{g1}1");
    origin.announce("{g2}*");
    server.drop(origin, "{g3}3");
    time.pass(SECOND);
    server.host.kill();
    return machine;
  }

  @Test
  void theMemoryThatAnEarlierBuildOfThisLayoutLeftIsTakenUp() throws IOException {
    Machine machine = runAndCrash();
    if (System.getProperty("layout.record") != null) {
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(IMAGE))) {
        out.write(machine.image());
      }
    }
    origin.write("{g4}4");
    ArenaStore store;
    try (InputStream in = new GZIPInputStream(Files.newInputStream(IMAGE))) {
      store = new Machine(in.readAllBytes()).start();
    }
    assertThat(store.inheritance().losses()).isEmpty();
    assertThat(store.inheritance().entries()).isEqualTo(KEYS.length - 1);

    Server back = cell.start("a", 1, store, settings -> settings);
    assertThat(back.engine.measure().backends().get("stock").get(Series.HOME_BYTES).sum())
        .isPositive();
    time.pass(SECOND);
    assertThat(back.peek(origin, KEYS)).as("until its peer is heard").isEmpty();
    cell.servers.get("b").hearsNoDrops = false;
    cell.join();
    time.pass(SECOND);

    assertThat(back.peek(origin, "{g1}1", "{g2}2", "{g3}3", "{g4}4")).doesNotContain("v0");
    assertThat(back.peek(origin, "{g0}0")).containsExactly(Origin.NOT_FOUND);
    String[] unchanged =
        IntStream.range(5, 100)
            .filter(it -> it % 10 != 2)
            .mapToObj(it -> KEYS[it])
            .toArray(String[]::new);
    assertThat(back.peek(origin, unchanged)).hasSize(unchanged.length).containsOnly("v0");
    assertThat(cell.servers.get("b").peek(origin, "{g3}3")).as("the kept drop").isEmpty();
  }

  @Test
  void theMemoryOfTheLastReleaseGivesItsDropsButNoEntry() throws IOException {
    runAndCrash();
    ArenaStore store;
    try (InputStream in = new GZIPInputStream(Files.newInputStream(LAST_RELEASES_IMAGE))) {
      store = new Machine(in.readAllBytes()).start();
    }
    assertThat(store.inheritance().losses()).isEmpty();

    Server back = cell.start("a", 1, store, settings -> settings);
    cell.servers.get("b").hearsNoDrops = false;
    cell.join();
    time.pass(SECOND);

    assertThat(back.engine.measure().backends().get("stock").count(Counter.REATTACHED)).isZero();
    assertThat(cell.servers.get("b").peek(origin, "{g3}3")).as("the kept drop").isEmpty();
  }

  @Test
  void theTopicsOfNotesKeepTheirPlaces() {
    assertThat(Note.Topic.values())
        .extracting(Enum::name)
        .containsExactly(
            "NAME",
            "DICTIONARY",
            "DEMAND",
            "PROOF",
            "GROUPS",
            "DROPS",
            "SAMPLES",
            "PEERS",
            "FETCHES");
  }
}
