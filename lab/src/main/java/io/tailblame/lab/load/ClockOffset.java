package io.tailblame.lab.load;

/**
 * Bounds what must be added to another machine's clock to give this one's. For one thread.
 *
 * <p>The other machine reads its clock after it is asked and before its answer arrives, which
 * bounds the offset on both sides whatever the delays are. The tightest bounds so far are kept, and
 * loosened as time passes by as much as the two clocks can have drifted.
 */
final class ClockOffset {
  /** Linux slews a monotonic clock by at most 1 part in 2,000, and there are two clocks. */
  private static final long NANOS_A_NANO_OF_DRIFT = 1000;

  private boolean known;
  private long leastNanos;
  private long mostNanos;
  private long theirLastNanos;

  /** Takes a reading of their clock that was made between two of ours. */
  void add(long askedNanos, long theirNanos, long answeredNanos) {
    long least = askedNanos - theirNanos;
    long most = answeredNanos - theirNanos;
    leastNanos = known ? Math.max(least, leastNanos - drift(theirNanos)) : least;
    mostNanos = known ? Math.min(most, mostNanos + drift(theirNanos)) : most;
    theirLastNanos = theirNanos;
    known = true;
  }

  /** Returns an offset that puts no instant from this one to the last reading too early. */
  long atMostSince(long theirNanos) {
    return mostNanos + drift(theirNanos);
  }

  /** Returns how much too late that offset can put those instants. */
  long errorSince(long theirNanos) {
    return mostNanos - leastNanos + 2 * drift(theirNanos);
  }

  private long drift(long theirNanos) {
    return Math.abs(theirNanos - theirLastNanos) / NANOS_A_NANO_OF_DRIFT + 1;
  }
}
