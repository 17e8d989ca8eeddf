package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.allocator.model.Profile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code plan} says that a backend has borne, against what it can bear. */
class MostServedTest {
  private static final double CAPACITY = 480;

  private final VirtualFleet fleet = new VirtualFleet("reviews");
  private final VirtualFleet.Origin reviews = fleet.backend("reviews");

  @BeforeEach
  void giveTheBackendItsCapacity() {
    reviews.keys = Integer.MAX_VALUE;
    reviews.millis = 25;
    reviews.workers = 12;
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 8000})
  void aFloodInWhichAServerPausesShowsNoMoreThanTheBackendCanServe(int pauseMillis) {
    fleet.run(20);
    fleet.keysAPage = 4;
    fleet.run(20);
    fleet.pause("s3", pauseMillis);
    fleet.run(20);

    assertThat(profile().servedPerSecond()).isBetween(0.8 * CAPACITY, 1.03 * CAPACITY);
  }

  @Test
  void aLoadThatWasBorneSlowlyIsNotTakenForALargerOne() {
    reviews.workers = 0;
    double fetches = fleet.run(30).backends().get("reviews").fetchesPerSecond();
    reviews.millis = 100;
    fleet.run(30);

    assertThat(profile().servedPerSecond()).isBetween(0.9 * fetches, 1.15 * fetches);
  }

  private Profile profile() {
    return fleet.sizing().demands().get("reviews").profile();
  }
}
