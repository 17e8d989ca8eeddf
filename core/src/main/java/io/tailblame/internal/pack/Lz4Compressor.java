package io.tailblame.internal.pack;

import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/** A trial of LZ4 behind zstd's header and encoding number, so a whole fleet must use it. */
final class Lz4Compressor implements Compressor {
  private static final int HEADER_BYTES = 8;
  private static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();

  @Override
  public Value pack(Value plain) {
    byte[] bytes = plain.bytes();
    byte[] out = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(bytes.length)];
    ByteBuffer.wrap(out).putInt(bytes.length).putInt(ZstdCompressor.checksum(bytes));
    int length =
        HEADER_BYTES + LZ4.fastCompressor().compress(bytes, 0, bytes.length, out, HEADER_BYTES);
    return plain.packedAs(ZstdCompressor.ENCODING, Arrays.copyOf(out, length), length);
  }

  @Override
  public @Nullable Value unpack(Value packed) {
    ByteBuffer in = ByteBuffer.wrap(packed.bytes());
    int length = in.remaining() > HEADER_BYTES ? in.getInt() : 0;
    if (length <= 0 || length > ZstdCompressor.MAX_PLAIN_BYTES) {
      return null;
    }
    int checksum = in.getInt();
    byte[] out = new byte[length];
    try {
      int filled =
          LZ4.safeDecompressor().decompress(packed.bytes(), HEADER_BYTES, in.remaining(), out, 0);
      return filled == length && ZstdCompressor.checksum(out) == checksum
          ? Value.wrap(out).withVersion(packed.version())
          : null;
    } catch (LZ4Exception damaged) {
      return null;
    }
  }
}
