package io.tailblame.internal.store;

import io.tailblame.data.ValueSink;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A run of bytes that grows and shrinks at its end, laid over segments that need not be adjacent.
 *
 * <p>Only the holder of the partition's lock may change it. Any thread may read at any position,
 * even one past the end, and then gets some other bytes of the arena.
 */
class Region {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  final Memory memory;
  private final int segmentShift;

  /** Its name among the {@link Owners}, or 0 if it will not outlive the process. */
  private final int owner;

  /** Its length is a power of two, so that a mask keeps any position within it. */
  private volatile int[] segments = new int[1];

  private int segmentCount;

  Region(Memory memory, int owner) {
    this.owner = owner;
    this.memory = memory;
    this.segmentShift = memory.segmentShift;
  }

  final void setLength(long bytes) {
    int wanted = (int) segmentsFor(bytes);
    if (wanted > segmentCount) {
      if (wanted > segments.length) {
        segments = Arrays.copyOf(segments, Integer.highestOneBit(wanted - 1) * 2);
      }
      memory.take(segments, segmentCount, wanted, owner);
    } else if (wanted < segmentCount) {
      memory.giveBack(segments, wanted, segmentCount);
      if (wanted < segments.length / 8) {
        segments = Arrays.copyOf(segments, segments.length / 2);
      }
    }
    segmentCount = wanted;
  }

  private long segmentsFor(long bytes) {
    return (bytes + (1 << segmentShift) - 1) >>> segmentShift;
  }

  /** Makes it so long, unless that would leave under so many sixteenths of the memory unused. */
  final boolean tryExtend(long bytes, int sixteenths) {
    synchronized (memory) {
      boolean fits = memory.canSpare((int) segmentsFor(bytes) - segmentCount, sixteenths);
      if (fits) {
        setLength(bytes);
      }
      return fits;
    }
  }

  /**
   * Takes up the segments that it had in the last process, and returns how many bytes they hold.
   */
  final long adopt(Claims claims) {
    int[] table = claims.take(owner);
    segmentCount = table.length;
    segments = Arrays.copyOf(table, Integer.highestOneBit(Math.max(1, 2 * segmentCount - 1)));
    return (long) segmentCount << segmentShift;
  }

  /** Loads the head of the table that {@link #address} uses. */
  final int tableLength() {
    return segments.length;
  }

  final long address(long position) {
    int[] table = segments;
    long segment = table[(int) (position >>> segmentShift) & (table.length - 1)];
    return segment << segmentShift | (position & ((1 << segmentShift) - 1));
  }

  /** Returns how many of {@code length} bytes lie in the same segment as {@code position}. */
  final int run(long position, int length) {
    return Math.min(length, (1 << segmentShift) - ((int) position & ((1 << segmentShift) - 1)));
  }

  final void put(long position, byte[] source, int offset, int length) {
    for (int done = 0, run; done < length; done += run) {
      run = run(position + done, length - done);
      long address = address(position + done);
      memory.chunk(address).put(memory.offset(address), source, offset + done, run);
    }
  }

  final void get(long position, byte[] target, int length) {
    for (int done = 0, run; done < length; done += run) {
      run = run(position + done, length - done);
      long address = address(position + done);
      memory.chunk(address).get(memory.offset(address), target, done, run);
    }
  }

  final void appendTo(ValueSink sink, long position, int length) {
    for (int done = 0, run; done < length; done += run) {
      run = run(position + done, length - done);
      long address = address(position + done);
      sink.append(memory.chunk(address), memory.offset(address), run);
    }
  }

  final void copy(long from, long to, int length) {
    for (int done = 0, run; done < length; done += run) {
      run = run(to + done, run(from + done, length - done));
      long source = address(from + done);
      long target = address(to + done);
      memory
          .chunk(target)
          .put(memory.offset(target), memory.chunk(source), memory.offset(source), run);
    }
  }

  final boolean matches(long position, byte[] expected, int offset, int length) {
    long difference = 0;
    for (int done = 0, run; done < length; done += run) {
      run = run(position + done, length - done);
      long address = address(position + done);
      ByteBuffer chunk = memory.chunk(address);
      int start = memory.offset(address);
      int i = 0;
      for (; i + Long.BYTES <= run; i += Long.BYTES) {
        difference |= chunk.getLong(start + i) ^ (long) LONGS.get(expected, offset + done + i);
      }
      for (; i < run; i++) {
        difference |= chunk.get(start + i) ^ expected[offset + done + i];
      }
    }
    return difference == 0;
  }
}
