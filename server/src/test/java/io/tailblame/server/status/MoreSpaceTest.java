package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What twice the space is said to save, against a fleet that has it. */
class MoreSpaceTest {
  private static final long CACHE_BYTES = 4 << 20;

  @ParameterizedTest
  @CsvSource({"2000, 40", "3000, 60", "3000, 120", "6000, 600"})
  void theForecastIsNearWhatATwinSaves(int keys, int seconds) {
    BackendStatus small = run(CACHE_BYTES, keys, seconds);
    BackendStatus large = run(2 * CACHE_BYTES, keys, seconds);

    double saved = 1 - large.fetchesPerSecond() / small.fetchesPerSecond();
    assertThat(small.cutAtTwiceTheSpace()).isCloseTo(saved, within(0.1));
  }

  @ParameterizedTest
  @ValueSource(ints = {960, 1020, 1200})
  void theForecastHoldsSteadyWhenTheKeysNearlyFit(int keys) {
    var fleet = new VirtualFleet(1 << 20, "reviews");
    fleet.backend("reviews").keys = keys;
    double before = fleet.run(400).backends().get("reviews").cutAtTwiceTheSpace();

    for (int second = 0; second < 120; second++) {
      double cut = fleet.run(1).backends().get("reviews").cutAtTwiceTheSpace();
      assertThat(cut).isCloseTo(before, within(0.05));
      before = cut;
    }
  }

  @Test
  void noMoveSaysThatSpaceHelpsABackendWhoseRowSaysThatItDoesNot() {
    var fleet = new VirtualFleet("reviews", "stock");
    fleet.backend("reviews").keys = 1500;
    fleet.backend("reviews").millis = 60;
    for (int second = 0; second < 150; second++) {
      FleetStatus status = fleet.run(1);

      assertThat(status.moves())
          .filteredOn(move -> status.backends().get(move.backend()).moreSpace().equals("no"))
          .noneMatch(move -> move.reason().contains("cuts its fetches"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 6000, 20000})
  void aCacheThatHasJustFilledDoesNotSayThatMoreSpaceWouldNotHelp(int keys) {
    var fleet = new VirtualFleet(1 << 20, "reviews");
    fleet.backend("reviews").keys = keys;
    fleet.run(5);
    List<String> onceFull =
        Stream.generate(() -> fleet.run(1).backends().get("reviews"))
            .limit(60)
            .filter(backend -> backend.heldBytes() > 0.95 * (1 << 20))
            .map(BackendStatus::moreSpace)
            .toList();

    assertThat(onceFull).doesNotContain("no").last().asString().startsWith("yes");
  }

  @Test
  void aBackendThatHasStoppedFetchingIsNotSaidToNeedSpace() {
    var fleet = new VirtualFleet(1 << 20, "reviews");
    fleet.backend("reviews").keys = 3000;
    assertThat(fleet.run(100).backends().get("reviews").moreSpace()).startsWith("yes");
    fleet.backend("reviews").keys = 100;

    assertThat(Stream.generate(() -> fleet.run(1).backends().get("reviews")).limit(60))
        .filteredOn(backend -> backend.fetchesPerSecond() == 0)
        .isNotEmpty()
        .allSatisfy(backend -> assertThat(backend.moreSpace()).isEqualTo("no"));
  }

  @Test
  void aBackendWhoseFeedIsSilentIsNotSaidToNeedSpace() {
    var fleet = new VirtualFleet(1 << 20, "reviews");
    fleet.reopen("reviews", settings -> settings.withFeed(since -> new CompletableFuture<>()));
    fleet.backend("reviews").keys = 3000;

    assertThat(fleet.run(100).backends().get("reviews").moreSpace()).isEqualTo("unknown");
  }

  @Test
  void aShareThatShrinksWithRoomToSpareIsNotSaidToCostFetches() {
    var fleet = new VirtualFleet("reviews", "stock");
    fleet.backend("stock").keys = 50;
    List<String> reasons =
        Stream.generate(() -> fleet.run(1))
            .limit(100)
            .flatMap(status -> status.moves().stream())
            .filter(move -> move.backend().equals("stock") && move.to() < move.from())
            .filter(move -> move.to() > 0.1)
            .map(FleetStatus.Move::reason)
            .toList();

    assertThat(reasons).isNotEmpty().noneMatch(reason -> reason.contains("its fetches"));
  }

  private static BackendStatus run(long cacheBytes, int keys, int seconds) {
    var fleet = new VirtualFleet(cacheBytes, "reviews");
    fleet.backend("reviews").keys = keys;
    return fleet.run(seconds).backends().get("reviews");
  }
}
