package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.internal.stats.Counter;
import org.jspecify.annotations.Nullable;

/** Averages a backend's load over longer than the allocator does, to give its {@link Profile}. */
final class Profiler {
  private static final double MEMORY_SECONDS = 20;
  private static final double LEAST_SECONDS = 10;

  private final Average lookups = new Average();
  private final Average fetches = new Average();
  private final Average fetchSeconds = new Average();
  private double watchedSeconds;

  void learn(BackendObservation backend, double seconds) {
    double kept = Average.kept(seconds, MEMORY_SECONDS);
    watchedSeconds += seconds;
    lookups.add(backend.perSecond(Counter.LOOKUPS), seconds, kept);
    // An overloaded backend is wanted for more than it gets.
    double heldBack = backend.isPriced() ? backend.heldBackPerSecond() : 0;
    fetches.add(backend.perSecond(Counter.FETCHES) + heldBack, seconds, kept);
    double answered = backend.fetchLatency().perSecond();
    if (answered > 0) {
      fetchSeconds.add(
          backend.perSecond(Counter.FETCH_MICROS) / 1e6 / answered, answered * seconds, kept);
    }
  }

  @Nullable Profile profile(BackendModel model) {
    return watchedSeconds < LEAST_SECONDS
        ? null
        : new Profile(
            lookups.get(),
            fetches.get(),
            fetchSeconds.get(),
            model.speed.provenPerSecond(),
            model.speed.hasKnownCeiling(),
            model.homeBytes,
            model.copyBytes,
            model.homes.bands());
  }
}
