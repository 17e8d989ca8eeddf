package io.tailblame.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.time.Clock;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PulseTest {
  @Test
  @Timeout(60)
  void standsStillWhileItsLoopIsHeldUpAndThenCatchesUp() throws Exception {
    try (Network network = new Network(Security.NONE, 1)) {
      EventLoop loop = network.loops().next();
      Pulse pulse = new Pulse(loop);
      Callable<Long> stall =
          () -> {
            long beganNanos = Clock.SYSTEM.nanos();
            Thread.sleep(50);
            assertThat(pulse.notBeforeNanos()).isLessThan(beganNanos);
            return Clock.SYSTEM.nanos();
          };
      long endedNanos = loop.submit(stall).get();
      while (loop.submit(pulse::notBeforeNanos).get() < endedNanos) {
        Thread.sleep(1);
      }
    }
  }
}
