package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Event.Effect;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Makes one backend's writes, in order of time, and none while it is down. For one thread. */
public final class WriteGenerator {
  /** A new version of the key with this {@linkplain Keyspace id}. */
  public record Write(long atNanos, long id) {}

  private final SplittableRandom random;
  private final Arrivals arrivals;
  private final Zipf ranks;
  private final Keyspace keyspace;

  public WriteGenerator(Scenario scenario, Timeline timeline, int backend) {
    BackendSpec spec = scenario.backends().get(backend);
    random = Seeds.random(scenario.seed(), "writes", backend);
    arrivals =
        new Arrivals(
            nanos ->
                timeline.backendDown(backend, nanos)
                    ? 0
                    : spec.writesPerSecond() * timeline.writes(backend, nanos),
            spec.writesPerSecond() * timeline.peak(Effect.WRITES, backend),
            scenario.endNanos(),
            random);
    ranks = new Zipf(spec.keys(), spec.writeZipf());
    keyspace = new Keyspace(scenario, timeline, backend);
  }

  /** Returns the next write, or null once the scenario has ended. */
  public @Nullable Write next() {
    long nanos = arrivals.next();
    return nanos == Arrivals.ENDED
        ? null
        : new Write(nanos, keyspace.idOf(ranks.draw(random), nanos));
  }
}
