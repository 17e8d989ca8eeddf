package io.tailblame.lab.load;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.time.Clock;
import java.util.concurrent.locks.LockSupport;

/**
 * A scenario that is playing in real time. Any thread may call it.
 *
 * @param originNanos when it began, on this process's {@link Clock#SYSTEM}
 */
public record Schedule(Scenario scenario, Timeline timeline, long originNanos) {
  public long elapsedNanos() {
    return Clock.SYSTEM.nanos() - originNanos;
  }

  /** Waits until a time in the scenario. */
  public void await(long nanos) throws InterruptedException {
    for (long left = nanos - elapsedNanos(); left > 0; left = nanos - elapsedNanos()) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
