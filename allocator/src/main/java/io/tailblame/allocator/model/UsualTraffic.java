package io.tailblame.allocator.model;

import java.util.function.DoubleUnaryOperator;

/**
 * A backend's mean lookups a second. A scan at a thousand times that would rule the mean for hours,
 * so once such a flood has passed, it counts as no more than the greatest surge that is forecast.
 */
final class UsualTraffic implements Inheritable {
  private static final double GREATEST_SURGE = SpellHistory.multiple(SpellHistory.DEGREES - 1);

  private final Average all = new Average();
  private final Average withoutFloods = new Average();

  /** Takes a stretch's lookups a second, and their mean over the last few seconds. */
  void add(double perSecond, double recentPerSecond, double seconds) {
    if (withoutFloods.isEmpty()) {
      withoutFloods.setTo(all);
    }
    double kept = Average.kept(seconds, BackendModel.USUAL_SECONDS);
    double most = all.isEmpty() ? perSecond : GREATEST_SURGE * Math.max(1, withoutFloods.get());
    all.add(perSecond, seconds, kept);
    withoutFloods.add(Math.min(most, perSecond), seconds, kept);
    if (recentPerSecond <= withoutFloods.get()) {
      all.setTo(withoutFloods);
    }
  }

  double get() {
    return all.get();
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    all.exchange(exchange);
  }
}
