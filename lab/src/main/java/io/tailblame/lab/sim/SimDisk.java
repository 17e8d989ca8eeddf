package io.tailblame.lab.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.SimulatedDrive;
import io.tailblame.lab.scenario.Scenario;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The disk of one server's machine, if the scenario has one. A power cut tears its last writes. */
final class SimDisk {
  private static final long READ_PATIENCE_NANOS = MILLISECONDS.toNanos(20);

  private final Scenario scenario;
  private @Nullable SimulatedDrive drive;
  private @Nullable Disk open;

  SimDisk(Scenario scenario) {
    this.scenario = scenario;
  }

  /** Returns the part of each server's cache that the disk's index may take. */
  static long indexBytes(Scenario scenario) {
    Scenario.Disk spec = scenario.disk();
    return spec == null ? 0 : DiskSettings.indexBytesFor(spec.bytes(), scenario.cacheBytes());
  }

  /** Gives a starting process its disk once that has been recovered, or null at once if none. */
  void open(Host process, long seed, Consumer<@Nullable Disk> then) {
    Scenario.Disk spec = scenario.disk();
    if (spec == null) {
      then.accept(null);
      return;
    }
    if (drive == null) {
      drive = new SimulatedDrive(spec.bytes(), seed);
    }
    var settings =
        new DiskSettings(
            new byte[] {1},
            (long) Math.ceil(spec.writeBytesPerSecond()),
            indexBytes(scenario),
            READ_PATIENCE_NANOS,
            new SplittableRandom(seed));
    var unused =
        Disk.open(drive.attach(process), process, settings)
            .thenAccept(
                disk -> {
                  open = disk;
                  process.schedule(0, () -> then.accept(disk));
                });
  }

  /** Does what a process does as it stops cleanly. */
  void close(Runnable then) {
    if (open == null) {
      then.run();
    } else {
      var unused = open.close().thenRun(then);
    }
  }

  /** Returns the memory that its index takes now. */
  long heldBytes() {
    return open == null ? 0 : open.indexBytes();
  }

  void kill() {
    open = null;
    if (drive != null) {
      drive.kill();
    }
  }

  void cutPower() {
    if (drive != null) {
      drive.cutPower();
    }
  }

  /** Gives the next process a blank drive. */
  void replace() {
    drive = null;
  }
}
