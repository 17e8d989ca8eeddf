package io.tailblame.lab.sim;

import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.traffic.PageGenerator;

/** Runs scenarios with the product's default settings, in short steps. */
final class Simulations {
  private Simulations() {}

  static Setup setup(Scenario scenario, boolean pooled) {
    return setup(scenario, pooled, "tail-blame");
  }

  static Setup setup(Scenario scenario, boolean pooled, String policy) {
    AllocatorSettings settings = AllocatorSettings.of(scenario.goalNanos()).withPooling(pooled);
    return new Setup(
        policy,
        settings,
        1,
        ArenaStore::sizesOnly,
        each -> each,
        Prefetch.POLICY,
        VirtualTime.SHORT_STEP_NANOS);
  }

  static Summary run(Scenario scenario) {
    return run(scenario, true, 1);
  }

  static Summary run(Scenario scenario, boolean pooled, int threads) {
    return run(scenario, setup(scenario, pooled), threads);
  }

  static Summary run(Scenario scenario, Setup setup, int threads) {
    Timeline timeline = new Timeline(scenario);
    PageGenerator pages = new PageGenerator(scenario, timeline, 0, 1);
    return new Simulation(scenario, timeline, pages, setup, threads).run(window -> {});
  }
}
