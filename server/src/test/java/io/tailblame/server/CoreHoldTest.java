package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.internal.chores.Chores;
import io.tailblame.time.Scheduler;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreHoldTest {
  /** A thread whose times the test sets, and the clock of whatever watches it. */
  private static final class Watched implements CoreHold.Subject, Scheduler {
    boolean held;
    private CoreHold.Times times = new CoreHold.Times(0, 0);
    private long nowNanos;
    private Runnable due = () -> {};

    void pass(int periods, double running, double waiting) {
      for (int i = 0; i < periods; i++) {
        nowNanos += CoreHold.PERIOD_NANOS;
        times =
            new CoreHold.Times(
                times.ranNanos() + (long) (running * CoreHold.PERIOD_NANOS),
                times.waitedNanos() + (long) (waiting * CoreHold.PERIOD_NANOS));
        due.run();
      }
    }

    @Override
    public CoreHold.Times times() {
      return times;
    }

    @Override
    public void hold() {
      held = true;
    }

    @Override
    public void release() {
      held = false;
    }

    @Override
    public long nanos() {
      return nowNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      due = task;
      return () -> {};
    }
  }

  @ParameterizedTest
  @CsvSource({"0.25, 0.26", "0, 0", "0.8, 0"})
  void aLoopThatWaitsOrGetsNoTimeOrIsBusyIsLetGoAtOnceAndHeldAgainOnlyAfterACalm(
      double running, double waiting) {
    Watched loop = new Watched();
    CoreHold hold = new CoreHold(loop, loop, new Chores(() -> false));
    loop.pass(CoreHold.CALM_PERIODS, 0.25, 0.05);
    assertThat(loop.held).isTrue();

    loop.pass(1, running, waiting);
    assertThat(loop.held).isFalse();
    loop.pass(CoreHold.CALM_PERIODS - 1, 0.25, 0.05);
    assertThat(loop.held).isFalse();
    loop.pass(1, 0.25, 0.05);
    assertThat(loop.held).isTrue();

    hold.close();
    loop.pass(1, 0.25, 0.05);
    assertThat(loop.held).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheLoopStaysOnItsCoreThoughItStartsAThread() throws IOException {
    BitSet all = Affinity.of(0);
    assumeTrue(all.cardinality() > 1);
    try (Network network = new Network(Security.NONE, 1)) {
      KernelThread loop = KernelThread.of(network.firstLoop());
      assertThat(loop.times().ranNanos()).isNotNegative();
      loop.hold();
      var looked = new CompletableFuture<Void>();
      var childsCores = new CompletableFuture<BitSet>();
      Runnable child =
          () -> {
            looked.join();
            childsCores.complete(Affinity.of(0));
          };
      network.firstLoop().submit(() -> new Thread(child).start()).syncUninterruptibly();

      loop.hold();
      looked.complete(null);

      assertThat(childsCores.join()).isEqualTo(all);
      assertThat(loop.cores().cardinality()).isOne();
      loop.release();
      assertThat(loop.cores()).isEqualTo(all);
    }
  }
}
