package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.Observation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Each backend's model, and what they say of one another. */
public final class FleetModel {

  /**
   * Trust is whole if backends queue for a fifth of the time foreseen, since the guesses are wary.
   */
  private static final double WARINESS = 5;

  /** Trust halves once this much overload has been foreseen, and none has come. */
  private static final double PATIENCE_SECONDS = 0.2;

  private final Average pagesPerSecond = new Average();
  private final Average fillPerSecond = new Average();
  private Map<String, BackendModel> models = new TreeMap<>();

  public BackendModel of(String backend) {
    return models.computeIfAbsent(backend, unused -> new BackendModel());
  }

  /** Learns from an observation that has some pages in it, and looks ahead for these backends. */
  public FleetForecast learn(
      Observation observation, List<String> backends, Set<String> paced, double goalNanos) {
    if (observation.serversHeard() == observation.serversKnown()) {
      models.keySet().retainAll(backends);
    }
    double seconds = observation.seconds() * observation.coverage();
    double filled =
        observation.backends().values().stream().mapToDouble(observation::fillPerSecond).sum();
    fillPerSecond.add(filled, seconds, Average.kept(seconds, BackendModel.FILL_SECONDS));
    pagesPerSecond.add(
        observation.pages().perSecond(),
        seconds,
        Average.kept(seconds, BackendModel.RECENT_SECONDS));
    double turnoverSeconds = observation.capacityBytes() / fillPerSecond.get();
    observation
        .backends()
        .forEach(
            (name, backend) ->
                of(name)
                    .learn(backend, paced.contains(name), observation, goalNanos, turnoverSeconds));
    List<BackendModel> all = backends.stream().map(this::of).toList();
    sharePlainly(all, observation.capacityBytes());
    return new FleetForecast(
        goalNanos,
        observation.capacityBytes(),
        all.size(),
        pagesPerSecond.get(),
        observation.ageSeconds() + observation.seconds(),
        meanSlowdowns(all),
        novelty(all),
        trust(all));
  }

  public byte[] toBytes() {
    return LearnedCodec.toBytes(models);
  }

  public void restore(byte[] bytes) {
    models = LearnedCodec.fromBytes(bytes);
  }

  /** Backends were sized before this allocator came, for equal shares or for one shared cache. */
  private static void sharePlainly(List<BackendModel> all, double capacityBytes) {
    List<MarginalValue.Lot> lots = new ArrayList<>();
    for (BackendModel model : all) {
      double lookups = model.usualLookupsPerSecond.get();
      var misses = new MarginalValue(size -> lookups * model.fetchRatioAt(size * capacityBytes));
      lots.add(new MarginalValue.Lot(misses, 0, 1, 0));
    }
    double[] shared = MarginalValue.sell(lots, 1).sizes();
    for (int i = 0; i < shared.length; i++) {
      all.get(i).plainBytes = Math.max(shared[i], 1.0 / shared.length) * capacityBytes;
    }
  }

  private static double[] meanSlowdowns(List<BackendModel> all) {
    double[] mean = new double[SpellHistory.DEGREES];
    for (BackendModel model : all) {
      double[] history = model.slowdowns.history();
      Arrays.setAll(mean, degree -> mean[degree] + history[degree] / all.size());
    }
    return mean;
  }

  /**
   * The Good-Turing estimate: the part of all spells that were their backend's only one. The very
   * first is no evidence, and in its place stands half a spell at even odds.
   */
  private static double novelty(List<BackendModel> all) {
    double spells = 0;
    double lone = 0;
    for (BackendModel model : all) {
      spells += model.slowSpells();
      lone += Math.max(0, Math.min(model.slowSpells(), 2 - model.slowSpells()));
    }
    return (Math.max(0, lone - 1) + 0.25) / (Math.max(0, spells - 1) + 0.5);
  }

  private static double trust(List<BackendModel> all) {
    double seen = all.stream().mapToDouble(model -> model.queuedSeconds).sum();
    double foreseen = all.stream().mapToDouble(model -> model.foreseenSeconds).sum();
    return Math.min(1, (WARINESS * seen + PATIENCE_SECONDS) / (foreseen + PATIENCE_SECONDS));
  }
}
