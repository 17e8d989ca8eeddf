package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.internal.stats.Counter;
import org.jspecify.annotations.Nullable;

/** Averages a backend's load over longer than the allocator does, to give its {@link Profile}. */
final class Profiler {
  private static final double MEMORY_SECONDS = 20;
  private static final double LEAST_SECONDS = 10;

  /** A backend has not borne a load that lasted for much less than this. */
  private static final double BORNE_SECONDS = 10;

  private final Average lookups = new Average();
  private final Average fetches = new Average();
  private final Average fetchSeconds = new Average();
  private final Average answers = new Average();
  private double servedPerSecond;
  private double watchedSeconds;

  /**
   * Takes the answers that were counted in a stretch. The proof is a limit, since it is taken back
   * when a spell of unusually cheap answers ends.
   */
  void learnOfAnswers(double answered, double seconds, double provenPerSecond) {
    answers.add(answered / seconds, seconds, Average.kept(seconds, BORNE_SECONDS));
    if (watchedSeconds >= BORNE_SECONDS / 2) {
      servedPerSecond = Math.min(provenPerSecond, Math.max(servedPerSecond, answers.get()));
    }
  }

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
            servedPerSecond,
            model.speed.provenPerSecond(),
            model.speed.hasKnownCeiling(),
            model.homeBytes,
            model.copyBytes,
            model.homes.bands());
  }
}
