package io.tailblame.lab.fleet;

/** What a process of the fleet does. */
public enum Role {
  SERVER,
  CONTROLLER,
  RELAY,

  /** Holds several simulated backends. */
  BACKENDS,

  /** Sends the pages and the writes, and checks the replies. It cannot be killed or paused. */
  DRIVER
}
