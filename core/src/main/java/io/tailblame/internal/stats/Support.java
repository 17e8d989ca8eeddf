package io.tailblame.internal.stats;

/**
 * Weighs the fetches that showed a backend's usual latency against those that have been slower
 * since.
 *
 * <p>The quickest latency seen is taken as usual, and anything slower as a spell. But a few health
 * checks or absent keys can be far quicker than real traffic, which must then outvote them, in
 * number or in time. Not thread-safe.
 */
public final class Support {
  /** Only about the last minute of calm counts, so a steady spell outvotes it in 100 minutes. */
  private static final double MEMORY_SECONDS = 60;

  private static final double OUTVOTED = 100;
  private static final double OUTVOTED_AT_ONCE = 4;

  private double agreeing;
  private double slower;
  private double agreeingSeconds;
  private double slowerSeconds;

  /** Starts again, from a window of this many fetches. */
  public void reset(double fetches, double seconds) {
    agreeingSeconds = seconds;
    slowerSeconds = 0;
    agreeing = fetches;
    slower = 0;
  }

  /** If nothing has been counted, as for an inherited latency, presumes a calm at this rate. */
  public void presume(double fetchesPerSecond) {
    if (agreeing == 0) {
      reset(fetchesPerSecond * MEMORY_SECONDS, MEMORY_SECONDS);
    }
  }

  /** Takes a window that was at about the usual latency. */
  public void agree(double fetches, double seconds) {
    double kept = Math.exp(-seconds / MEMORY_SECONDS);
    reset(agreeing * kept + fetches, agreeingSeconds * kept + seconds);
  }

  /** Takes a window that was slower than usual, and returns whether the usual is now outvoted. */
  public boolean isOutvotedBy(double fetches, double seconds) {
    slowerSeconds += seconds;
    slower += fetches;
    return fetches > OUTVOTED_AT_ONCE * agreeing
        || slower > OUTVOTED * agreeing
        || slowerSeconds > OUTVOTED * agreeingSeconds;
  }
}
