package io.tailblame.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The memory that one event loop writes replies into. For that loop only.
 *
 * <p>It lends the first chunk that is free, which is the likeliest to be in the processor's cache.
 * When all its own are out, chunks come from Netty's allocator.
 */
final class ChunkPool {
  static final int CHUNK_BYTES = 32 << 10;

  private static final int KEPT_BYTES = 4 << 20;
  private static final ThreadLocal<ChunkPool> OWN = ThreadLocal.withInitial(ChunkPool::new);

  /** The same bytes, as the socket takes them and as the store copies into them. */
  record Chunk(ByteBuf buffer, ByteBuffer view) {}

  private final Kept[] kept = new Kept[KEPT_BYTES / CHUNK_BYTES];
  private final BitSet lent = new BitSet();

  private ChunkPool() {
    ByteBuffer memory = ByteBuffer.allocateDirect(KEPT_BYTES);
    Arrays.setAll(kept, i -> new Kept(i, memory.slice(i * CHUNK_BYTES, CHUNK_BYTES)));
  }

  static ChunkPool ofThisThread() {
    return OWN.get();
  }

  /** Lends a chunk until its buffer, and every slice of it, has been released. */
  Chunk take(ByteBufAllocator others) {
    int first = lent.nextClearBit(0);
    if (first < kept.length) {
      return kept[first].lend();
    }
    ByteBuf buffer = others.directBuffer(CHUNK_BYTES, CHUNK_BYTES);
    return new Chunk(buffer, buffer.nioBuffer(0, CHUNK_BYTES));
  }

  private final class Kept extends UnpooledDirectByteBuf {
    private final int index;
    private final Chunk chunk;

    Kept(int index, ByteBuffer view) {
      super(UnpooledByteBufAllocator.DEFAULT, view, CHUNK_BYTES);
      this.index = index;
      chunk = new Chunk(this, view);
    }

    Chunk lend() {
      lent.set(index);
      resetRefCnt();
      return chunk;
    }

    @Override
    protected void deallocate() {
      lent.clear(index);
    }
  }
}
