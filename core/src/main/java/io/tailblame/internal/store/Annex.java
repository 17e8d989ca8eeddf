package io.tailblame.internal.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory beside an arena that says what lies where in it, so that the next process can go on
 * from any instant at which this one is killed. Nothing is saved at a stop. It is laid out as
 *
 * <pre>
 * mark and layout | capacity | own size | running | trials | unused, up to 128 bytes
 * a {@link Head} for each partition
 * the {@link Owners} of the arena's segments, and then of its own
 * segments for {@link Note}s
 * </pre>
 *
 * <p>A kill loses no write that was made, and the writer keeps its order for the sake of readers
 * that take no lock. So the next process finds what such a reader could have: an index whose every
 * slot names a whole entry. The index alone says which entries exist. {@link TableRepair} clears
 * what the last call left half done, and checks each entry against its checksum.
 *
 * <p>See journal/crash-recovery.md. Any thread may call it.
 */
final class Annex {
  /**
   * Any release with the same number takes up the memory. Raise it when the arena, the annex, a
   * stamp or a note changes its form or meaning, or when a fix must end the entries that earlier
   * releases made. KeptLayoutTest pins it.
   */
  static final int LAYOUT = 1;

  static final int SEGMENT_SHIFT = 9;

  /** Entries are discarded when this many processes in a row took them up and soon crashed. */
  static final int MOST_TRIALS = 2;

  /** The first is never used, and the second has the whole store's notes. */
  private static final int HEADS = 1024;

  private static final int STORE_HEAD = 1;
  private static final long MARK = 0x786e6e61_00000000L;

  // The addresses of its first words.
  private static final int MARK_AND_LAYOUT = 0;
  private static final int CAPACITY = 8;
  private static final int SIZE = 16;
  private static final int RUNNING = 24;
  private static final int TRIALS = 32;

  final Memory memory;
  private final long bytes;
  final Head storeHead;
  private final Memory arena;
  private final Owners arenaOwners;
  private final Owners ownOwners;
  private final BitSet usedHeads = new BitSet();

  Annex(Memory memory, long bytes, Memory arena, int arenaSegments) {
    this.memory = memory;
    this.bytes = bytes;
    this.arena = arena;
    arenaOwners = new Owners(memory, (long) HEADS * Head.BYTES, arenaSegments);
    ownOwners = new Owners(memory, arenaOwners.end(), (int) (bytes >>> SEGMENT_SHIFT));
    if (2 * ownOwners.end() > bytes) {
      throw new IllegalArgumentException("an annex of " + bytes + " bytes is too small");
    }
    storeHead = new Head(this, STORE_HEAD, arena);
    usedHeads.set(0, STORE_HEAD + 1);
  }

  static long addressOfHead(int number, int word) {
    return (long) number * Head.BYTES + (long) word * Long.BYTES;
  }

  /** Returns why it cannot be taken up, or null if it can. */
  @Nullable String doubt(long capacityBytes) {
    long first = memory.word(MARK_AND_LAYOUT);
    if (first != (MARK | LAYOUT)) {
      return first >>> Integer.SIZE == MARK >>> Integer.SIZE
          ? "a release with another layout wrote it"
          : "it is damaged";
    }
    return memory.word(CAPACITY) == capacityBytes && memory.word(SIZE) == bytes
        ? null
        : "it has another capacity";
  }

  /** Makes it say that the arena is empty. */
  void format(long capacityBytes) {
    for (long address = 0; address < ownOwners.end(); address += Long.BYTES) {
      memory.setWord(address, 0);
    }
    memory.setWord(CAPACITY, capacityBytes);
    memory.setWord(SIZE, bytes);
    memory.setWord(MARK_AND_LAYOUT, MARK | LAYOUT);
  }

  Claims claimsInArena() {
    return new Claims(arena, arenaOwners, 0);
  }

  Claims ownClaims() {
    return new Claims(memory, ownOwners, (int) (ownOwners.end() >>> SEGMENT_SHIFT) + 1);
  }

  /** Returns the heads of the partitions that the last process left, which are now in use. */
  synchronized List<Head> listedHeads() {
    List<Head> heads = new ArrayList<>();
    for (int number = STORE_HEAD + 1; number < HEADS; number++) {
      if (memory.word(addressOfHead(number, 0)) == Head.LISTED) {
        usedHeads.set(number);
        heads.add(new Head(this, number, arena));
      }
    }
    return heads;
  }

  /** Returns the head for a new partition. Past about a thousand, partitions are not kept. */
  Head newHead(String backend) {
    int number = takeHead();
    if (number >= HEADS) {
      return Head.NONE;
    }
    Head head = new Head(this, number, arena);
    head.begin(backend);
    return head;
  }

  private synchronized int takeHead() {
    int number = usedHeads.nextClearBit(0);
    usedHeads.set(number, number < HEADS);
    return number;
  }

  synchronized void release(int head) {
    usedHeads.clear(head);
  }

  /** Returns whether a process has it, or was killed while it did. */
  boolean isRunning() {
    return memory.word(RUNNING) != 0;
  }

  void setRunning(boolean running) {
    memory.setWord(RUNNING, running ? 1 : 0);
  }

  /** Returns how many processes in a row have taken it up, and not shown that it does no harm. */
  long trials() {
    return memory.word(TRIALS);
  }

  void setTrials(long trials) {
    memory.setWord(TRIALS, trials);
  }
}
