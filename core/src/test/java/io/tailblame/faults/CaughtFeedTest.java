package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.engine.BackendSettings;
import io.tailblame.source.Batch;
import io.tailblame.source.ForwardingSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The source of a1 catches the feed. A first letter names a cell. */
class CaughtFeedTest {
  private static final String[] KEYS =
      IntStream.range(0, 100).mapToObj(rank -> "k" + rank).toArray(String[]::new);

  private final Cell fleet = new Cell(1);
  private final Time time = fleet.time;
  private final Origin origin = fleet.addOrigin("prices");
  private boolean caught;

  @Test
  void aZoneThatHasYetToHearGivesNoOldValue() {
    start(settings -> settings, "a1", "b1", "b2", "b3");
    server("a1").tellsNoVerdicts = true;

    omitWritesAndCatchTheFeed();

    assertThat(read("a1")).containsOnly("v1");
  }

  @Test
  void aPeerThatHasYetToHearGivesNoOldValueWithATimeToLive() {
    start(settings -> settings.withSource(this::answerForADay), "a1", "a2");
    server("a1").tellsNoVerdicts = true;

    omitWritesAndCatchTheFeed();

    assertThat(read("a1")).containsOnly("v1");
  }

  @Test
  void aFleetThatHasHeardStillFetchesEachKeyOnce() {
    start(settings -> settings, "a1", "a2", "b1", "b2", "b3");
    omitWritesAndCatchTheFeed();
    fleet.servers.values().forEach(server -> server.fetches = 0);

    fleet.servers.keySet().forEach(name -> assertThat(read(name)).containsOnly("v1"));

    assertThat(fleet.servers.values().stream().mapToInt(server -> server.fetches).sum())
        .isEqualTo(KEYS.length);
  }

  @Test
  void theEndOfAVerdictRevivesNoValueThoughTheFeedHasNeverAnswered() {
    start(
        it -> it.withFeed(since -> new CompletableFuture<>()).withMaxStalenessNanos(3600 * SECOND),
        "a1",
        "a2");
    omitWritesAndCatchTheFeed();

    caught = false;
    time.pass(10 * SECOND);

    assertThat(read("a2")).containsOnly("v1");
    time.pass(10 * SECOND);
    assertThat(server("a2").peek(origin, KEYS)).hasSameSizeAs(KEYS);
  }

  private void answerForADay(Batch batch) {
    for (int index = 0; index < batch.keys().size(); index++) {
      String key = batch.keys().get(index).toString();
      batch.answerExpiring(index, origin.value(key), 86_400 * SECOND);
    }
  }

  private void start(UnaryOperator<BackendSettings> settings, String... names) {
    for (String name : names) {
      fleet
          .start(name, it -> name.equals("a1") ? catching(settings.apply(it)) : settings.apply(it))
          .placeAmong(List.of(names));
    }
    time.pass(8 * SECOND);
    assertThat(read("a1")).containsOnly("v0");
  }

  private BackendSettings catching(BackendSettings settings) {
    return settings.withSource(
        new ForwardingSource(settings.source()) {
          @Override
          public boolean distrustsFeed() {
            return caught;
          }
        });
  }

  private void omitWritesAndCatchTheFeed() {
    List.of(KEYS).forEach(origin::writeUnannounced);
    caught = true;
    time.pass(3 * SECOND);
  }

  private List<String> read(String name) {
    List<Server.Read> reads = server(name).send(origin, KEYS);
    time.pass(100 * MS);
    return reads.stream().map(read -> read.content).toList();
  }

  private Server server(String name) {
    return fleet.servers.get(name);
  }
}
