package io.tailblame.internal.stats;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class StripeTest {
  private static final int PAGES = 8;

  @Test
  void atMostOnePageWaitsForAHeldLockAndAllAreCounted() throws InterruptedException {
    Stripe stripe = new Stripe();
    Semaphore ended = new Semaphore(0);
    Runnable page =
        () -> {
          stripe.addPage(new long[] {1}, 3);
          ended.release();
        };

    synchronized (stripe) {
      for (int i = 0; i < PAGES; i++) {
        new Thread(page).start();
      }
      assertThat(ended.tryAcquire(PAGES - 1, 10, SECONDS)).isTrue();
    }
    ended.acquire();

    long[] totals = new long[LatencyScale.BUCKETS];
    stripe.movePagesTo(totals);
    assertThat(totals[3]).isEqualTo(PAGES);
  }
}
