package io.tailblame.internal.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap memory, handed out in equal segments. An address is a segment's number times its size,
 * plus an offset. Memory is never unmapped while the store is reachable, so a reader that follows a
 * stale address gets wrong bytes, which it detects, and never a fault. Any thread may call.
 */
class Memory {
  private static final VarHandle WORD =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int CACHE_LINE_BYTES = 64;

  static final int FIXED_CHUNK_SHIFT = 28;

  final int segmentShift;
  private final int chunkShift;
  private volatile ByteBuffer[] chunks;

  private int[] returned = new int[16];
  private int returnedCount;
  private int neverUsed;

  /** Is kept up to date, if the memory is to outlive the process. */
  private @Nullable Owners owners;

  Memory(int segmentShift, int chunkShift, ByteBuffer[] chunks) {
    this.segmentShift = segmentShift;
    this.chunkShift = chunkShift;
    this.chunks = chunks;
  }

  /** Uses memory that the caller has mapped, in chunks of {@code 1 << FIXED_CHUNK_SHIFT} bytes. */
  static Memory over(List<ByteBuffer> chunks, int segmentShift) {
    return new Memory(
        segmentShift,
        FIXED_CHUNK_SHIFT,
        chunks.stream().map(c -> c.order(ByteOrder.LITTLE_ENDIAN)).toArray(ByteBuffer[]::new));
  }

  /** Returns the same bytes, with every segment unused. */
  Memory again() {
    return new Memory(segmentShift, chunkShift, chunks);
  }

  /** Takes all of {@code bytes} now. The caller must never hold more segments than fit in it. */
  static Memory fixed(long bytes, int segmentShift) {
    // Asking for more than there is would get the process killed, with no word of why.
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    if (bytes > machineBytes) {
      throw new IllegalStateException(
          "a cache of %d MB does not fit in this machine's %d MB of memory: lower the capacity"
              .formatted(bytes >> 20, machineBytes >> 20));
    }
    try {
      long chunkBytes = 1L << FIXED_CHUNK_SHIFT;
      // The JDK zeroes each chunk, which on one thread would take many seconds for a large arena.
      return over(
          IntStream.range(0, (int) ((bytes + chunkBytes - 1) / chunkBytes))
              .parallel()
              .mapToObj(i -> allocate((int) Math.min(chunkBytes, bytes - i * chunkBytes)))
              .toList(),
          segmentShift);
    } catch (OutOfMemoryError e) {
      long megabytes = (bytes >> 20) + 1;
      throw new IllegalStateException(
          ("cannot take %d MB of direct memory for the cache: start Java with"
                  + " -XX:MaxDirectMemorySize=%dm or more, or lower the capacity")
              .formatted(megabytes, megabytes + 512),
          e);
    }
  }

  /** Takes memory a chunk at a time, as segments are asked for. */
  static Memory growing(int chunkShift, int segmentShift) {
    return new Memory(segmentShift, chunkShift, new ByteBuffer[] {allocate(1 << chunkShift)});
  }

  private static ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocateDirect(bytes + CACHE_LINE_BYTES - 1)
        .alignedSlice(CACHE_LINE_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Goes on from a table in which these segments are held, and those before the first are not its.
   */
  synchronized void resume(Owners table, int first, BitSet held) {
    neverUsed = Math.max(first, held.length());
    int[] free = IntStream.range(first, neverUsed).filter(each -> !held.get(each)).toArray();
    giveBack(free, 0, free.length);
    owners = table;
  }

  /**
   * Returns whether so many segments could be taken, and leave so many sixteenths of all unused.
   */
  synchronized boolean canSpare(int segments, int sixteenths) {
    return owners == null
        || segments == 0
        || owners.segments() - neverUsed + returnedCount - segments
            >= owners.segments() / 16 * sixteenths;
  }

  /** Puts the numbers of unused segments in {@code segments[from..to)}, a region's table. */
  synchronized void take(int[] segments, int from, int to, int owner) {
    for (int i = from; i < to; i++) {
      segments[i] = returnedCount > 0 ? returned[--returnedCount] : neverUsed++;
      if (owners != null) {
        owners.set(segments[i], owner, i);
      }
    }
    while ((long) neverUsed << segmentShift > (long) chunks.length << chunkShift) {
      ByteBuffer[] more = Arrays.copyOf(chunks, chunks.length + 1);
      more[chunks.length] = allocate(1 << chunkShift);
      chunks = more;
    }
  }

  synchronized void giveBack(int[] segments, int from, int to) {
    if (returnedCount + to - from > returned.length) {
      returned = Arrays.copyOf(returned, 2 * (returnedCount + to - from));
    }
    for (int i = to - 1; i >= from; i--) {
      returned[returnedCount++] = segments[i];
      if (owners != null) {
        owners.set(segments[i], 0, 0);
      }
    }
  }

  /** Every access passes here, so a test can stop a writer between any two. */
  ByteBuffer chunk(long address) {
    return chunks[(int) (address >>> chunkShift)];
  }

  int offset(long address) {
    return (int) address & ((1 << chunkShift) - 1);
  }

  long word(long address) {
    return (long) WORD.getAcquire(chunk(address), offset(address));
  }

  /** Reads a word with no ordering, which is cheaper. */
  long peek(long address) {
    return chunk(address).getLong(offset(address));
  }

  void setWord(long address, long word) {
    WORD.setRelease(chunk(address), offset(address), word);
  }

  /** Replaces the word unless it has changed. It may also fail for no reason. */
  void tryReplaceWord(long address, long expected, long word) {
    boolean unused = WORD.weakCompareAndSetPlain(chunk(address), offset(address), expected, word);
  }
}
