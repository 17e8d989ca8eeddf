package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ten servers look at one backend, in virtual time. Each asks every 20 ms. */
class StalledLoginsTest {
  private static final long MILLI = 1_000_000;
  private static final long PERIOD_NANOS = 900 * MILLI;

  private record Login(Runnable end, long endsNanos) {}

  private final List<Lookout<String>> servers = new ArrayList<>();
  private final List<Login> underWay = new ArrayList<>();
  private long nowNanos;
  private int logins;

  /** The backend takes logins one at a time, and each keeps it busy for this long. */
  private long workNanos = 10 * MILLI;

  private long travelNanos;
  private long busyUntilNanos;

  StalledLoginsTest() {
    for (int i = 0; i < 10; i++) {
      servers.add(new Lookout<>(() -> nowNanos, this::begin, PERIOD_NANOS, PERIOD_NANOS, () -> ""));
      pass(80);
    }
    pass(3000);
  }

  private void begin(Runnable look) {
    logins++;
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + workNanos;
    underWay.add(new Login(look, busyUntilNanos + travelNanos));
  }

  /** Returns how often a server had no look that was recent enough. */
  private int pass(int millis) {
    int lapses = 0;
    for (int i = 0; i < millis; i += 20) {
      nowNanos += 20 * MILLI;
      List<Login> ended = underWay.stream().filter(it -> it.endsNanos() <= nowNanos).toList();
      underWay.removeAll(ended);
      ended.forEach(it -> it.end().run());
      for (Lookout<String> server : servers) {
        var unused = server.latest();
        lapses += server.doubts(nowNanos) ? 1 : 0;
      }
    }
    return lapses;
  }

  private void stall(int millis) {
    busyUntilNanos = nowNanos + millis * MILLI;
    pass(millis);
  }

  @Test
  void aBackendWithRoomForOnlyTwiceTheUsualLoginsCatchesUpAfterAStall() {
    workNanos = 45 * MILLI;
    stall(6000);
    pass(9000);

    assertThat(pass(60_000)).isZero();
  }

  @Test
  void aStalledBackendGetsNoMoreLoginsThanOneThatIsWell() {
    logins = 0;
    pass(9000);
    int usual = logins;
    busyUntilNanos = nowNanos + 60_000 * MILLI;
    pass(3000);

    logins = 0;
    pass(9000);

    assertThat(logins).isCloseTo(usual, withinPercentage(10));
  }

  @Test
  void looksAtADistantBackendOverlapAgainSoonAfterAStall() {
    travelNanos = 900 * MILLI;
    pass(3000);
    assertThat(pass(10_000)).isZero();

    stall(6000);
    pass(9000);

    assertThat(pass(10_000)).isZero();
  }
}
