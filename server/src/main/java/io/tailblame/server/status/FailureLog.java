package io.tailblame.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.engine.Engine;
import io.tailblame.internal.stats.BackendMeasurements;
import io.tailblame.internal.stats.Counter;
import io.tailblame.time.Scheduler;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs when a backend starts and stops failing this server's fetches. A controller tells of the
 * fleet, but a server may have none, or be the only one that cannot reach the backend.
 */
public final class FailureLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final long PERIOD_SECONDS = 5;

  private final Engine engine;
  private final Scheduler scheduler;
  private final Set<String> failing = new HashSet<>();
  private Map<String, BackendMeasurements> before = Map.of();
  private volatile boolean closed;

  public FailureLog(Engine engine, Scheduler scheduler) {
    this.engine = engine;
    this.scheduler = scheduler;
    scheduler.schedule(SECONDS.toNanos(PERIOD_SECONDS), this::check);
  }

  private void check() {
    if (closed) {
      return;
    }
    scheduler.schedule(SECONDS.toNanos(PERIOD_SECONDS), this::check);
    Map<String, BackendMeasurements> now = engine.measure().backends();
    now.forEach(this::check);
    failing.retainAll(now.keySet());
    before = now;
  }

  private void check(String name, BackendMeasurements now) {
    long ended = growth(name, now, Counter.FETCHES_ENDED);
    long failed = growth(name, now, Counter.FETCH_FAILURES);
    double ratio = BackendStatus.ratio((double) failed, (double) ended);
    if (ratio >= BackendStatus.FAILING_RATIO && failing.add(name)) {
      LOG.warn(
          "Backend {} is failing: {} of {} fetches failed in the last {} s",
          name,
          Text.percent(ratio),
          ended,
          PERIOD_SECONDS);
    } else if (ended > 0 && failed == 0 && failing.remove(name)) {
      LOG.info("Backend {} answers again", name);
    }
  }

  private long growth(String name, BackendMeasurements now, Counter counter) {
    BackendMeasurements then = before.get(name);
    return now.count(counter)
        - (then == null || then.opening() != now.opening() ? 0 : then.count(counter));
  }

  @Override
  public void close() {
    closed = true;
  }
}
