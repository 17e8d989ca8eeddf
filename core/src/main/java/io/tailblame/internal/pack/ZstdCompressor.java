package io.tailblame.internal.pack;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.tailblame.data.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Packs each value by itself, with zstd. A packed value is
 *
 * <pre>
 * plain length 4 | CRC-32C of the plain bytes 4 | a zstd frame with no magic number
 * </pre>
 *
 * <p>Where zstd's native library cannot be loaded, it packs and unpacks nothing.
 */
public final class ZstdCompressor implements Compressor {
  public static final int ENCODING = 1;

  /** No longer value is packed, so a damaged length cannot take more memory than this. */
  static final int MAX_PLAIN_BYTES = 2_000_000;

  /** Level 3 saves 1% more at 20 KB, and takes half as long again. */
  private static final int LEVEL = 1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Whether this process can pack and unpack. */
  public static final boolean AVAILABLE = load();

  public static final ZstdCompressor INSTANCE = new ZstdCompressor();

  private final ContextPool<ZstdCompressCtx> packing =
      new ContextPool<>(
          () -> new ZstdCompressCtx().setLevel(LEVEL).setMagicless(true).setContentSize(false),
          ZstdCompressCtx::close);
  private final ContextPool<ZstdDecompressCtx> unpacking =
      new ContextPool<>(() -> new ZstdDecompressCtx().setMagicless(true), ZstdDecompressCtx::close);

  private ZstdCompressor() {}

  private static boolean load() {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      LoggerFactory.getLogger(ZstdCompressor.class)
          .warn(
              "Values will not be compressed, so this cache may hold fewer: zstd's native library"
                  + " did not load. Set -DZstdTempFolder to a directory that is writable and not"
                  + " mounted noexec. {}",
              e.toString().lines().findFirst().orElse(""));
      return false;
    }
  }

  @Override
  public @Nullable Value pack(Value plain) {
    byte[] bytes = plain.bytes();
    if (!AVAILABLE || bytes.length > MAX_PLAIN_BYTES) {
      return null;
    }
    int room = (int) Zstd.compressBound(bytes.length);
    byte[] out = new byte[HEADER_BYTES + room];
    ByteBuffer.wrap(out).putInt(bytes.length).putInt(checksum(bytes));
    int length =
        HEADER_BYTES
            + packing.use(
                zstd -> zstd.compressByteArray(out, HEADER_BYTES, room, bytes, 0, bytes.length));
    return plain.packedAs(ENCODING, Arrays.copyOf(out, length), length);
  }

  @Override
  public @Nullable Value unpack(Value packed) {
    byte[] bytes = packed.bytes();
    if (!AVAILABLE || packed.encoding() != ENCODING || bytes.length <= HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    int length = header.getInt();
    if (length <= 0 || length > MAX_PLAIN_BYTES) {
      return null;
    }
    byte[] out = new byte[length];
    int frameBytes = bytes.length - HEADER_BYTES;
    try {
      int filled =
          unpacking.use(
              zstd -> zstd.decompressByteArray(out, 0, length, bytes, HEADER_BYTES, frameBytes));
      return filled == length && checksum(out) == header.getInt()
          ? Value.wrap(out).withVersion(packed.version())
          : null;
    } catch (ZstdException damaged) {
      return null;
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
