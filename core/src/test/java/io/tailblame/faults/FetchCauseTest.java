package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.stats.FetchCause;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every fetch is counted under one cause. */
class FetchCauseTest {
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");

  @Test
  void aKeyThatTheFeedNamedIsFetchedForItsChange() {
    Server server = holdingTheKey(true);
    origin.write(KEY);

    assertNextFetchIsFor(server, FetchCause.CHANGE);
  }

  @Test
  void aKeyWithNoFeedIsFetchedForItsExpiry() {
    assertNextFetchIsFor(holdingTheKey(false), FetchCause.EXPIRY);
  }

  @Test
  void aKeyWithASilentFeedIsFetchedForItsExpiry() {
    Server server = holdingTheKey(true);
    server.feedReplies.hold();

    assertNextFetchIsFor(server, FetchCause.EXPIRY);
  }

  @Test
  void aFreshReadIsItsOwnCause() {
    Server server = holdingTheKey(true);
    server.sendFresh(origin, KEY);

    assertNextFetchIsFor(server, FetchCause.FRESH_READ);
  }

  @Test
  void aKeyThatWasRefusedToItsHomeIsFetchedAsARetry() {
    Server server = cell.start("a", settings -> settings);
    cell.start("b", settings -> settings).refused = 1;
    cell.join();

    server.read(origin, KEY);

    assertThat(causes(server)).isEqualTo(Map.of(FetchCause.RETRY, 1L));
  }

  @Test
  void keysThatDoNotFitAreFetchedAgainForTheirEviction() {
    Server server = holdingTheKey(true);
    int keys = 0;
    while (server.engine.measure().backends().get(origin.name).usage().entries() > keys * 0.8) {
      for (int i = 0; i < 1000; i++) {
        server.read(origin, "k" + keys++);
      }
    }
    assertThat(causes(server).getOrDefault(FetchCause.EVICTION, 0L)).isLessThan(keys / 100);

    for (int i = 0; i < keys; i++) {
      server.read(origin, "k" + i);
    }

    assertThat(causes(server).get(FetchCause.EVICTION)).isGreaterThan(keys / 8);
  }

  private Server holdingTheKey(boolean feed) {
    Server server = cell.start("a", settings -> feed ? settings : settings.withFeed(null));
    time.pass(SECOND);
    server.read(origin, KEY);
    return server;
  }

  private void assertNextFetchIsFor(Server server, FetchCause cause) {
    time.pass(3 * SECOND);
    server.read(origin, KEY);
    assertThat(causes(server)).isEqualTo(Map.of(FetchCause.FIRST_SIGHTING, 1L, cause, 1L));
  }

  private Map<FetchCause, Long> causes(Server server) {
    var counts = server.engine.measure().backends().get(origin.name);
    Map<FetchCause, Long> causes = new EnumMap<>(FetchCause.class);
    for (FetchCause cause : FetchCause.values()) {
      causes.put(cause, counts.count(cause.counter()));
    }
    causes.values().removeIf(count -> count == 0);
    assertThat(causes.values().stream().mapToLong(count -> count).sum()).isEqualTo(server.fetches);
    return causes;
  }
}
