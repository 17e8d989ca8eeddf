package io.tailblame.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The one chunk that an event loop's connections write their replies into whenever it is free, so
 * that they mostly write to memory that is in the processor's cache. For that loop only.
 */
final class WarmChunk {
  private static final int BYTES = 2 << 20;
  private static final ThreadLocal<WarmChunk> OWN = ThreadLocal.withInitial(WarmChunk::new);

  private final ByteBuffer view = ByteBuffer.allocateDirect(BYTES);
  private final ByteBuf chunk = Unpooled.wrappedBuffer(view);

  private WarmChunk() {}

  static WarmChunk ofThisThread() {
    return OWN.get();
  }

  /** Returns whether it is large enough, and the last borrower has released all of it. */
  boolean fits(int bytes) {
    return bytes <= BYTES && chunk.refCnt() == 1;
  }

  ByteBuf lend() {
    return chunk.retain();
  }

  ByteBuffer view() {
    return view;
  }

  @SuppressWarnings("ReferenceEquality") // Buffers are equal if their bytes are.
  boolean is(ByteBuf other) {
    return other == chunk;
  }
}
