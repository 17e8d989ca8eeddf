package io.tailblame.lab.load;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Scores;
import io.tailblame.time.Clock;

/**
 * What the parts of one real-time run share. Any thread may call it.
 *
 * @param originNanos when the scenario began, on {@link Clock#SYSTEM}. The checker is given times
 *     on that clock, and the timeline and scores are given times since this one.
 * @param undisturbed the scores of the pages whose server no fault hit meanwhile
 * @param unfailed the scores of the pages in which no lookup failed
 */
public record Run(
    Scenario scenario,
    Timeline timeline,
    Checker checker,
    Scores scores,
    Scores undisturbed,
    Scores unfailed,
    WriteLog writes,
    long originNanos) {

  public Run(Scenario scenario, Timeline timeline, Checker checker, long originNanos) {
    this(
        scenario,
        timeline,
        checker,
        new Scores(scenario),
        new Scores(scenario),
        new Scores(scenario),
        new WriteLog(),
        originNanos);
  }

  public long elapsedNanos() {
    return Clock.SYSTEM.nanos() - originNanos;
  }

  /** Waits until a time in the scenario. */
  public void await(long nanos) throws InterruptedException {
    schedule().await(nanos);
  }

  public Schedule schedule() {
    return new Schedule(scenario, timeline, originNanos);
  }
}
