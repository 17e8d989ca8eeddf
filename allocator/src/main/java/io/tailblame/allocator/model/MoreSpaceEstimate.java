package io.tailblame.allocator.model;

/**
 * The part of a backend's fetches that twice its space would save, for the operator to read.
 *
 * <p>A backend whose keys nearly fit makes a few fetches a second, so one step's forecast is mostly
 * chance. The estimate therefore covers a number of fetches, and not a length of time.
 */
public final class MoreSpaceEstimate {
  private static final double REMEMBERED_FETCHES = 200;
  private static final double LONGEST_MEMORY_SECONDS = 60;

  /**
   * More space matters once it would make hits of this part of all lookups, and down to half that.
   */
  private static final double LEAST_GAIN = 0.001;

  private final Average fetched = new Average();
  private final Average saved = new Average();
  private boolean matters;

  /** Takes the fetches for each lookup, and those that twice the space would save. */
  void learn(double fetchRatio, double savedRatio, double lookups, double seconds) {
    double kept =
        Math.min(
            Math.exp(-fetched.get() * lookups / REMEMBERED_FETCHES),
            Average.kept(seconds, LONGEST_MEMORY_SECONDS));
    fetched.add(fetchRatio, lookups, kept);
    saved.add(savedRatio, lookups, kept);
    matters = saved.get() >= (matters ? LEAST_GAIN / 2 : LEAST_GAIN);
  }

  /** Returns a part from 0 to 1. */
  public double cut() {
    return fetched.get() > 0 ? saved.get() / fetched.get() : 0;
  }

  /** Returns false if the cut, however large a part, is of next to no fetches. */
  public boolean matters() {
    return matters;
  }
}
