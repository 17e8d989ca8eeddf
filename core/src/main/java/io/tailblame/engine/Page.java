package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lookups behind one response, in one or more rounds. Closing it records how long it took and
 * which backend held it up. One thread at a time may use a page and its rounds.
 */
public final class Page implements AutoCloseable {
  private final Engine engine;
  private final PageKind kind;
  private final int rank;
  private final long startedNanos;
  private final List<Round> unattributed = new ArrayList<>(1);

  /** The kind, with what is left of its waits for optional backends. */
  private PageKind forRounds;

  private PageTrace trace;
  private @Nullable TraceParent parent;
  private boolean hasRound;
  private boolean timed = true;
  private boolean failed;
  private boolean thin;
  private boolean loadThrew;
  private boolean closed;

  Page(Engine engine, PageTrace trace, PageKind kind, long startedNanos) {
    this.kind = kind;
    this.forRounds = kind;
    this.rank = engine.pageKinds().rankOf(kind);
    this.engine = engine;
    this.trace = trace;
    this.startedNanos = startedNanos;
  }

  /**
   * Begins a round that may look up any backend. Earlier rounds take no more lookups, but may still
   * be waiting.
   */
  public Round round() {
    return round(engine.longestDeadlineNanos());
  }

  /**
   * Begins a round whose backends have no longer deadline than this, and which can so use older
   * entries. The deadline of the page's kind, if it has one, takes its place.
   */
  public Round round(long longestDeadlineNanos) {
    checkOpen();
    settle();
    boolean continues = hasRound;
    noteRound();
    Round round =
        new Round(
            engine.deadlines(),
            engine.gate(),
            trace,
            forRounds,
            Standing.of(rank, startedNanos),
            engine.scheduler().nanos(),
            longestDeadlineNanos);
    round.continuesPage = continues;
    unattributed.add(round);
    return round;
  }

  private void noteRound() {
    if (!hasRound && timed) {
      trace.beginSpan(parent, startedNanos, engine.scheduler());
    }
    hasRound = true;
  }

  /**
   * Puts its span under this one, in place of the span of the thread that makes its first round.
   */
  public void traceUnder(@Nullable TraceParent parent) {
    this.parent = parent;
  }

  /** Takes note of the rounds that have been sent and have ended, and lets go of their misses. */
  public void settle() {
    while (!closed && !unattributed.isEmpty() && !unattributed.get(0).waiting()) {
      attribute(unattributed.remove(0));
    }
  }

  /**
   * Notes that whoever asked for the page got an error, or nothing, that no lookup's failure
   * explains. No backend is blamed for it.
   */
  public void fail() {
    failed = true;
  }

  /** Does the same, with the error that they got. */
  public void fail(String error) {
    fail();
    trace.failedOtherwise(error);
  }

  public PageKind kind() {
    return kind;
  }

  /** Takes time that a round has waited for an optional backend from the wait of later rounds. */
  public void spendOptionalWait(Backend backend, long nanos) {
    long leftNanos = forRounds.optional().getOrDefault(backend.name(), 0L);
    if (leftNanos > 0 && nanos > 0) {
      forRounds = forRounds.withOptional(backend.name(), Math.max(0, leftNanos - nanos));
    }
  }

  /** See {@link PageKinds#rankOf}. */
  public int rank() {
    return rank;
  }

  /** Returns whether a round that it has taken note of left a lookup out. */
  public boolean isThin() {
    return thin;
  }

  public long startedNanos() {
    return startedNanos;
  }

  /**
   * Notes a lookup that was made {@linkplain Aside aside}, as a round by itself. The size is
   * negative for a miss.
   */
  public void addLookup(Backend backend, Key key, int hitSizeBytes, long waitNanos) {
    if (closed) {
      return;
    }
    noteRound();
    trace.lookup(backend.recorder, key.hash(), Tier.HOME, hitSizeBytes);
    int weight = trace.reads().weightOf(startedNanos + key.hash());
    if (weight > 0) {
      trace.reads().add(backend.name(), key, weight, Math.max(0, hitSizeBytes));
    }
    if (hitSizeBytes < 0) {
      trace.waited(backend.recorder, key, waitNanos, /* onPeer= */ false);
      trace.endRound();
    }
  }

  /** Notes that a load that was made aside threw. That may be the app's way to say "not found". */
  public void loadThrew(Backend backend) {
    if (!closed) {
      loadThrew = true;
      trace.failedBy(backend.recorder);
    }
  }

  /** Notes that the page ended in an error, which counts only if one of those loads threw. */
  public void failIfLoadThrew() {
    failed |= loadThrew;
  }

  /** Notes time spent on a call that is not cached, so that no backend is blamed for it. */
  public void addOutsideWait(long nanos) {
    checkOpen();
    trace.waitedOutside(nanos);
  }

  /**
   * Notes that its reply, which leaves now, waited for that of an earlier page on its connection.
   *
   * @param cause the backend that the earlier page waited for longest
   */
  public void addWaitBehind(Backend cause, long nanos, long goalNanos) {
    checkOpen();
    trace.waitedBehind(nanos);
    long overNanos = engine.scheduler().nanos() - startedNanos - goalNanos;
    if (overNanos > 0 && overNanos <= nanos) {
      cause.recorder.count(Counter.SLOW_PAGES_ON_SHARED_CONNECTIONS);
    }
  }

  /**
   * Records the page as it stands. Later lookups are counted, but take no blame. Lookups that are
   * still waiting go on, but are not blamed. A page with no round and no failure, such as a health
   * check, is not recorded, or it would water down the percentiles.
   */
  public void stopTiming() {
    if (timed && !closed) {
      timed = false;
      record();
      unattributed.clear();
      trace = trace.sequel();
    }
  }

  /** Ends the page, and records it as {@link #stopTiming} does, unless that has been called. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (timed) {
      record();
    } else {
      trace.finishUntimed();
    }
  }

  private void record() {
    if (!hasRound && !failed) {
      return;
    }
    for (int i = 0; i < unattributed.size(); i++) {
      attribute(unattributed.get(i));
    }
    if (thin && !failed) {
      trace.wasThin();
    }
    long latencyNanos = engine.scheduler().nanos() - startedNanos;
    trace.finish(latencyNanos, failed);
    trace.keepIfSlow(kind, startedNanos, latencyNanos, failed);
  }

  private void attribute(Round round) {
    failed |= round.attribute();
    thin |= round.isThin();
  }

  private void checkOpen() {
    if (closed) {
      throw new IllegalStateException("the page is closed");
    }
  }
}
