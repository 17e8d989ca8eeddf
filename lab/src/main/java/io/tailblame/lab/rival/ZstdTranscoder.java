package io.tailblame.lab.rival;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.spotify.folsom.Transcoder;

/**
 * Compresses what goes to memcached, as its clients commonly do. No simulated value begins as a
 * zstd frame does, so short ones go as they are. For one thread.
 */
final class ZstdTranscoder implements Transcoder<byte[]> {
  private static final int MIN_BYTES = 256;
  private static final byte FIRST_OF_A_FRAME = (byte) Zstd.magicNumber();

  private final ZstdCompressCtx packer = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx unpacker = new ZstdDecompressCtx();

  @Override
  public byte[] encode(byte[] value) {
    return value.length < MIN_BYTES ? value : packer.compress(value);
  }

  @Override
  public byte[] decode(byte[] stored) {
    return stored[0] == FIRST_OF_A_FRAME
        ? unpacker.decompress(stored, (int) Zstd.getFrameContentSize(stored))
        : stored;
  }
}
