package io.tailblame.faults;

import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskSettings;
import io.tailblame.disk.Keeper;
import io.tailblame.disk.Shelf;
import io.tailblame.disk.SimulatedDrive;
import io.tailblame.disk.SimulatedDrive.Fault;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.internal.disk.RunMark;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Note.Topic;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One server's machine, with shared memory and a drive that tears its unsynced writes. */
final class Box {
  static final long DRIVE_BYTES = 16 << 20;

  final String name;
  SimulatedDrive drive;
  long writeBytesPerSecond = 4 << 20;

  /** The process, or null until it has opened its disk. */
  Server server;

  private final Cell cell;
  private ArenaStore memory = Server.emptyStore();
  private SimulatedDrive snapshot;
  private Host host;
  private Disk disk;
  private long earlierDiskHits;

  /** What its state directory holds. */
  private long lastRun = RunMark.NONE;

  Box(Cell cell, String name) {
    this.cell = cell;
    this.name = name;
    replaceDrive();
  }

  void replaceDrive() {
    replaceDrive(DRIVE_BYTES);
  }

  void replaceDrive(long bytes) {
    drive = new SimulatedDrive(bytes, cell.random.nextLong());
  }

  /** Gives the next process other shared memory, and returns what it would have found. */
  ArenaStore swapMemory(ArenaStore other) {
    ArenaStore own = memory;
    memory = other;
    return own;
  }

  /** Starts a process, and hands it over once it has opened its disk. */
  void start(double clockSpeed, UnaryOperator<BackendSettings> settings, Consumer<Server> then) {
    Host own = new Host(cell.time, clockSpeed);
    host = own;
    open(own, opened -> run(opened, settings, then));
  }

  private void open(Host own, Consumer<Disk> then) {
    var diskSettings =
        new DiskSettings(
            new byte[] {1},
            writeBytesPerSecond,
            1 << 20,
            20 * Time.MS,
            new Random(cell.random.nextLong()));
    var unused =
        Disk.open(drive.attach(own), own, diskSettings)
            .thenAccept(opened -> own.schedule(0, () -> then.accept(opened)));
  }

  /** Starts one that is not told of the drive. */
  Server startWithNoDisk() {
    host = new Host(cell.time, 1);
    run(null, settings -> settings, started -> {});
    return server;
  }

  private void run(Disk opened, UnaryOperator<BackendSettings> settings, Consumer<Server> then) {
    disk = opened;
    memory.passTrial();
    RunMark.pass(memory, opened, lastRun, ++lastRun);
    server = cell.start(name, host, memory, opened, settings);
    then.accept(server);
  }

  /** Stops or kills the process. A stop gives the disk no time, as when it hangs. */
  void end(boolean cleanly) {
    if (server != null) {
      earlierDiskHits = diskHits();
      memory = cleanly ? server.stop() : server.crash();
      server = null;
    }
    if (host != null) {
      host.kill();
    }
    drive.kill();
  }

  /** Stops the process, and lets time pass while its disk closes. */
  void shutDown() {
    server.engine.close();
    var unused = disk.close();
    cell.time.pass(50 * Time.MS);
    end(true);
  }

  void cutPower() {
    end(false);
    drive.cutPower();
    memory = Server.emptyStore();
  }

  /** Boots as far as opening the disk, and loses power before any backend is open. */
  void failToBoot() {
    Host own = new Host(cell.time, 1);
    host = own;
    open(own, opened -> new Engine(memory, opened, own, cell.random.nextLong()));
    cell.time.pass(5 * Time.SECOND);
    cutPower();
  }

  /** Takes the rest of the disk's room for notes, as changes to groups can. */
  @SuppressWarnings("EnumOrdinal")
  void fillNotes() {
    Shelf shelf = disk.shelf("grouped", Keeper.OF_READ_VALUES);
    for (boolean room = true; room; ) {
      room = shelf.appendToNote(Topic.GROUPS.ordinal(), ByteBuffer.allocate(16));
    }
  }

  void spoilDrive(boolean on) {
    List<Fault> faults = List.of(Fault.SLOW, Fault.HUNG, Fault.FULL, Fault.BROKEN);
    drive.setFault(on ? faults.get(cell.random.nextInt(faults.size())) : Fault.NONE);
  }

  void takeSnapshot() {
    snapshot = drive.copy();
  }

  void restoreSnapshot() {
    if (snapshot != null) {
      drive = snapshot.copy();
    }
  }

  /** Returns how many misses its drives have answered, in all its processes. */
  long diskHits() {
    return earlierDiskHits + (server == null ? 0 : count(Counter.DISK_HITS));
  }

  long heldDiskBytes() {
    return disk.usage().heldBytes();
  }

  long count(Counter counter) {
    return server.engine.measure().backends().values().stream()
        .mapToLong(backend -> backend.count(counter))
        .sum();
  }
}
