package io.tailblame.lab.score;

import java.util.Locale;

/**
 * The pages that arrived in one window.
 *
 * @param scored false during the warm-up
 */
public record Window(
    long startNanos,
    boolean scored,
    long pages,
    long slowPages,
    long failedPages,
    double p50Ms,
    double p99Ms,
    double missRatio) {

  /** The line to print above those of {@link #line}. */
  public static final String HEADER = "   time     pages   p50 ms   p99 ms     slow   misses";

  /** Returns whether the p99 is above the goal. It is decided by exact counts. */
  public boolean overGoal() {
    return slowPages > pages / 100;
  }

  /** Returns one line of progress. */
  public String line() {
    return String.format(
        Locale.ROOT,
        "%6.0fs %9d %8.1f %8.1f %7.2f%% %7.1f%%%s%s",
        startNanos / 1e9,
        pages,
        p50Ms,
        p99Ms,
        100.0 * slowPages / Math.max(1, pages),
        100 * missRatio,
        scored ? "" : "  warm-up",
        overGoal() ? "  OVER GOAL" : "");
  }
}
