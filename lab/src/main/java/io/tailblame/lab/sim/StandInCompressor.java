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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Gives a stand-in the size that the real compressor gives the real values of that length. It packs
 * samples at each power of two, and draws straight lines between them. Thread-safe.
 */
final class StandInCompressor implements Compressor {
  private static final int LEAST_BYTES = 128;
  private static final int SAMPLED_BYTES = 1 << 20;
  private static final int MAX_SAMPLES = 128;
  private static final int TRAINING_BYTES = 128 << 10;
  private static final int LONGEST_WITH_A_DICTIONARY_BYTES = 8 << 10;
  private static final Map<Content, StandInCompressor> ALONE = new ConcurrentHashMap<>();
  private static final Map<Content, StandInCompressor> PRIMED = new ConcurrentHashMap<>();

  private final Content content;
  private final int encoding;
  private final int[] plainBytes;
  private final int[] packedBytes;

  private StandInCompressor(Content content, int encoding, int mostBytes, IntUnaryOperator packed) {
    this.content = content;
    this.encoding = encoding;
    plainBytes =
        IntStream.iterate(LEAST_BYTES, size -> size <= mostBytes, size -> 2 * size).toArray();
    packedBytes = Arrays.stream(plainBytes).map(packed).toArray();
  }

  static StandInCompressor of(Content content) {
    return ALONE.computeIfAbsent(
        content,
        unused ->
            new StandInCompressor(
                content,
                ZstdCompressor.ENCODING,
                BackendSpec.MAX_VALUE_BYTES,
                size -> meanPackedBytes(content, size)));
  }

  static int meanPackedBytes(Content content, int sizeBytes) {
    return meanPackedBytes(content, sizeBytes, ZstdCompressor.INSTANCE);
  }

  private static int meanPackedBytes(Content content, int sizeBytes, Compressor real) {
    int count = Math.max(1, Math.min(MAX_SAMPLES, SAMPLED_BYTES / sizeBytes));
    int sum = 0;
    for (Value sample : samples(content, sizeBytes, 0, count)) {
      Value packed = real.pack(sample);
      sum += packed == null ? sizeBytes : packed.sizeBytes();
    }
    return sum / count;
  }

  private static List<Value> samples(Content content, int sizeBytes, int firstKey, int count) {
    Values values = new Values("sample", content, key -> sizeBytes);
    List<Value> samples = new ArrayList<>();
    for (int key = firstKey; key < firstKey + count; key++) {
      ByteBuf out = Unpooled.buffer(sizeBytes);
      values.write(key, 0, out);
      samples.add(Value.wrap(ByteBufUtil.getBytes(out)));
    }
    return samples;
  }

  /** A stand-in has no bytes to learn from, so its dictionary is only a token. */
  @Override
  public CompletableFuture<byte[]> train(List<Value> samples) {
    return CompletableFuture.completedFuture(new byte[1]);
  }

  @Override
  public Compressor with(byte[] dictionary) {
    return PRIMED.computeIfAbsent(
        content,
        unused ->
            new StandInCompressor(
                content,
                ZstdCompressor.DICTIONARY_ENCODING,
                LONGEST_WITH_A_DICTIONARY_BYTES,
                size -> meanPackedBytes(content, size, trainedOnOtherValues(size))));
  }

  private Compressor trainedOnOtherValues(int sizeBytes) {
    Compressor real = ZstdCompressor.INSTANCE;
    return real.train(samples(content, sizeBytes, MAX_SAMPLES, TRAINING_BYTES / sizeBytes))
        .thenApply(real::with)
        .exceptionally(failure -> real)
        .join();
  }

  @Override
  public Value pack(Value plain) {
    int sizeBytes = interpolate(plain.sizeBytes(), plainBytes, packedBytes);
    return plain.packedAs(encoding, plain.bytes(), sizeBytes);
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
