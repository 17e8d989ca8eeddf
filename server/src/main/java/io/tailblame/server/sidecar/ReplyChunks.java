package io.tailblame.server.sidecar;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that an event loop's connections write their replies into. For that loop only.
 *
 * <p>The first that is free is lent, so replies mostly go to memory that is in the processor's
 * cache. More are made only when large replies keep theirs while they wait: fresh memory for such a
 * reply would cost more than all else that is done for it.
 */
final class ReplyChunks {
  private static final int BYTES = 2 << 20;
  private static final int MAX_CHUNKS = 12;
  private static final ThreadLocal<ReplyChunks> OWN = ThreadLocal.withInitial(ReplyChunks::new);

  /** The same bytes, as the socket takes them and as the store copies into them. */
  record Chunk(ByteBuf buffer, ByteBuffer view) {}

  private final List<Chunk> chunks = new ArrayList<>();

  private ReplyChunks() {
    add();
  }

  static ReplyChunks ofThisThread() {
    return OWN.get();
  }

  /** Lends a chunk with this much room, if it can, until all slices of it have been released. */
  @Nullable Chunk lend(int bytes) {
    Chunk free = bytes <= BYTES ? firstFree() : null;
    if (free != null) {
      free.buffer().retain();
    }
    return free;
  }

  /** Sees to it that a chunk is free for the next reply, and returns false if it cannot. */
  boolean makeSpare() {
    return firstFree() != null || (chunks.size() < MAX_CHUNKS && add());
  }

  @SuppressWarnings("ReferenceEquality") // Buffers are equal if their bytes are.
  boolean owns(ByteBuf buffer) {
    for (int i = 0; i < chunks.size(); i++) {
      if (chunks.get(i).buffer() == buffer) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Chunk firstFree() {
    for (int i = 0; i < chunks.size(); i++) {
      if (chunks.get(i).buffer().refCnt() == 1) {
        return chunks.get(i);
      }
    }
    return null;
  }

  private boolean add() {
    ByteBuffer view = ByteBuffer.allocateDirect(BYTES);
    return chunks.add(new Chunk(Unpooled.wrappedBuffer(view), view));
  }
}
