package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripsTest {
  @Test
  void aBusyCellsPeersAreNotTakenForSilent() {
    assertThat(patienceMillis(/* lateMillis= */ 6, 30, 50, 110)).isGreaterThan(150);
  }

  @Test
  void oneSlowPeerStandsOutEvenAtABusyServer() {
    assertThat(patienceMillis(/* lateMillis= */ 6, 1, 1, 110)).isLessThanOrEqualTo(60);
  }

  @Test
  void aPromptServerDoesNotLearnToWaitForASlowNetwork() {
    assertThat(patienceMillis(/* lateMillis= */ 0, 200)).isEqualTo(60);
  }

  private static long patienceMillis(long lateMillis, long... tripsMillis) {
    RoundTrips trips = new RoundTrips(() -> MILLISECONDS.toNanos(lateMillis));
    for (int i = 0; i < 1000; i++) {
      trips.add(MILLISECONDS.toNanos(tripsMillis[i % tripsMillis.length]));
    }
    return NANOSECONDS.toMillis(trips.patienceNanos());
  }
}
