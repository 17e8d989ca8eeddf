package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Decides whether a server has the processor time for another page. Any thread may call it.
 *
 * <p>One event loop sends the misses, reads their answers and serves the peers' asks. When the
 * server is short of processor time, that loop's turns grow long, and a pooled page meets about
 * eight turns. So while pages arrive, a probe measures how late the loop runs a timer, and the gate
 * limits the pages that are waiting for their misses:
 *
 * <pre>
 * limit = max(FEWEST_PAGES, USUAL_PAGES × (TARGET / lateness)²)
 * </pre>
 *
 * <p>A prompt loop has no limit to speak of. An overloaded loop settles near the target whatever a
 * page costs, because more pages make it later, and a later loop admits fewer. A page that has been
 * admitted, and a peer's ask for such a page, never meet the gate again, so they finish first.
 *
 * <p>A slow page is better than a failed one, so the gate is lenient until an overload has lasted:
 * it shuts only if the loop is later than the target and several times the limit are waiting. A
 * sidecar's pages queue at a shut gate, so its first refusal shows that. An app's pages cannot, so
 * there the gate is strict only while over a fifth of the pages are being refused. Either gate is
 * lenient again once the server has kept up for a moment, or the refusals that its strictness
 * causes would keep it strict. See journal/processor-gate.md.
 *
 * <p>Each {@linkplain io.tailblame.policy.PageKinds#rankOf rank} has {@linkplain #weightOf its own
 * part} of the limit. Pages under the main kind's rank get no leniency, and no turn at all while
 * the gate is strict. But refusing a handful of them would free next to nothing, so that many pass
 * while the main kind has half its room left.
 */
public final class ProcessorGate {
  /** The longest that a page may have queued, while the gate is lenient. */
  public static final long BURST_NANOS = MILLISECONDS.toNanos(150);

  private static final long TARGET_NANOS = MILLISECONDS.toNanos(6);
  private static final int USUAL_PAGES = 120;
  private static final int FEWEST_PAGES = 16;
  private static final int LENIENCY = 4;

  /** The longest that a refusal makes the gate strict. An idle loop's lateness is kept as long. */
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(500);

  /** An overload has ended after this long with no backlog, no refusal and no late probe. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(50);

  /** No probe counts as later than this, so one pause cannot pass for an overload. */
  private static final long LATEST_NANOS = MILLISECONDS.toNanos(50);

  /**
   * A later loop is probed even if no page comes. A server that stalls loses its pages but not its
   * peers' asks, and would otherwise go on treating those as if it were late.
   */
  private static final long PROMPT_NANOS = TARGET_NANOS / 2;

  private static final int SMOOTHING = 16;

  /**
   * A page counts for one or two such spans. After that it is waiting for a slow backend, and must
   * not keep other pages out. Only the loop ends a span, since its stalls hold pages up too.
   */
  private static final long COHORT_NANOS = MILLISECONDS.toNanos(100);

  private static final long NO_PROBE = Long.MAX_VALUE;

  private final Supplier<Scheduler> loop;
  private volatile long strictUntilNanos = Long.MIN_VALUE;
  private volatile long behindNanos;

  /** Each refusal of an app's page adds LENIENCY, and each admission takes one. */
  private final AtomicInteger excess = new AtomicInteger();

  private final AtomicInteger minorRounds = new AtomicInteger();

  // No lock guards these: if its owner lost its core, every page of an app would wait for it.
  /** Whoever changes this takes that probe's sample, and sends the next probe. */
  private final AtomicLong probeDueNanos = new AtomicLong(NO_PROBE);

  private final AtomicLong lateNanos = new AtomicLong();
  private volatile long sampledNanos;

  // Written by the loop.
  private volatile AtomicInteger newerCohort = new AtomicInteger();
  private volatile AtomicInteger olderCohort = new AtomicInteger();
  private volatile long cohortBeganNanos;

  /** Takes what gives the timers of the loop to watch. */
  public ProcessorGate(Supplier<Scheduler> loop) {
    this.loop = loop;
  }

  /**
   * Returns how many times the main kind's room and time a rank has. Each has four times as much as
   * the one below, down to a sixteenth. Lower ranks keep their order, but stay over half of that,
   * since they would otherwise have no room even on a prompt loop.
   */
  public static double weightOf(int rank) {
    return rank >= -2 ? Math.scalb(1.0, 2 * rank) : (1 - 2.0 / rank) / 32;
  }

  /** Returns whether a new page of the main kind may seek its misses now. */
  public boolean isOpen(long nowNanos) {
    return isOpen(0, nowNanos);
  }

  /** Does the same for a page of any rank. */
  public boolean isOpen(int rank, long nowNanos) {
    long dueNanos = probeDueNanos.get();
    if (dueNanos == NO_PROBE || nowNanos - dueNanos > LATEST_NANOS) {
      replaceProbe(dueNanos, nowNanos);
    }
    double ease = (double) TARGET_NANOS / Math.max(1, lateNanos.get());
    double mainLimit = Math.max(FEWEST_PAGES, USUAL_PAGES * ease * ease);
    double limit = mainLimit * weightOf(rank);
    int waiting = newerCohort.get() + olderCohort.get();
    if (rank < 0) {
      boolean handful = minorRounds.get() < FEWEST_PAGES * weightOf(rank);
      return !isStrict(nowNanos) && waiting < (handful ? LENIENCY * mainLimit / 2 : limit);
    }
    return isStrict(nowNanos) ? waiting < limit : ease >= 1 || waiting < LENIENCY * limit;
  }

  /** Admits or refuses an app's page, which has queued so long for one of the app's threads. */
  public boolean admits(long queuedNanos, long nowNanos) {
    return admits(0, queuedNanos, nowNanos);
  }

  /** Does the same for a page of any rank. Only the main kind's refusals make the gate strict. */
  public boolean admits(int rank, long queuedNanos, long nowNanos) {
    if (rank != 0) {
      return isOpen(rank, nowNanos) && queuedNanos <= BURST_NANOS * weightOf(rank);
    }
    long longestNanos = isStrict(nowNanos) ? BURST_NANOS / 3 : BURST_NANOS;
    if (isOpen(nowNanos) && queuedNanos <= longestNanos) {
      if (excess.get() > 0 && excess.decrementAndGet() <= 0) {
        strictUntilNanos = Long.MIN_VALUE;
      }
      return true;
    }
    fellBehind(nowNanos);
    if (excess.updateAndGet(was -> Math.min(was + LENIENCY, USUAL_PAGES)) == USUAL_PAGES) {
      refused(nowNanos);
    }
    return false;
  }

  /** Notes that a page has been refused in an overload that has lasted. */
  public void refused(long nowNanos) {
    fellBehind(nowNanos);
    strictUntilNanos = nowNanos + MEMORY_NANOS;
  }

  /** Notes that a page could not be started at once. */
  public void fellBehind(long nowNanos) {
    behindNanos = nowNanos;
  }

  /** Returns whether the server is in an overload that has lasted. */
  public boolean isStrict(long nowNanos) {
    return nowNanos < strictUntilNanos;
  }

  /** Returns the mean lateness of the last few probes. */
  public long lateNanos() {
    return lateNanos.get();
  }

  /** Returns whether pages are arriving at a loop that is later than its target. */
  boolean isLate(long nowNanos) {
    return lateNanos.get() > TARGET_NANOS && nowNanos - sampledNanos < MEMORY_NANOS;
  }

  /** Counts a round that has sent its misses, and returns what to give to {@link #leave}. */
  AtomicInteger enter(boolean minor) {
    if (minor) {
      minorRounds.incrementAndGet();
    }
    AtomicInteger cohort = newerCohort;
    cohort.incrementAndGet();
    return cohort;
  }

  /** Notes that a round's misses have ended. */
  void leave(AtomicInteger cohort, boolean minor) {
    if (minor) {
      minorRounds.decrementAndGet();
    }
    cohort.decrementAndGet();
  }

  /** An overdue probe is counted here, since a stuck or closed loop would never run it. */
  private void replaceProbe(long lastDueNanos, long nowNanos) {
    Scheduler timers = loop.get();
    long dueNanos = timers.nanos() + TARGET_NANOS;
    if (!probeDueNanos.compareAndSet(lastDueNanos, dueNanos)) {
      return;
    }
    if (nowNanos - sampledNanos > MEMORY_NANOS) {
      lateNanos.set(0);
    }
    if (lastDueNanos != NO_PROBE) {
      sample(lastDueNanos, nowNanos);
    }
    timers.schedule(TARGET_NANOS, () -> probeRan(dueNanos, timers.nanos()));
  }

  private void probeRan(long dueNanos, long nowNanos) {
    if (nowNanos - cohortBeganNanos > COHORT_NANOS) {
      cohortBeganNanos = nowNanos;
      olderCohort = newerCohort;
      newerCohort = new AtomicInteger();
    }
    if (!probeDueNanos.compareAndSet(dueNanos, NO_PROBE)) {
      return;
    }
    sample(dueNanos, nowNanos);
    if (isStrict(nowNanos) && nowNanos - behindNanos >= CALM_NANOS) {
      strictUntilNanos = Long.MIN_VALUE;
    }
    if (isStrict(nowNanos) || lateNanos.get() > PROMPT_NANOS) {
      replaceProbe(NO_PROBE, nowNanos);
    }
  }

  private void sample(long dueNanos, long nowNanos) {
    long sampleNanos = Math.min(nowNanos - dueNanos, LATEST_NANOS);
    lateNanos.updateAndGet(was -> was + (sampleNanos - was) / SMOOTHING);
    sampledNanos = nowNanos;
    if (sampleNanos > TARGET_NANOS) {
      fellBehind(nowNanos);
    }
  }
}
