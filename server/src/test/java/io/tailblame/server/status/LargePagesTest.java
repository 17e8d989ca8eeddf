package io.tailblame.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pages with many misses arrive at random, at a service that takes a request for each key. */
class LargePagesTest {
  private final VirtualFleet fleet = new VirtualFleet(1 << 20, "a");
  private final VirtualFleet.Origin backend = fleet.backend("a");
  private double lookupsPerSecond = 500;

  @BeforeEach
  void missMostLookups() {
    backend.keys = Integer.MAX_VALUE;
    backend.unbatched = true;
    List.of("s1", "s2", "s3").forEach(fleet::start);
  }

  private void sendPagesOf(int keys) {
    fleet.keysAPage = keys;
    fleet.sendAtRandom(() -> lookupsPerSecond / keys);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 80, 0.6, 0",
    "8, 80, 1, 0",
    "16, 40, 1, 0",
    "16, 40, 0.2, 0.2",
    "48, 80, 0.6, 0",
    "48, 40, 0.2, 0.2",
    "100, 40, 1, 0",
    "300, 80, 0.6, 0",
    "300, 40, 0.2, 0.2"
  })
  void aBackendWithNoQueueHasNoPageRefused(
      int keys, int millis, double sigma, double secondPeakPart) {
    backend.millis = millis;
    backend.sigma = sigma;
    backend.secondPeakPart = secondPeakPart;
    sendPagesOf(keys);

    fleet.run(60);

    assertThat(fleet.missedLookups).isGreaterThan(10_000);
    assertThat(fleet.refusedLookups).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16})
  void aSurgeIsStillFoundAndMostOfTheBackendsWorkMeetsTheGoal(int keys) {
    checkSurgeOfPagesOf(keys);
  }

  @Test
  @ExpectedToFail(
      value = "a few such pages fill the backend, so the queue is long before it is found",
      withExceptions = AssertionError.class)
  void mostOfTheBackendsWorkMeetsTheGoalInASurgeOfPagesThatEachOutnumberItsWorkers() {
    checkSurgeOfPagesOf(48);
  }

  @ParameterizedTest
  @CsvSource({"16, 32", "8, 48", "8, 72"})
  void aSurgeIsFoundThoughItsQueueIsInTheServerBehindBusyConnections(int workers, int keys) {
    checkSurgeThrough64Connections(workers, keys);
  }

  @Test
  void aSurgeIsFoundThoughTheBackendHasNearlyAWorkerForEachConnection() {
    checkSurgeThrough64Connections(40, 32);
  }

  private void checkSurgeThrough64Connections(int workers, int keys) {
    backend.millis = 40;
    backend.sigma = 0.3;
    backend.workers = workers;
    backend.connections = 64;
    fleet.start("s1");
    List.of("s2", "s3").forEach(fleet::silence);
    double ceiling = workers / 0.042;
    lookupsPerSecond = 0.6 * ceiling;
    sendPagesOf(keys);
    fleet.run(25);
    lookupsPerSecond *= 7.5;
    fleet.run(4);
    long before = fleet.wholeLookups;

    fleet.run(12);

    assertThat((fleet.wholeLookups - before) / (12 * ceiling)).isGreaterThan(0.6);
  }

  private void checkSurgeOfPagesOf(int keys) {
    backend.millis = 20;
    backend.workers = 16;
    int ceiling = 800;
    sendPagesOf(keys);
    fleet.run(20);
    long before = fleet.missedLookups - fleet.slowLookups;

    lookupsPerSecond *= 5;
    fleet.run(10);

    assertThat(fleet.missedLookups - fleet.slowLookups - before)
        .isGreaterThan(10 * ceiling * 85 / 100);
  }
}
