package io.tailblame.lab.check;

import java.util.Locale;

/** The ways in which a promise can be broken. */
public enum Violation {
  /** A reply held something that was never the value of its key. */
  WRONG_VALUE,

  /** A reply held a value that an acknowledged write had replaced more than 2 s earlier. */
  STALE,

  /** A server's targets, or the bytes that it held, summed to more than its capacity. */
  OVER_CAPACITY,

  /** A server went back to an older policy. */
  POLICY_ORDER,

  /** A server had two fetches of one key outstanding. */
  DUPLICATE_FETCH,

  /** A server that no fault had hit answered after the deadline, or never. */
  PAST_DEADLINE;

  /** Returns the name used in reports, such as {@code wrong_value}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
