package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.source.Position;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LinkPoolTest {
  private int timeouts;
  private int closed;
  @AutoClose private final LinkPool pool = new LinkPool(SilentLink::new);

  private final class SilentLink implements FetchThreads.Link {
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
}
