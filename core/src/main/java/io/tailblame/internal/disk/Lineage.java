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
 * <p>The note has the name (4 bytes), and how many syncs the line has made (8), which is 0 with no
 * disk. A disk that the last process did not use, or that lacks a sync which memory knows of, may
 * have missed drops. So it starts a new line, as does going without the disk.
 */
public final class Lineage {
  /** No line has this name. */
  public static final int UNKNOWN = 0;

  private record Mark(int name, long syncs) {
    static Mark read(Note note) {
      ByteBuffer in = note.read();
      return in.remaining() == BYTES ? new Mark(in.getInt(), in.getLong()) : new Mark(UNKNOWN, 0);
    }

    void writeTo(Note note) {
      boolean unused = note.replace(ByteBuffer.allocate(BYTES).putInt(name).putLong(syncs).flip());
    }
  }

  private static final int BYTES = Integer.BYTES + Long.BYTES;

  private final int spareName;
  private int name;
  private boolean whole = true;
  private final Note inMemory;
  private final Note onDisk;
  private long syncs;
  private final boolean diskIsInLine;
  private final Note rollInMemory;
  private final Note rollOnDisk;
  private ByteBuffer foundRoll;

  /** Takes the disk's notes for the whole server, which are {@link Note#NONE} with no disk. */
  Lineage(Store store, Function<Topic, Note> disk, long seed) {
    inMemory = store.note(Topic.DROPS);
    onDisk = disk.apply(Topic.DROPS);
    boolean withDisk = onDisk != Note.NONE;
    Mark remembered = Mark.read(inMemory);
    Mark stored = Mark.read(onDisk);
    boolean rebooted = inMemory.length() == 0;
    boolean agree = stored.name == remembered.name && stored.syncs >= remembered.syncs;
    diskIsInLine = stored.name != UNKNOWN && (rebooted || agree);
    Mark found = withDisk ? stored : remembered;
    boolean unbroken =
        withDisk ? diskIsInLine : remembered.name != UNKNOWN && remembered.syncs == 0;
    spareName = ~Long.hashCode(seed) | 1;
    name = unbroken ? found.name : Long.hashCode(seed) | 1;
    syncs = withDisk ? Math.max(1, stored.syncs) : 0;

    rollInMemory = store.note(Topic.PEERS);
    rollOnDisk = disk.apply(Topic.PEERS);
    foundRoll = (rebooted && diskIsInLine ? rollOnDisk : rollInMemory).read();
    if (rebooted) {
      boolean unused = rollInMemory.replace(foundRoll.duplicate());
    }
  }

  /** Writes its name down. A disk that is not in line must have been emptied first. */
  synchronized void record() {
    new Mark(whole ? name : UNKNOWN, syncs).writeTo(inMemory);
    new Mark(name, syncs).writeTo(onDisk);
  }

  /** Starts a new line within this process, so that it vouches for no peer's older entries. */
  synchronized void renew() {
    name = spareName;
    record();
  }

  /**
   * Says whether shared memory still has the drops of every backend that the line has had. If not,
   * the next process starts a new line. A disk keeps the drops of a backend that has gone.
   */
  public synchronized void noteDropsAreWhole(boolean whole) {
    if (onDisk == Note.NONE) {
      this.whole = whole;
      record();
    }
  }

  /** Numbers a sync that is about to begin. */
  synchronized long beginSync() {
    new Mark(name, ++syncs).writeTo(onDisk);
    return syncs;
  }

  /** Notes that the disk has all that came before that sync. */
  synchronized void endSync(long number) {
    new Mark(name, number).writeTo(inMemory);
  }

  public synchronized int name() {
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
}
