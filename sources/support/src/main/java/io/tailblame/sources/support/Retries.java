package io.tailblame.sources.support;

/**
 * Says in which polls to try again what keeps being refused. The gap is a quarter of the polls so
 * far, up to a limit. One thread at a time.
 */
public final class Retries {
  private static final int LONGEST_GAP = 20;

  private long polls;
  private long duePoll;

  /** Counts a poll, and returns whether it should try. */
  public boolean isDue() {
    if (++polls < duePoll) {
      return false;
    }
    duePoll = polls + Math.min(LONGEST_GAP, polls / 4);
    return true;
  }

  public void reset() {
    polls = 0;
    duePoll = 0;
  }
}
