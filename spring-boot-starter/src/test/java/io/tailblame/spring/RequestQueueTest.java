package io.tailblame.spring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server that begins two requests in each millisecond of virtual time. */
class RequestQueueTest {
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private final RequestQueue watched = new RequestQueue(queue::add, queue::size);
  private long nowMillis;
  private int begun;
  private long longestToldMillis;
  private long lastToldMillis;
  private long lastWaitedMillis;

  @Test
  void aQueueThatKeepsGrowingHasItsWaitTold() {
    run(3000, 3);

    assertThat(lastWaitedMillis).isGreaterThan(900);
    assertThat(lastToldMillis).isBetween(lastWaitedMillis - 10, lastWaitedMillis);
  }

  @Test
  void aBurstThatTakesSecondsToDrainIsNoOverload() {
    run(300, 20);
    run(6000, 1);

    assertThat(queue).isEmpty();
    assertThat(longestToldMillis).isZero();
  }

  @Test
  void aFixedNumberOfClientsIsNoOverload() {
    run(100, 12);
    run(10_000, 2);

    assertThat(lastWaitedMillis).isEqualTo(500);
    assertThat(longestToldMillis).isZero();
  }

  @Test
  void aBurstAfterAnOverloadHasEndedIsServed() {
    run(3000, 3);
    run(4500, 1);
    longestToldMillis = 0;

    run(300, 20);
    run(6000, 1);

    assertThat(longestToldMillis).isZero();
  }

  private void run(int millis, int arrivalsInEach) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
      long arrivedMillis = nowMillis;
      IntStream.range(0, arrivalsInEach).forEach(i -> queue.add(() -> begin(arrivedMillis)));
      for (begun = 0; begun < 2 && !queue.isEmpty(); ) {
        queue.remove().run();
      }
    }
  }

  private void begin(long arrivedMillis) {
    begun++;
    lastWaitedMillis = nowMillis - arrivedMillis;
    lastToldMillis = NANOSECONDS.toMillis(watched.waitedNanos(MILLISECONDS.toNanos(nowMillis)));
    longestToldMillis = Math.max(longestToldMillis, lastToldMillis);
    assertThat(lastToldMillis).isLessThanOrEqualTo(lastWaitedMillis);
  }
}
