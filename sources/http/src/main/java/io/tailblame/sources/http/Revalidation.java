package io.tailblame.sources.http;

/** Which {@code ETag}s a source sends back, to ask a service whether a value has changed. */
public enum Revalidation {
  /** Strong tags, which change whenever the bytes do. This is the default. */
  STRONG,

  /**
   * Weak tags too, for a service whose {@code W/} tags change with every write, as Express's do.
   */
  WEAK,

  /** None, for a service whose tags can miss a write. */
  NONE
}
