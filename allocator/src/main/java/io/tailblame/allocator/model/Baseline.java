package io.tailblame.allocator.model;

import java.util.function.DoubleUnaryOperator;

/** A backend's usual latency, and what was proved of its throughput against that latency. */
final class Baseline implements Inheritable {
  double usualNanos;

  /** The logarithm of the usual 90th percentile over the 10th. */
  double usualSpread;

  double provenPerSecond;

  /** The throughput, when well, at which it last queued; or 0. */
  double queuedAtPerSecond;

  /** The backend's part of the median latency when raw throughput last raised the proof. */
  double provenAtNanos;

  /** How long the backend has lately been this fast, less how long it has since been faster. */
  double standingSeconds;

  Baseline copy() {
    var copy = new Baseline();
    copy.usualNanos = usualNanos;
    copy.usualSpread = usualSpread;
    copy.provenPerSecond = provenPerSecond;
    copy.queuedAtPerSecond = queuedAtPerSecond;
    copy.provenAtNanos = provenAtNanos;
    copy.standingSeconds = standingSeconds;
    return copy;
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    usualNanos = exchange.applyAsDouble(usualNanos);
    usualSpread = exchange.applyAsDouble(usualSpread);
    provenPerSecond = exchange.applyAsDouble(provenPerSecond);
    queuedAtPerSecond = exchange.applyAsDouble(queuedAtPerSecond);
  }
}
