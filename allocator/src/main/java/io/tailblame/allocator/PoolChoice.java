package io.tailblame.allocator;

import io.tailblame.internal.stats.Counter;
import java.util.function.DoubleUnaryOperator;

/**
 * Decides whether asking a key's home is worth the hop. It is not when homes almost never see a key
 * twice, or when the backend answers faster than a peer and has never queued. Neither can be seen
 * while the hop is skipped, so it is tried again now and then.
 */
final class PoolChoice implements Memory {
  private static final double TRIAL_SECONDS = 300;
  private static final double REST_SECONDS = 1800;
  private static final double WORTHLESS_REUSE = 0.02;

  private final Average peerHitRatio = new Average();
  private final Average hopNanos = new Average();
  private double triedSeconds;
  private double restSeconds;

  /** Takes an observation, with the part of home lookups that enough space would make hits. */
  void learn(BackendObservation backend, double seconds, double reuse, Speed speed) {
    if (restSeconds > 0) {
      restSeconds = Math.max(0, restSeconds - seconds);
      return;
    }
    double asks = backend.perSecond(Counter.PEER_ASKS);
    double hops = backend.perSecond(Counter.HOPS);
    double kept = Average.kept(seconds, TRIAL_SECONDS / 5);
    if (asks > 0) {
      peerHitRatio.add(backend.perSecond(Counter.PEER_HITS) / asks, asks * seconds, kept);
      triedSeconds += seconds;
    }
    if (hops > 0) {
      hopNanos.add(1000 * backend.perSecond(Counter.HOP_MICROS) / hops, hops * seconds, kept);
    }
    boolean worthless = Math.max(reuse, peerHitRatio.get()) < WORTHLESS_REUSE;
    boolean slower = speed.usualNanos() < hopNanos.get() / 2 && !speed.hasKnownCeiling();
    if (triedSeconds >= TRIAL_SECONDS && (worthless || slower)) {
      triedSeconds = 0;
      restSeconds = REST_SECONDS;
    }
  }

  boolean isWorthAHop() {
    return restSeconds == 0;
  }

  double hopNanos() {
    return hopNanos.get();
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    peerHitRatio.exchange(exchange);
    hopNanos.exchange(exchange);
    triedSeconds = exchange.applyAsDouble(triedSeconds);
    restSeconds = exchange.applyAsDouble(restSeconds);
  }
}
