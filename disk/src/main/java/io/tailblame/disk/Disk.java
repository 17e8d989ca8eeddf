package io.tailblame.disk;

import io.tailblame.time.Scheduler;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One log of values, removals and notes on a {@link Device}, divided among named {@linkplain Shelf
 * shelves}. It knows nothing of freshness.
 *
 * <p><b>Order.</b> All calls that change a shelf take effect in one order. The next process finds
 * what there was at one point in that order, which is no earlier than the last {@link #sync} that
 * completed. Any value may be missing, but no value is there that had been replaced or removed by
 * that point. All notes are as they were at that point. The one exception is a disk that has
 * failed, is damaged or is foreign: it may come back with no values and no notes.
 *
 * <p><b>Failure.</b> If a write fails, or removals pile up behind a disk that hangs, every value is
 * discarded. Notes stay, and are written again once the disk works.
 *
 * <p><b>Threads.</b> Any thread may call any method. None waits for the device, and none calls
 * back, so callers may hold their own locks. Callbacks and futures run on the device's threads with
 * no lock held, and must not block.
 */
public interface Disk {
  /** Recovers what the device holds. It never fails, but stays pending while the device hangs. */
  static CompletableFuture<Disk> open(Device device, Scheduler scheduler, DiskSettings settings) {
    return LogDisk.open(device, scheduler, settings);
  }

  /** Returns the names of the shelves that have notes. */
  Set<String> names();

  /**
   * Returns the shelf of that name, as the last process left it. A shelf that no caller asks for
   * loses its values as their space is needed. Its notes stay until a caller clears them.
   *
   * @param keeper replaces any that the shelf had
   */
  Shelf shelf(String name, Keeper keeper);

  /**
   * Completes once every earlier call would survive a power cut. If the device fails, it completes
   * once the log has been erased, so that nothing can be recovered. It stays pending while the
   * device hangs or cannot be erased, and fails only if the disk is closed first. Calls that
   * overlap share their work, which is two flushes and about 12 KB of the budget. With nothing new
   * it is free.
   *
   * <p>Without it, calls become durable by themselves within {@link DiskSettings#lingerNanos}.
   */
  CompletableFuture<Void> sync();

  /**
   * Asks each shelf's keeper whether each value {@linkplain Keeper#isCurrent is current}, and
   * removes those that are not. When it completes, every value that was put before the call has
   * been asked about since the call, or is gone. It reads keys and stamps, and no values.
   */
  CompletableFuture<Void> sweep();

  /** Returns how much of the budget of writes is in hand, from 0 to 1. Admission can follow it. */
  double budgetLeft();

  /** Returns the memory that the index takes. It grows as needed, and never shrinks. */
  long indexBytes();

  DiskUsage usage();

  /**
   * Syncs, and then closes the device. From this call on, changes are ignored and reads find
   * nothing. It stays pending while the device hangs.
   */
  CompletableFuture<Void> close();
}
