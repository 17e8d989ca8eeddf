package io.tailblame.lab.sim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.data.Value;
import io.tailblame.internal.pack.Compressor;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.lab.backend.Values;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario.Content;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Gives a stand-in the size that the real compressor gives the real values of that length. It packs
 * samples at each power of two, and draws straight lines between them. Thread-safe.
 */
final class StandInCompressor implements Compressor {
  private static final int LEAST_BYTES = 128;
  private static final int SAMPLED_BYTES = 1 << 20;
  private static final int MAX_SAMPLES = 128;
  private static final Map<Content, StandInCompressor> MEASURED = new ConcurrentHashMap<>();

  private final int[] plainBytes =
      IntStream.iterate(LEAST_BYTES, size -> size <= BackendSpec.MAX_VALUE_BYTES, size -> 2 * size)
          .toArray();
  private final int[] packedBytes;

  private StandInCompressor(Content content) {
    packedBytes = Arrays.stream(plainBytes).map(size -> meanPackedBytes(content, size)).toArray();
  }

  static StandInCompressor of(Content content) {
    return MEASURED.computeIfAbsent(content, StandInCompressor::new);
  }

  static int meanPackedBytes(Content content, int sizeBytes) {
    Values values = new Values("sample", content, key -> sizeBytes);
    int samples = Math.max(1, Math.min(MAX_SAMPLES, SAMPLED_BYTES / sizeBytes));
    int sum = 0;
    for (int key = 0; key < samples; key++) {
      ByteBuf out = Unpooled.buffer(sizeBytes);
      values.write(key, 0, out);
      Value packed = ZstdCompressor.INSTANCE.pack(Value.wrap(ByteBufUtil.getBytes(out)));
      sum += packed == null ? sizeBytes : packed.sizeBytes();
    }
    return sum / samples;
  }

  @Override
  public Value pack(Value plain) {
    int sizeBytes = interpolate(plain.sizeBytes(), plainBytes, packedBytes);
    return plain.packedAs(ZstdCompressor.ENCODING, plain.bytes(), sizeBytes);
  }

  /** The size may come back a byte or two out. */
  @Override
  public Value unpack(Value packed) {
    return Value.standIn(packed.bytes(), interpolate(packed.sizeBytes(), packedBytes, plainBytes))
        .withVersion(packed.version());
  }

  private static int interpolate(int size, int[] from, int[] to) {
    int above = 1;
    while (above < from.length - 1 && from[above] < size) {
      above++;
    }
    double slope = (double) (to[above] - to[above - 1]) / (from[above] - from[above - 1]);
    return (int) Math.round(to[above] + slope * (size - from[above]));
  }
}
