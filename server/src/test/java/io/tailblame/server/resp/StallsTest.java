package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.RawClient;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a miss with a deadline of 500 ms fails, in virtual time, after the server has stalled. */
class StallsTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0, 0, 449, late",
    "0, 0, 0, 450, -TIMEOUT backend slow: no answer within the deadline",
    "0, 5000, 0, 449, late",
    "100, 80, 0, 339, late",
    "100, 80, 0, 340, -TIMEOUT backend slow: no answer in 340 ms",
    "25, 25, 0, 449, late",
    "100, 80, 2000, 449, late",
    "900, 900, 0, 249, late",
    "900, 900, 0, 250, -TIMEOUT backend slow: no answer in 250 ms"
  })
  void aMissFailsEarlierOnlyAfterRepeatedStallsAndKeepsHalfItsTime(
      long firstMillis, long secondMillis, long calmMillis, long fetchMillis, String reply)
      throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      for (long stallMillis : new long[] {firstMillis, secondMillis}) {
        client.call("GET", "reviews:1");
        rig.time.pause(Duration.ofMillis(stallMillis).plusNanos(Stalls.PROBE_NANOS));
        rig.time.advance(Duration.ZERO);
      }
      rig.time.advance(Duration.ofMillis(calmMillis));

      rig.slow.hold();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      rig.time.advance(Duration.ofMillis(fetchMillis));
      rig.slow.release();

      assertThat(client.read()).asString().startsWith(reply);
    }
  }
}
