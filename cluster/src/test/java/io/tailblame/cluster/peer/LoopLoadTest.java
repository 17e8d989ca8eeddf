package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.time.Clock;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LoopLoadTest {
  @Test
  void aServerTicksOnlyIfItWaitsForCores() {
    assertThat(LoopLoad.IDLE.tickNanos()).isZero();
    assertThat(new LoopLoad(0.9, 0.05).tickNanos()).isZero();
    assertThat(new LoopLoad(0.2, 0.3).tickNanos()).isEqualTo(MILLISECONDS.toNanos(4));
  }

  @Test
  void timeSpentWaitingForACoreCountsTowardBeingFull() {
    assertThat(new LoopLoad(0.85, 0).isFull()).isFalse();
    assertThat(new LoopLoad(0.5, 0.5).isFull()).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theMeterSeesItsThreadWork() {
    LoopMeter meter = new LoopMeter();
    long nowNanos = Clock.SYSTEM.nanos();
    meter.read(nowNanos);
    var threads = ManagementFactory.getThreadMXBean();
    long untilNanos = threads.getCurrentThreadCpuTime() + MILLISECONDS.toNanos(100);
    while (threads.getCurrentThreadCpuTime() < untilNanos) {
      Thread.onSpinWait();
    }

    LoopLoad load = meter.read(nowNanos + MILLISECONDS.toNanos(1000));

    assertThat(load.running()).isBetween(0.08, 0.5);
  }
}
