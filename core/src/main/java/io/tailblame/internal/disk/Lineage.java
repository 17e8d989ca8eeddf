package io.tailblame.internal.disk;

import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Store;
import java.nio.ByteBuffer;
import java.util.function.Function;

/**
 * Names an unbroken line of one server's processes, in which each has had every drop that those
 * before it confirmed. A process that finds the name, in shared memory or on disk, keeps it. Any
 * other takes a new name, which tells its peers that drops may have been lost.
 *
 * <p>The note has the name (4 bytes), and whether the process had a disk (1). A disk that the last
 * process did not use has missed drops, so adding or losing a disk starts a new line.
 */
public final class Lineage {
  /** No line has this name. */
  public static final int UNKNOWN = 0;

  private record Mark(int name, boolean withDisk) {
    static Mark read(Note note) {
      ByteBuffer in = note.read();
      return in.hasRemaining() ? new Mark(in.getInt(), in.get() != 0) : new Mark(UNKNOWN, false);
    }

    ByteBuffer write() {
      return ByteBuffer.allocate(Integer.BYTES + 1)
          .putInt(name)
          .put((byte) (withDisk ? 1 : 0))
          .flip();
    }
  }

  private final int name;
  private final boolean diskIsInLine;
  private final Note rollInMemory;
  private final Note rollOnDisk;
  private ByteBuffer foundRoll;

  /** Takes the disk's notes for the whole server, which are {@link Note#NONE} with no disk. */
  Lineage(Store store, Function<Topic, Note> disk, long seed) {
    Note inMemory = store.note(Topic.DROPS);
    Note onDisk = disk.apply(Topic.DROPS);
    boolean withDisk = onDisk != Note.NONE;
    Mark remembered = Mark.read(inMemory);
    Mark stored = Mark.read(onDisk);
    boolean rebooted = remembered.name == UNKNOWN;
    diskIsInLine = stored.name != UNKNOWN && (rebooted || stored.equals(remembered));
    Mark found = withDisk ? stored : remembered;
    boolean unbroken = withDisk ? diskIsInLine : !rebooted && !remembered.withDisk;
    name = unbroken ? found.name : Long.hashCode(seed) | 1;

    rollInMemory = store.note(Topic.PEERS);
    rollOnDisk = disk.apply(Topic.PEERS);
    foundRoll = (rebooted && diskIsInLine ? rollOnDisk : rollInMemory).read();
    if (rebooted) {
      boolean unused = rollInMemory.replace(foundRoll.duplicate());
    }
  }

  /** Writes its name down. A disk that is not in line must have been emptied first. */
  void record(Note inMemory, Note onDisk) {
    boolean unused =
        new MirroredNote(inMemory, onDisk).replace(new Mark(name, onDisk != Note.NONE).write());
  }

  public int name() {
    return name;
  }

  /** Returns whether the disk is the one that the last process used, as far as can be told here. */
  boolean diskIsInLine() {
    return diskIsInLine;
  }

  /** Returns whether a later process could find a roll. */
  public boolean keepsRoll() {
    return rollInMemory != Note.NONE || rollOnDisk != Note.NONE;
  }

  /** Returns the roll of the peers that may have drops to tell. */
  public synchronized ByteBuffer roll() {
    return foundRoll.duplicate();
  }

  public synchronized boolean replaceRoll(ByteBuffer roll) {
    foundRoll = roll.duplicate();
    return new MirroredNote(rollInMemory, rollOnDisk).replace(roll);
  }

  /**
   * Lets the next process go without a roll call, if it finds this one's memory. The roll on disk
   * stays, since nothing shows how long a disk has lain unused.
   */
  public synchronized void dismissRoll() {
    foundRoll = ByteBuffer.allocate(0);
    rollInMemory.clear();
  }
}
