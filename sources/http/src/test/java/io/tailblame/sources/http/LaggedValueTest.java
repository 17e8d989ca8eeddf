package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value from a service that has lagged, which may be 1.25 s behind as it is fetched. */
class LaggedValueTest {
  private static final Position FEED = new Position(7, 5);

  private long nowNanos;
  private final ServiceLog log = new ServiceLog(null, () -> nowNanos);

  @BeforeEach
  void lag() {
    assertThatThrownBy(() -> log.check(new Position(7, 4), 0, log.floorAt(FEED), FEED))
        .isInstanceOf(Refusal.class);
  }

  private boolean isAHitAfter(long millis) {
    nowNanos = MILLISECONDS.toNanos(millis);
    return !log.doubts(0);
  }

  @Test
  void isAHitAtFirst() {
    assertThat(isAHitAfter(100)).isTrue();
  }

  @Test
  void isNoHitOnceItCouldBePastTheBound() {
    assertThat(isAHitAfter(751)).isFalse();
  }

  @Test
  @ExpectedToFail("it is a hit for 750 ms, which leaves its page no time to wait")
  void butNotOnceAWaitOfTheDefaultDeadlineCouldPassTheBound() {
    assertThat(isAHitAfter(251)).isFalse();
  }
}
