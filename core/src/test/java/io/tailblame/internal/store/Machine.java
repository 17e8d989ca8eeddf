package io.tailblame.internal.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.concurrent.ForkJoinPool;

/** Shared memory whose process can be killed between any two of its store's reads and writes. */
public final class Machine {
  private static final int ANNEX_BYTES = 2 << 20;

  /** Recovery runs on one thread, so that a kill finds no other in the middle of a write. */
  private static final ForkJoinPool ONE_THREAD = new ForkJoinPool(1);

  private final int capacityBytes;
  private ByteBuffer bytes;
  private ByteBuffer leftByKill;
  private long accessesLeft = -1;
  private Runnable onKill;

  public Machine(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    bytes = allocate();
  }

  /** Takes what {@link #image} gave. */
  public Machine(byte[] image) {
    this(image.length - ANNEX_BYTES);
    bytes.put(0, image);
  }

  private ByteBuffer allocate() {
    return ByteBuffer.allocateDirect(capacityBytes + ANNEX_BYTES + 64).alignedSlice(64);
  }

  /** Returns the store of a new process. The last one must be dead. */
  public ArenaStore start() {
    if (leftByKill != null) {
      bytes = leftByKill;
      leftByKill = null;
    }
    Memory arena = watched(0, capacityBytes, ArenaStore.segmentShift(capacityBytes));
    Memory annex = watched(capacityBytes, ANNEX_BYTES, Annex.SEGMENT_SHIFT);
    return ONE_THREAD
        .submit(() -> ArenaStore.over(capacityBytes, false, arena, annex, ANNEX_BYTES, true))
        .join();
  }

  /**
   * Kills the process before one of its next accesses, and runs a task at that instant. The call
   * that was cut short goes on, but the next process sees nothing more of it.
   */
  public void killAfter(long accesses, Runnable task) {
    accessesLeft = accesses;
    onKill = task;
  }

  /** Calls off a kill that has yet to come, and returns whether the last one came. */
  public boolean wasKilled() {
    accessesLeft = -1;
    return leftByKill != null;
  }

  public byte[] image() {
    byte[] image = new byte[capacityBytes + ANNEX_BYTES];
    bytes.get(0, image);
    return image;
  }

  private Memory watched(int from, int length, int segmentShift) {
    ByteBuffer[] chunks = {bytes.slice(from, length).order(LITTLE_ENDIAN)};
    ByteBuffer own = bytes;
    return new Memory(segmentShift, Memory.FIXED_CHUNK_SHIFT, chunks) {
      @Override
      @SuppressWarnings("ReferenceEquality") // A dead process has other bytes.
      ByteBuffer chunk(long address) {
        if (accessesLeft >= 0 && own == bytes && accessesLeft-- == 0) {
          leftByKill = allocate().put(0, own, 0, capacityBytes + ANNEX_BYTES);
          onKill.run();
        }
        return super.chunk(address);
      }
    };
  }
}
