package io.tailblame.allocator.model;

/**
 * The part of a backend's fetches that twice its space would save, for the operator to read.
 *
 * <p>A backend whose keys nearly fit makes a few fetches a second, so one step's forecast is mostly
 * chance. The estimate therefore covers a number of fetches, and not a length of time.
 *
 * <p>The forecast is of misses at a key's home. Once homes have moved, peers answer many of those,
 * and no fetch is made. So the saving is at most the <i>avoidable</i> fetches that servers count:
 * those of keys for which they had no entry.
 */
public final class MoreSpaceEstimate {
  private static final double REMEMBERED_FETCHES = 200;
  private static final double LATEST_FETCHES = 20;

  /** Chance alone all but never takes the latest fetches below this part of those expected. */
  private static final double LEAST_OF_EXPECTED = 0.25;

  private static final double LONGEST_MEMORY_SECONDS = 60;

  /**
   * More space matters once it would make hits of this part of all lookups, and down to half that.
   */
  private static final double LEAST_GAIN = 0.001;

  private static final double MANY_UNSEEN = 0.05;

  /** A sample's bytes can be short of the store's by this factor. */
  private static final double NEARLY = 0.8;

  private final Average fetched = new Average();
  private final Average saved = new Average();
  private final Average avoidable = new Average();
  private final Average latestAvoidable = new Average();
  private boolean matters;
  private boolean early;

  /** Returns whether the fetches that it was learned from have mostly stopped. */
  private boolean isOutdated() {
    return latestAvoidable.get() < LEAST_OF_EXPECTED * avoidable.get();
  }

  /**
   * Takes the fetches for each lookup, the avoidable ones among them, and those that twice the
   * space is forecast to save.
   */
  void learn(
      double fetchRatio, double avoidableRatio, double savedRatio, double lookups, double seconds) {
    double expected =
        Math.max(LEAST_GAIN, Math.max(avoidable.get(), latestAvoidable.get())) * lookups;
    latestAvoidable.add(avoidableRatio, lookups, Math.exp(-expected / LATEST_FETCHES));
    double kept =
        isOutdated()
            ? 0
            : Math.min(
                Math.exp(-fetched.get() * lookups / REMEMBERED_FETCHES),
                Average.kept(seconds, LONGEST_MEMORY_SECONDS));
    fetched.add(fetchRatio, lookups, kept);
    saved.add(savedRatio, lookups, kept);
    avoidable.add(avoidableRatio, lookups, kept);
    matters =
        !isOutdated()
            && (matters
                ? gain() >= LEAST_GAIN / 2
                : Math.min(gain(), latestAvoidable.get()) >= LEAST_GAIN);
  }

  private double gain() {
    return Math.min(saved.get(), avoidable.get());
  }

  /**
   * Takes the first sightings for each lookup, the bytes of the keys seen so far, and the bytes
   * that the backend has room for.
   */
  void learnOfKeys(double unseenRatio, double seenBytes, double roomBytes) {
    early =
        unseenRatio > MANY_UNSEEN && seenBytes > NEARLY * roomBytes && seenBytes < 2 * roomBytes;
  }

  /**
   * Returns whether new keys have just filled its space. Too few have yet been pushed out to show
   * whether they will be read again.
   */
  public boolean isEarly() {
    return early && !isOutdated() && Math.min(avoidable.get(), latestAvoidable.get()) >= LEAST_GAIN;
  }

  /** Returns a part from 0 to 1. */
  public double cut() {
    return fetched.get() > 0 ? gain() / fetched.get() : 0;
  }

  /** Returns false if the cut, however large a part, is of next to no fetches. */
  public boolean matters() {
    return matters;
  }
}
