package io.tailblame.disk;

import io.tailblame.time.Clock;

/** A token bucket of bytes to write, which can run into debt. Any thread may call. */
final class Budget {
  private final Clock clock;
  private final double bytesPerNano;
  private final double maxSaved;
  private final double carryDebt;
  private double balance;
  private long reckonedNanos;

  Budget(Clock clock, long bytesPerSecond, Geometry geometry) {
    this.clock = clock;
    bytesPerNano = bytesPerSecond / 1e9;
    maxSaved = Math.max(10.0 * bytesPerSecond, geometry.maxRecordBytes() + Device.BLOCK);
    carryDebt = geometry.regionBytes() / 2.0;
    balance = (double) bytesPerSecond;
    reckonedNanos = clock.nanos();
  }

  /** A value that is carried may borrow, or new values would always have spent the budget first. */
  synchronized boolean trySpend(int bytes, boolean carried) {
    if (reckon() - bytes < (carried ? -carryDebt : 0)) {
      return false;
    }
    balance -= bytes;
    return true;
  }

  /**
   * The debt is capped, so that a long storm of syncs does not shut values out for as long again.
   */
  synchronized void spend(long bytes) {
    balance = Math.max(-carryDebt - maxSaved, reckon() - bytes);
  }

  synchronized double left() {
    return Math.max(0, reckon() / maxSaved);
  }

  private double reckon() {
    long now = clock.nanos();
    balance = Math.min(maxSaved, balance + (now - reckonedNanos) * bytesPerNano);
    reckonedNanos = now;
    return balance;
  }
}
