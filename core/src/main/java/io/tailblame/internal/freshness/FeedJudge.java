package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the changes that a feed was seen to omit whether it is still believed, and says so.
 * Its {@link SpotChecks} guards it.
 */
final class FeedJudge {
  private static final Logger LOG = LoggerFactory.getLogger(FeedJudge.class);

  /**
   * One omission may be a row that was mended by hand, with others that have not been found. A
   * short spell of disbelief ends every server's copies of them all.
   */
  private static final long SHORT_SPELL_NANOS = SECONDS.toNanos(30);

  /** Long enough to reach the peers. A source that keeps to its verdict prolongs it. */
  private static final long BRIEF_SPELL_NANOS = SECONDS.toNanos(5);

  /** A verdict with less left might end before the next tick has acted on it. */
  private static final long ALL_BUT_OVER_NANOS = SECONDS.toNanos(1);

  /** This many omissions in a row are a broken feed. */
  private static final int STRIKES = 3;

  /** Omissions are forgotten, and a broken feed is believed again, after this long with none. */
  private static final long CLEAN_NANOS = MINUTES.toNanos(10);

  /** A server that has just started hears within this long, before it has served an old entry. */
  private static final long WARN_EVERY_NANOS = MILLISECONDS.toNanos(500);

  /** How often peers are reminded of a verdict that ended over ten minutes ago. */
  private static final long REMIND_EVERY_NANOS = SECONDS.toNanos(5);

  private static final long LONGEST_AGO_NANOS = DAYS.toNanos(3650);
  private static final int MAX_MARK_STEP = 1 << 20;

  private static final int MAX_LOGGED_KEYS = 20;
  private static final int MAX_LOGGED_KEY_CHARS = 200;

  private static final String REASON =
      "it was found to omit changes, so entries last under 2 s. The servers that found"
          + " that have logged why. Make the feed name every change; it is believed again"
          + " 30 s after an omission, or 10 minutes after the last of three or more";

  private final String backend;
  private final BackendRecorder recorder;

  /** A logger may block, and every arriving value needs the locks that are held here. */
  private final List<Runnable> logLines = new ArrayList<>();

  /** Each server has its own, so that two which are cut apart do not arrive at the same mark. */
  private final int markStep;

  private long mark;
  private long omissions;
  private long cleanAtNanos;
  private long distrustedUntilNanos = Long.MIN_VALUE;
  private long warnedNanos = Long.MIN_VALUE;
  private boolean wary;
  private Trust trust = Trust.BELIEVED;

  FeedJudge(String backend, BackendRecorder recorder, long seed) {
    this.markStep = new SplittableRandom(seed).nextInt(1, MAX_MARK_STEP);
    this.backend = backend;
    this.recorder = recorder;
  }

  void omitted(Key key, long nowNanos) {
    mark += markStep;
    omissions++;
    cleanAtNanos = nowNanos + CLEAN_NANOS;
    distrustUntil(nowNanos + (omissions < STRIKES ? SHORT_SPELL_NANOS : CLEAN_NANOS));
    recorder.count(Counter.OMITTED_CHANGES);
    if (omissions <= MAX_LOGGED_KEYS || Long.bitCount(omissions) == 1) {
      long count = omissions;
      logLines.add(
          () ->
              LOG.warn(
                  "A spot check found that key \"{}\" of {} changed with no word from its feed, so old"
                      + " values may have been served. The entry has been replaced. Omissions of late: {}",
                  printable(key),
                  backend,
                  count));
    }
  }

  void accusedBySource(long nowNanos) {
    mark += markStep;
    distrustUntil(nowNanos + BRIEF_SPELL_NANOS);
  }

  /** Returns whether it is time to tell peers that the feed is not believed, or once was not. */
  boolean takeWarning(long nowNanos) {
    long everyNanos =
        nowNanos < distrustedUntilNanos + CLEAN_NANOS ? WARN_EVERY_NANOS : REMIND_EVERY_NANOS;
    boolean due =
        (mark != 0 || nowNanos < distrustedUntilNanos) && nowNanos >= warnedNanos + everyNanos;
    warnedNanos = due ? nowNanos : warnedNanos;
    return due;
  }

  void remindSoon() {
    warnedNanos = Long.MIN_VALUE;
  }

  Verdict verdict(long nowNanos) {
    return new Verdict(
        mark, Math.max(nowNanos - LONGEST_AGO_NANOS, distrustedUntilNanos) - nowNanos);
  }

  /** Takes on a verdict that was reached elsewhere. */
  void adopt(Verdict verdict, long nowNanos) {
    if (verdict.leftNanos() > 0 || verdict.mark() > mark) {
      mark = Math.max(mark, verdict.mark());
      distrustUntil(endOf(verdict, nowNanos));
    }
  }

  /**
   * Does the same for a peer's. One that came and went unheard is served now, and by the whole
   * cell, which may have taken this server's old values since.
   *
   * @param firstNanos see {@link FeedState#firstNanos}
   */
  void hear(Verdict verdict, long firstNanos, long nowNanos) {
    boolean cameAfter =
        mark == 0 && firstNanos != Lease.NO_EVIDENCE && firstNanos > endOf(verdict, nowNanos);
    if (verdict.mark() > mark && verdict.leftNanos() < ALL_BUT_OVER_NANOS && !cameAfter) {
      makeUpForVerdict(nowNanos);
    }
    adopt(verdict, nowNanos);
  }

  void makeUpForVerdict(long nowNanos) {
    distrustUntil(nowNanos + BRIEF_SPELL_NANOS);
  }

  private static long endOf(Verdict verdict, long nowNanos) {
    return nowNanos + Math.max(-LONGEST_AGO_NANOS, Math.min(verdict.leftNanos(), CLEAN_NANOS));
  }

  void distrustUntil(long nanos) {
    distrustedUntilNanos = Math.max(distrustedUntilNanos, nanos);
  }

  long distrustedUntilNanos() {
    return distrustedUntilNanos;
  }

  boolean isSuspicious() {
    return omissions > 0 && trust == Trust.BELIEVED;
  }

  /** Returns whether any verdict ended under ten minutes ago, wherever it was reached. */
  boolean isWary() {
    return wary;
  }

  Trust trust() {
    return trust;
  }

  void tick(long nowNanos) {
    if (nowNanos >= cleanAtNanos) {
      omissions = 0;
    }
    wary = nowNanos < distrustedUntilNanos + CLEAN_NANOS;
    Trust next = nowNanos < distrustedUntilNanos ? Trust.CAUGHT : Trust.BELIEVED;
    if (next != trust) {
      trust = next;
      announce();
    }
  }

  private void announce() {
    if (trust == Trust.BELIEVED) {
      recorder.end(Condition.FEED_NOT_BELIEVED);
      logLines.add(() -> LOG.info("The feed of {} is believed again", backend));
      return;
    }
    recorder.begin(Condition.FEED_NOT_BELIEVED, REASON);
    String onWhoseWord =
        omissions > 0 ? "" : ", on the word of its source, a peer or an earlier run";
    logLines.add(
        () ->
            LOG.error("The feed of {} is no longer believed{}: {}", backend, onWhoseWord, REASON));
  }

  List<Runnable> takeLogLines() {
    List<Runnable> taken = List.copyOf(logLines);
    logLines.clear();
    return taken;
  }

  /** A key is a client's text, and must not be able to forge a line of the log. */
  private static String printable(Key key) {
    String text = key.toString().replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
    return text.substring(0, Math.min(text.length(), MAX_LOGGED_KEY_CHARS));
  }
}
