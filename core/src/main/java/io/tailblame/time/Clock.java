package io.tailblame.time;

/** A monotonic clock. Readings from two clocks, or two machines, are never compared. */
@FunctionalInterface
public interface Clock {
  /** The machine's monotonic clock, counted from when this class was loaded. */
  Clock SYSTEM = system();

  /** Returns nanoseconds since some start in the past: never negative, and never decreasing. */
  long nanos();

  private static Clock system() {
    long origin = System.nanoTime();
    return () -> System.nanoTime() - origin;
  }
}
