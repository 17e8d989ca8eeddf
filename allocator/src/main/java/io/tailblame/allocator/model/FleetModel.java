package io.tailblame.allocator.model;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.PageKinds;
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
      Observation observation,
      List<String> backends,
      Set<String> paced,
      double goalNanos,
      PageKinds kinds) {
    if (observation.serversHeard() == observation.serversKnown()) {
      models.keySet().retainAll(backends);
    }
    double seconds = observation.seconds() * observation.coverage();
    double filled =
        observation.backends().values().stream().mapToDouble(observation::fillPerSecond).sum();
    fillPerSecond.add(filled, seconds, Average.kept(seconds, BackendModel.FILL_SECONDS));
    pagesPerSecond.add(
        observation.allPagesPerSecond(),
        seconds,
        Average.kept(seconds, BackendModel.RECENT_SECONDS));
    double turnoverSeconds = observation.capacityBytes() / fillPerSecond.get();
    Map<String, OwnDelay> shown = ownDelaysShown(observation);
    observation
        .backends()
        .forEach(
            (name, backend) ->
                of(name)
                    .learn(
                        name,
                        backend,
                        paced.contains(name),
                        shownByOthers(shown, name),
                        observation,
                        goalNanos,
                        kinds,
                        turnoverSeconds));
    // Each backend is priced against the others, so one bad number would spoil every price.
    models.values().removeIf(model -> !model.isSound());
    List<BackendModel> all = backends.stream().map(this::of).toList();
    return new FleetForecast(
        goalNanos,
        observation.capacityBytes(),
        all.size(),
        pagesPerSecond.get(),
        observation.ageSeconds() + observation.seconds(),
        meanSlowdowns(all),
        novelty(all),
        trust(all),
        all.stream()
            .filter(BackendModel::isVital)
            .noneMatch(
                model ->
                    model.speed.isQueueing() || model.speed.slowdown() >= SpellHistory.SEVERE));
  }

  private Map<String, OwnDelay> ownDelaysShown(Observation observation) {
    Map<String, OwnDelay> shown = new TreeMap<>();
    observation
        .backends()
        .forEach(
            (name, backend) ->
                of(name)
                    .speed
                    .ownDelayShownBy(backend.fetchLatency(), observation.seconds())
                    .ifPresent(delay -> shown.put(name, delay)));
    return shown;
  }

  private static OwnDelay shownByOthers(Map<String, OwnDelay> shown, String backend) {
    return shown.entrySet().stream()
        .filter(other -> !other.getKey().equals(backend))
        .map(Map.Entry::getValue)
        .reduce(OwnDelay::least)
        .orElse(OwnDelay.NONE);
  }

  public byte[] toBytes() {
    return LearnedCodec.toBytes(models);
  }

  public void restore(byte[] bytes) {
    models = LearnedCodec.fromBytes(bytes);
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
   * first is no evidence, and in its place stands half a spell, which by Laplace's rule is new with
   * a chance of n / (n + 1) among n backends.
   */
  private static double novelty(List<BackendModel> all) {
    double spells = 0;
    double lone = 0;
    for (BackendModel model : all) {
      spells += model.slowSpells();
      lone += Math.max(0, Math.min(model.slowSpells(), 2 - model.slowSpells()));
    }
    double prior = all.size() / (all.size() + 1.0);
    return (Math.max(0, lone - 1) + 0.5 * prior) / (Math.max(0, spells - 1) + 0.5);
  }

  private static double trust(List<BackendModel> all) {
    double seen = all.stream().mapToDouble(model -> model.queuedSeconds).sum();
    double foreseen = all.stream().mapToDouble(model -> model.foreseenSeconds).sum();
    return Math.min(1, (WARINESS * seen + PATIENCE_SECONDS) / (foreseen + PATIENCE_SECONDS));
  }
}
