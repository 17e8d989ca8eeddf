package io.tailblame.disk;

import io.tailblame.time.Scheduler;

/** What all the parts of one open disk share. */
record Log(
    Device device,
    Scheduler scheduler,
    DiskSettings settings,
    Geometry geometry,
    Budget budget,
    Ring ring) {
  static Log on(Device device, Scheduler scheduler, DiskSettings settings) {
    Geometry geometry = Geometry.of(device.sizeBytes());
    Budget budget = new Budget(scheduler, settings.writeBytesPerSecond(), geometry);
    return new Log(device, scheduler, settings, geometry, budget, new Ring(geometry));
  }

  /** Runs a task on the worker after a delay. */
  void later(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> device.execute(task));
  }
}
