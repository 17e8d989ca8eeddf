package io.tailblame.server.sidecar;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.tailblame.cluster.link.Network;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.stream.StreamSupport;

/**
 * Decides whether connections are spread over all the event loops, or gathered on the first. Any
 * thread may call it.
 *
 * <p>The links to peers are on the first loop, so a page that is served there wakes no other
 * thread, and finds more in the processor's cache. So they gather once one loop has had time to
 * spare for some seconds, and spread as soon as it has not. See journal/page-cost.md.
 */
public final class LoopPlacement {
  public static final long SAMPLE_NANOS = MILLISECONDS.toNanos(50);

  /** Only requests lead to samples, so a lull between two bursts counts as one. */
  public static final int QUIET_SAMPLES = 100;

  /** The share of a core past which pages would queue for one loop. */
  private static final double BUSY = 0.6;

  private final EventLoop first;
  private final LongSupplier cpuNanos;
  private volatile long sampledNanos;
  private volatile int quietSamples;
  private long sampledCpuNanos;

  /** Takes what tells the processor time that all the loops have used. */
  public LoopPlacement(EventLoop first, LongSupplier cpuNanos, long nowNanos) {
    this.first = first;
    this.cpuNanos = cpuNanos;
    this.sampledNanos = nowNanos;
  }

  @SuppressWarnings("deprecation") // Java 17 has only getId.
  static LoopPlacement of(Network network, long nowNanos) {
    ThreadMXBean bean = ManagementFactory.getThreadMXBean();
    long[] threads =
        StreamSupport.stream(network.loops().spliterator(), false)
            .map(loop -> loop.submit(() -> Thread.currentThread().getId()))
            .mapToLong(id -> id.syncUninterruptibly().getNow())
            .toArray();
    return new LoopPlacement(
        network.firstLoop(),
        () -> Arrays.stream(threads).map(bean::getThreadCpuTime).sum(),
        nowNanos);
  }

  /** Returns where a connection belongs, given its loop for when they are spread. */
  EventLoop loopFor(EventLoop own) {
    return quietSamples == QUIET_SAMPLES ? first : own;
  }

  void requested(long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      sample(nowNanos);
    }
  }

  /** A loop that is kept from its core uses little time, so a wait for it counts as load too. */
  void waited(long nanos) {
    if (nanos > 2 * AdmissionQueue.SLICE_NANOS) {
      spread();
    }
  }

  private synchronized void spread() {
    quietSamples = 0;
  }

  private synchronized void sample(long nowNanos) {
    long elapsedNanos = nowNanos - sampledNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      long usedNanos = cpuNanos.getAsLong();
      boolean quiet = usedNanos - sampledCpuNanos < BUSY * elapsedNanos;
      quietSamples = quiet ? Math.min(quietSamples + 1, QUIET_SAMPLES) : 0;
      sampledCpuNanos = usedNanos;
      sampledNanos = nowNanos;
    }
  }
}
