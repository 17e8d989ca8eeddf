package io.tailblame.allocator.plan;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.observe.ToyFleet;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Times the {@code tail-blame} step for 100 pooled backends, of which a new one slows each minute.
 */
final class StepBenchmark {
  private static final int STEPS = 1200;

  private StepBenchmark() {}

  public static void main(String[] arguments) {
    String[] names = IntStream.range(0, 100).mapToObj(i -> "backend" + i).toArray(String[]::new);
    var fleet = new ToyFleet(Allocators.TAIL_BLAME, ToyFleet.SETTINGS.withPooling(true), names);
    double[] millis = new double[STEPS];
    for (int step = 0; step < STEPS; step++) {
      fleet.backend(names[step / 60]).slowdown = step % 60 < 45 ? 5 : 1;
      Observation observation = fleet.observe();
      long startNanos = System.nanoTime();
      fleet.allocation = fleet.allocator.step(observation, fleet.allocation).allocation();
      millis[step] = (System.nanoTime() - startNanos) / 1e6;
    }
    double first = millis[0];
    Arrays.sort(millis);
    System.out.printf(
        "median %.1f ms, p99 %.1f ms, first %.1f ms%n",
        millis[STEPS / 2], millis[STEPS * 99 / 100], first);
  }
}
