package io.tailblame.lab.sim;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.scenario.BackendSpec;

/**
 * Makes one backend's values, and judges those that servers give. The backend writes to it and
 * servers read it, which they never do in the same phase.
 *
 * <p>A value is a token: a check on its key, and as its version the number of writes that the whole
 * backend had taken when it was read. A small table holds the last write to any key in each of its
 * slots. That proves nearly every reply current, and the checker judges the rest.
 */
final class Versions {
  private static final long MAX_SLOTS = 1 << 21;

  private final Checker checker;
  private final int backend;
  private final int[] lastWrite;

  Versions(Checker checker, int backend, BackendSpec spec) {
    this.checker = checker;
    this.backend = backend;
    long slots = spec.writesPerSecond() == 0 ? 1 : Math.min(MAX_SLOTS, 2 * spec.keys());
    lastWrite = new int[(int) Long.highestOneBit(slots)];
  }

  void written(long id, int version, long nanos) {
    lastWrite[slot(id)] = version;
    checker.acknowledged(backend, id, version, nanos);
  }

  long token(long id, int version) {
    return (long) keyCheck(id) << 32 | version;
  }

  /** Judges a reply. Returns whether that was done here, so that the checker has not counted it. */
  boolean judge(int server, long id, long token, long sentNanos, long arrivedNanos) {
    int version = (int) token;
    if ((int) (token >>> 32) != keyCheck(id)) {
      checker.wrongValue(server, backend, id, Long.toHexString(token), arrivedNanos);
      return false;
    }
    if (version < lastWrite[slot(id)]) {
      checker.read(server, backend, id, version, sentNanos, arrivedNanos);
      return false;
    }
    return true;
  }

  /** Loads what {@link #judge} will need. The result means nothing. */
  int touch(long id) {
    return lastWrite[slot(id)];
  }

  private int slot(long id) {
    return (int) id & (lastWrite.length - 1);
  }

  private int keyCheck(long id) {
    return (int) ((((id << 7) + backend) * 0x9E3779B97F4A7C15L) >>> 32);
  }
}
