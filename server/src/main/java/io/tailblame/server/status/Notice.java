package io.tailblame.server.status;

import org.jspecify.annotations.Nullable;

/**
 * One thing that the operator is told, in the same words in {@code status}, the log and the
 * dashboard.
 *
 * @param topic stays the same for as long as it lasts, while the figures in {@code text} change
 * @param backend the one that it is about, if any
 * @param size ranks the notices of one topic, so that a record of it can keep the worst
 */
public record Notice(
    String topic, Level level, @Nullable String backend, double size, String text) {
  /** From the most urgent down. */
  public enum Level {
    ALARM,
    WARNING,
    EVENT
  }
}
