package io.tailblame.time;

/** A monotonic clock. Readings from two clocks, or two machines, are never compared. */
@FunctionalInterface
public interface Clock {
  /** The machine's monotonic clock, counted from when this class was loaded. */
  Clock SYSTEM = system();

  /** Returns nanoseconds since some start in the past: never negative, and never decreasing. */
  long nanos();

  /**
   * Returns its reading when it was last found to have stood still, as through a suspend or a VM
   * snapshot, or {@link Long#MIN_VALUE}. An earlier reading was longer ago than it seems. A clock
   * that wraps another must pass the call on.
   */
  default long wokeNanos() {
    return Long.MIN_VALUE;
  }

  /**
   * Returns the longest that it can have stood still in the ten seconds up to {@link #wokeNanos},
   * which must be read first. A clock that cannot tell returns a year.
   */
  default long sleptNanos() {
    return MachineClock.LONGEST_SLEEP_NANOS;
  }

  /**
   * Returns the date in milliseconds, which may be wrong or go back. It serves only to estimate the
   * time between two processes on one machine. A clock that wraps another must pass the call on.
   */
  default long wallMillis() {
    return nanos() / 1_000_000;
  }

  private static Clock system() {
    MachineClock machine = new MachineClock(System::nanoTime, System::currentTimeMillis);
    return new Clock() {
      @Override
      public long nanos() {
        return machine.nanos();
      }

      @Override
      public long wokeNanos() {
        return machine.wokeNanos();
      }

      @Override
      public long sleptNanos() {
        return machine.sleptNanos();
      }

      @Override
      public long wallMillis() {
        return System.currentTimeMillis();
      }
    };
  }
}
