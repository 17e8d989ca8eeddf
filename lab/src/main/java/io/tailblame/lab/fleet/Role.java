package io.tailblame.lab.fleet;

import java.util.Locale;

/** What a process of the fleet does. */
public enum Role {
  SERVER,
  CONTROLLER,
  RELAY,

  /** Holds several simulated backends. */
  BACKENDS,

  /** Sends the pages and the writes, and checks the replies. It cannot be killed or paused. */
  DRIVER;

  /** Returns whether it is part of the cache, rather than of the world around it. */
  public boolean isCache() {
    return this != BACKENDS && this != DRIVER;
  }

  /** Returns its name in commands and reports, such as {@code server}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
