package io.tailblame.internal.disk;

import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Note.Topic;
import io.tailblame.internal.store.Store;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Names an unbroken line of one server's processes, in which each has had every drop that those
 * before it recorded. A process that finds the name, in shared memory or on disk, keeps it. Any
 * other takes a new name, which tells its peers that drops may have been lost. Any thread may call
 * it.
 *
 * <p>The note has the name (4 bytes) and a count of syncs (8), which is 0 with no disk. On disk
 * that is how many the line has begun, and in memory how many the disk must have. A disk that the
 * last process did not use, or that has too few syncs, may have missed drops. So it starts a new
 * line, as does going without the disk. While a record is missing, the notes have no name.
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
      if (!note.replace(ByteBuffer.allocate(BYTES).putInt(name).putLong(syncs).flip())) {
        note.clear();
      }
    }
  }

  private static final int BYTES = Integer.BYTES + Long.BYTES;

  private final SplittableRandom names;
  private final Note inMemory;
  private final Note onDisk;
  private final Note rollNote;
  private final boolean diskIsInLine;
  private final boolean unbroken;

  /** The records that a note had no room for. */
  private final Set<Object> missing = new HashSet<>();

  private int name;
  private long begunSyncs;
  private long neededSyncs;
  private ByteBuffer roll;

  /** Takes the disk's notes for the whole server, which are {@link Note#NONE} with no disk. */
  Lineage(Store store, Function<Topic, Note> disk, long seed) {
    names = new SplittableRandom(seed);
    inMemory = store.note(Topic.DROPS);
    onDisk = disk.apply(Topic.DROPS);
    boolean withDisk = onDisk != Note.NONE;
    Mark remembered = Mark.read(inMemory);
    Mark stored = Mark.read(onDisk);
    boolean rebooted = inMemory.length() == 0;
    boolean agree = stored.name == remembered.name && stored.syncs >= remembered.syncs;
    diskIsInLine = stored.name != UNKNOWN && (rebooted || agree);
    Mark found = withDisk ? stored : remembered;
    unbroken = withDisk ? diskIsInLine : remembered.name != UNKNOWN && remembered.syncs == 0;
    name = unbroken ? found.name : newName();
    begunSyncs = withDisk ? Math.max(1, stored.syncs) : 0;
    neededSyncs = begunSyncs;

    Note rollInMemory = store.note(Topic.PEERS);
    Note rollOnDisk = disk.apply(Topic.PEERS);
    roll = (rebooted && diskIsInLine ? rollOnDisk : rollInMemory).read();
    rollNote = MirroredNote.of(rollInMemory, rollOnDisk);
  }

  private int newName() {
    return names.nextInt() | 1;
  }

  /** Writes its name and roll down. A disk that is not in line must have been emptied first. */
  synchronized void begin() {
    replaceRoll(roll);
    record();
  }

  private void record() {
    recordInMemory();
    recordOnDisk();
  }

  private void recordInMemory() {
    new Mark(missing.isEmpty() ? name : UNKNOWN, neededSyncs).writeTo(inMemory);
  }

  private void recordOnDisk() {
    new Mark(missing.isEmpty() ? name : UNKNOWN, begunSyncs).writeTo(onDisk);
  }

  /** Starts a new line within this process, so that it vouches for no peer's older entries. */
  public synchronized void renew() {
    name = newName();
    record();
  }

  /**
   * Says whether the notes have all of a record. Until they do, the next process would start a new
   * line. So a drop is safe even then: whatever might have missed it is discarded.
   */
  public synchronized void noteRecorded(Object record, boolean whole) {
    if (whole ? missing.remove(record) : missing.add(record)) {
      record();
    }
  }

  /** Numbers a sync that is about to begin. */
  synchronized long beginSync() {
    begunSyncs++;
    recordOnDisk();
    return begunSyncs;
  }

  /** Notes that the disk has all that came before that sync. */
  synchronized void endSync(long number) {
    require(number);
  }

  /** Makes the disk useless to the next process, unless a sync that begins later reaches it. */
  synchronized void requireNextSync() {
    require(begunSyncs + 1);
  }

  private void require(long syncs) {
    if (syncs > neededSyncs) {
      neededSyncs = syncs;
      recordInMemory();
    }
  }

  synchronized boolean needsSync() {
    return neededSyncs > begunSyncs;
  }

  public synchronized int name() {
    return name;
  }

  /** Returns whether this process began with all that the last one had recorded. */
  public boolean wasUnbroken() {
    return unbroken;
  }

  /** Returns whether the disk is the one that the last process used, as far as can be told here. */
  boolean diskIsInLine() {
    return diskIsInLine;
  }

  /** Returns the roll of the servers that may have drops to tell. It is empty on a new server. */
  public synchronized ByteBuffer roll() {
    return roll.duplicate();
  }

  /** Returns false if there was no room for it. */
  public synchronized boolean replaceRoll(ByteBuffer next) {
    roll = next;
    boolean written = rollNote.replace(next.duplicate());
    noteRecorded(Topic.PEERS, written);
    return written;
  }
}
