package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LinkPoolTest {
  private int timeouts;
  private int closed;
  @AutoClose private final LinkPool pool = new LinkPool(SilentLink::new);

  private class SilentLink implements FetchThreads.Link {
    @Override
    public boolean alive() {
      timeouts++;
      return false;
    }

    @Override
    public void close() {
      closed++;
    }

    @Override
    public void fetch(Job job) {
      throw new AssertionError("a silent link was used");
    }

    @Override
    public boolean straysFrom(@Nullable Position feed) {
      return false;
    }
  }

  @Test
  void idleLinksThatWereDroppedTogetherCostOneTimeout() throws Exception {
    for (int i = 0; i < 4; i++) {
      pool.connectSpare();
    }

    assertThat(pool.takeIdle(null)).isNull();
    assertThat(timeouts).isEqualTo(1);
    assertThat(closed).isEqualTo(4);
  }

  @Test
  void aBlindLinkIsReplacedThoughOneNewConnectionHangs() throws Exception {
    var dials = new AtomicInteger();
    var hang = new CountDownLatch(1);
    var firstClosed = new CountDownLatch(1);
    var blindPool =
        new LinkPool(
            () -> {
              int dial = dials.incrementAndGet();
              if (dial == 2) {
                hang.await();
              }
              return new BlindLink(dial == 1 ? firstClosed : new CountDownLatch(1));
            });
    try {
      blindPool.connectSpare();

      assertThat(firstClosed.await(10, SECONDS)).isTrue();
      assertThat(blindPool.hasAnyOpen()).isTrue();
    } finally {
      hang.countDown();
      blindPool.close();
    }
  }

  private final class BlindLink extends SilentLink {
    private final CountDownLatch whenClosed;

    BlindLink(CountDownLatch whenClosed) {
      this.whenClosed = whenClosed;
    }

    @Override
    public boolean isBlind() {
      return true;
    }

    @Override
    public void close() {
      whenClosed.countDown();
    }
  }
}
