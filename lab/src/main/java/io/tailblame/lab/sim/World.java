package io.tailblame.lab.sim;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Scores;
import org.jspecify.annotations.Nullable;

/** What every part of one simulation shares. */
final class World {
  final Scenario scenario;
  final Timeline timeline;
  final Setup setup;
  final VirtualTime time = new VirtualTime();
  final Scores scores;
  final Checker checker;

  /** Leaves out the pages of servers that a fault hit. Null if the scenario has no such fault. */
  final @Nullable Scores healthyScores;

  /** Runs what no fault touches: the backends' logic, the faults themselves and the observers. */
  final Host outside = new Host(time);

  /** The backend of the miss that ended last, which blocked any page that ends with it. */
  @Nullable SimBackend lastWaitedFor;

  World(Scenario scenario, Timeline timeline, Setup setup) {
    this.scenario = scenario;
    this.timeline = timeline;
    this.setup = setup;
    scores = new Scores(scenario);
    boolean healthy =
        timeline.spells(Effect.RESTART_SERVERS).isEmpty()
            && timeline.spells(Effect.PAUSE_SERVERS).isEmpty();
    healthyScores = healthy ? null : new Scores(scenario);
    checker =
        new Checker(
            scenario.backends().stream().map(BackendSpec::name).toList(),
            scenario.deadlineNanos(),
            0);
  }

  long nanos() {
    return time.nanos();
  }
}
