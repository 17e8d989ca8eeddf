package io.tailblame.server.ask;

/** What a controller makes of its servers' answers to a {@link Request}. */
public interface Finding {
  /** Returns it as text for people. */
  String describe();

  /** Returns whether its command should exit with 0. */
  boolean succeeded();
}
