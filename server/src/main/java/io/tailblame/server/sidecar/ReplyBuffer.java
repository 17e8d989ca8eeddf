package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tailblame.internal.memory.HeapRegions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Takes one connection's replies into chunks of direct memory. For its event loop only. */
public final class ReplyBuffer {
  private static final int FIRST_CHUNK_BYTES = 16 << 10;
  static final int MAX_CHUNK_BYTES = 256 << 10;

  /** A reply this long costs more to copy than a chunk does to keep. */
  private static final int LARGE_BYTES = 16 << 10;

  private static final ByteBuffer NO_VIEW = ByteBuffer.allocateDirect(0);

  private final ByteBufAllocator allocator;
  private final LongConsumer taking;
  private final List<ByteBuf> sealed = new ArrayList<>();
  private ByteBuf chunk = Unpooled.EMPTY_BUFFER;
  private ByteBuffer view = NO_VIEW;
  private boolean borrowed;
  private int cutAt;
  private int position;
  private int nextChunkBytes = FIRST_CHUNK_BYTES;
  private long allocatedBytes;
  private int roomBytes;

  /** Takes what to tell before it takes a buffer, which may {@link #setRoom} to 0. */
  ReplyBuffer(ByteBufAllocator allocator, LongConsumer taking) {
    this.taking = taking;
    this.allocator = allocator;
  }

  /** Sets how many bytes of values may follow. */
  void setRoom(int bytes) {
    roomBytes = bytes;
  }

  int room() {
    return roomBytes;
  }

  /** Returns the chunk that is being written. {@link #reserve} may replace it. */
  public ByteBuffer view() {
    return view;
  }

  /** Returns where in {@link #view} the reply ends. */
  public int position() {
    return position;
  }

  /** Makes what has been put in {@link #view}, up to here, part of the reply. */
  public void advanceTo(int end) {
    position = end;
  }

  public void write(byte[] bytes) {
    write(bytes, bytes.length);
  }

  /** Writes the first of these bytes. */
  public void write(byte[] bytes, int length) {
    reserve(length);
    view.put(position, bytes, 0, length);
    position += length;
  }

  /** Leaves the bytes on the heap, in pieces that are copied only as the socket takes them. */
  public void writeLarge(byte[] bytes) {
    seal();
    for (int from = 0; from < bytes.length; from += MAX_CHUNK_BYTES) {
      sealed.add(
          Unpooled.wrappedBuffer(bytes, from, Math.min(MAX_CHUNK_BYTES, bytes.length - from)));
    }
    allocatedBytes += HeapRegions.bytesFor(bytes.length);
  }

  /** Puts the digits of a number that is not negative in {@link #view}, and returns their end. */
  public int putNumber(int at, int number) {
    int digits = 1;
    for (long bound = 10; bound <= number; bound *= 10) {
      digits++;
    }
    int rest = number;
    for (int i = at + digits - 1; i >= at; i--) {
      view.put(i, (byte) ('0' + rest % 10));
      rest /= 10;
    }
    return at + digits;
  }

  /** Hands over what was written since the last cut. The receiver must release the buffers. */
  void cut(Consumer<ByteBuf> receiver) {
    seal();
    for (int i = 0; i < sealed.size(); i++) {
      receiver.accept(sealed.get(i));
    }
    sealed.clear();
  }

  /**
   * Frees one of the loop's chunks for the next reply, given the parts of one that must wait. A
   * large reply stays where it is if there can be another chunk. Otherwise its parts are replaced
   * with copies, which take just the memory that they need.
   */
  void setAside(List<Object> parts) {
    ReplyChunks warm = ReplyChunks.ofThisThread();
    int bytes = 0;
    for (Object part : parts) {
      bytes +=
          part instanceof ByteBuf slice && warm.owns(slice.unwrap()) ? slice.readableBytes() : 0;
    }
    if (bytes == 0 || (bytes >= LARGE_BYTES && warm.makeSpare())) {
      return;
    }
    ByteBuf copy = allocator.directBuffer(bytes, bytes);
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i) instanceof ByteBuf slice && warm.owns(slice.unwrap())) {
        int length = slice.readableBytes();
        copy.writeBytes(slice);
        parts.set(i, copy.retainedSlice(copy.writerIndex() - length, length));
        slice.release();
      }
    }
    copy.release();
  }

  /** Returns how much memory this has taken since the last call. */
  long takeAllocatedBytes() {
    long bytes = allocatedBytes;
    allocatedBytes = 0;
    return bytes;
  }

  /** Lets go of its memory, so that an idle connection holds none. Anything not cut is lost. */
  void rest() {
    sealed.forEach(ByteBuf::release);
    sealed.clear();
    replaceChunk(Unpooled.EMPTY_BUFFER, NO_VIEW);
    nextChunkBytes = FIRST_CHUNK_BYTES;
  }

  /** Sees to it that {@link #view} has this much room after {@link #position}. */
  public void reserve(int bytes) {
    if (view.limit() - position >= bytes) {
      return;
    }
    seal();
    int capacity = Math.max(bytes, nextChunkBytes);
    ReplyChunks chunks = ReplyChunks.ofThisThread();
    boolean mayBorrow = capacity <= FIRST_CHUNK_BYTES || chunks.makeSpare();
    ReplyChunks.Chunk warm = mayBorrow ? chunks.lend(bytes) : null;
    borrowed = warm != null;
    if (warm != null) {
      replaceChunk(warm.buffer(), warm.view());
    } else {
      taking.accept(capacity);
      // A pool would round a large value's buffer up, and keep it long after the reply has gone.
      ByteBufAllocator from =
          capacity < MAX_CHUNK_BYTES ? allocator : UnpooledByteBufAllocator.DEFAULT;
      ByteBuf fresh = from.directBuffer(capacity, capacity);
      replaceChunk(fresh, fresh.nioBuffer(0, capacity));
      allocatedBytes += capacity;
      nextChunkBytes = Math.min(4 * nextChunkBytes, MAX_CHUNK_BYTES);
    }
  }

  private void seal() {
    if (position > cutAt) {
      sealed.add(chunk.retainedSlice(cutAt, position - cutAt));
      allocatedBytes += borrowed ? position - cutAt : 0;
      cutAt = position;
    }
  }

  private void replaceChunk(ByteBuf fresh, ByteBuffer freshView) {
    chunk.release();
    chunk = fresh;
    view = freshView;
    cutAt = 0;
    position = 0;
  }
}
