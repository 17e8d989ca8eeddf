package io.tailblame.server.status;

/** How the fleet stands against its goal. */
public enum Verdict {
  WITHIN_GOAL,

  OVER_GOAL,

  /** Over 1% of pages fail, so the p99 is a failed page. */
  FAILING,

  /** Servers are heard, and have had no page to judge. */
  NO_PAGES,

  NO_SERVERS;

  public boolean isAlarm() {
    return this != WITHIN_GOAL && this != NO_PAGES;
  }
}
