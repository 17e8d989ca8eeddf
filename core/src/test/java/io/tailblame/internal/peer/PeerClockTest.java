package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerClockTest {
  private final PeerClock clock = new PeerClock();
  private long nowNanos;
  private long aheadNanos;

  @ParameterizedTest
  @ValueSource(longs = {0, -5_000_000_000L, (1L << 41) - 20_000_000, Long.MAX_VALUE / 3})
  void onlyAQueueOnTheWayThereCountsHoweverTheClocksDiffer(long aheadNanos) {
    this.aheadNanos = aheadNanos;
    assertThat(queuedMillis(5, 5)).isZero();
    assertThat(queuedMillis(5, 200)).isZero();
    assertThat(queuedMillis(105, 5)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {-500, 500})
  void clocksThatDriftForHoursShowNoQueue(int partsAMillion) {
    while (nowNanos < HOURS.toNanos(2)) {
      assertThat(queuedMillis(5, 995)).isZero();
      aheadNanos += partsAMillion * 1000L;
    }
    assertThat(queuedMillis(105, 5)).isBetween(98L, 101L);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1000, 1000})
  void aClockThatLeapsShowsNoQueue(int millis) {
    queuedMillis(5, 5);
    aheadNanos += MILLISECONDS.toNanos(millis);
    assertThat(queuedMillis(5, 200)).isZero();
    assertThat(queuedMillis(105, 5)).isEqualTo(100);
  }

  @Test
  void aReplyWithNoStampIsLeftUnread() {
    ByteBuffer outcomes = ByteBuffer.allocate(9);
    assertThat(clock.queuedNanos(outcomes, 0, 1000)).isZero();
    assertThat(outcomes.position()).isZero();
  }

  private long queuedMillis(int thereMillis, int backMillis) {
    long sentNanos = nowNanos;
    nowNanos += MILLISECONDS.toNanos(thereMillis);
    Frame reply = new Frame();
    PeerClock.stamp(reply, nowNanos + aheadNanos);
    nowNanos += MILLISECONDS.toNanos(backMillis);
    ByteBuffer in = ByteBuffer.wrap(reply.array(), 0, reply.length());
    return Math.round(clock.queuedNanos(in, sentNanos, nowNanos) / 1e6);
  }
}
