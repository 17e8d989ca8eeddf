package io.tailblame.source;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A place in a backend's history of changes. A feed that has {@linkplain NamedLogs several logs}
 * has a place in each, so of two positions neither may {@linkplain #covers cover} the other.
 *
 * @param epoch names one unbroken history. A feed that loses track of changes takes a new one, at
 *     random. Positions in different epochs cannot be compared.
 * @param offset grows with each change, and is never negative. It may skip numbers. With several
 *     logs, it is that of the first.
 * @param otherOffsets those of the other logs, if the feed has several
 */
public record Position(long epoch, long offset, List<Long> otherOffsets) {
  /** The most logs that a feed may have. */
  public static final int MAX_LOGS = 1024;

  public Position {
    otherOffsets = List.copyOf(otherOffsets);
    if (otherOffsets.size() >= MAX_LOGS) {
      throw new IllegalArgumentException("a feed may have at most " + MAX_LOGS + " logs");
    }
  }

  /** Makes a position in a feed that has one log. */
  public Position(long epoch, long offset) {
    this(epoch, offset, List.of());
  }

  /** Makes a position from the offset of each log, which it asks for in order. */
  public static Position of(long epoch, int logs, IntToLongFunction offsetOf) {
    if (logs < 1 || logs > MAX_LOGS) {
      throw new IllegalArgumentException("a feed has from 1 to " + MAX_LOGS + " logs, not " + logs);
    }
    long first = checked(offsetOf.applyAsLong(0));
    Long[] others = new Long[logs - 1];
    Arrays.setAll(others, other -> checked(offsetOf.applyAsLong(other + 1)));
    return new Position(epoch, first, List.of(others));
  }

  private static long checked(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("a position is negative");
    }
    return offset;
  }

  /** Returns how many logs the feed has. */
  public int logs() {
    return 1 + otherOffsets.size();
  }

  /** Returns the offset in one log, counting them from 0. */
  public long offsetIn(int log) {
    return log == 0 ? offset : otherOffsets.get(log - 1);
  }

  /**
   * Returns whether this position is in the same epoch as {@code other}, and before it in no log.
   */
  public boolean covers(Position other) {
    boolean covers = sharesHistoryWith(other);
    for (int log = 0; covers && log < logs(); log++) {
      covers = offsetIn(log) >= other.offsetIn(log);
    }
    return covers;
  }

  /**
   * Returns whether this position is in the same epoch as {@code other}, and beyond it in some log.
   */
  public boolean isAfter(Position other) {
    return sharesHistoryWith(other) && !other.covers(this);
  }

  /** Returns the earliest position that covers both this one and another in its epoch. */
  public Position furthest(Position other) {
    return covers(other)
        ? this
        : of(epoch, logs(), log -> Math.max(offsetIn(log), other.offsetIn(log)));
  }

  private boolean sharesHistoryWith(Position other) {
    return epoch == other.epoch && logs() == other.logs();
  }
}
