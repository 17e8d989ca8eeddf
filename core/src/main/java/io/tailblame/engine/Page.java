package io.tailblame.engine;

import io.tailblame.internal.stats.PageTrace;
import java.util.ArrayList;
import java.util.List;

/**
 * The lookups behind one response, in one or more rounds. Closing it records how long it took and
 * which backend held it up. One thread at a time may use a page and its rounds.
 */
public final class Page implements AutoCloseable {
  private final Engine engine;
  private final PageTrace trace;
  private final long startedNanos;
  private final List<Round> unattributed = new ArrayList<>(1);
  private boolean failed;
  private boolean closed;

  Page(Engine engine, PageTrace trace, long startedNanos) {
    this.engine = engine;
    this.trace = trace;
    this.startedNanos = startedNanos;
  }

  /** Begins a round. Earlier rounds take no more lookups, but may still be waiting. */
  public Round round() {
    checkOpen();
    while (!unattributed.isEmpty() && !unattributed.get(0).waiting()) {
      failed |= unattributed.remove(0).attribute();
    }
    Round round =
        new Round(engine.scheduler(), trace, engine.scheduler().nanos(), engine.maxAgeNanos());
    unattributed.add(round);
    return round;
  }

  /** Notes time spent on a call that is not cached, so that no backend is blamed for it. */
  public void addOutsideWait(long nanos) {
    checkOpen();
    trace.waitedOutside(nanos);
  }

  /**
   * Ends the page. Lookups that are still waiting go on, but are not blamed. A page with no round,
   * such as a health check, is not recorded, or it would water down the percentiles.
   */
  @Override
  public void close() {
    boolean toRecord = !closed && !unattributed.isEmpty();
    closed = true;
    if (!toRecord) {
      return;
    }
    for (int i = 0; i < unattributed.size(); i++) {
      failed |= unattributed.get(i).attribute();
    }
    trace.finish(engine.scheduler().nanos() - startedNanos, failed);
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the page is closed");
    }
  }
}
