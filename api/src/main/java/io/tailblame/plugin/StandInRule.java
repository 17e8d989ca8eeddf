package io.tailblame.plugin;

/** When the few servers that stand in for a fleet's relays have a feed open. */
public enum StandInRule {
  /** Only relays read it. */
  NEVER,

  /** While no relay answers. A reader that opens late must be able to go back a few seconds. */
  ON_DEMAND,

  /** All the time, since a reader that opened late could not tell what it had missed. */
  ALWAYS
}
