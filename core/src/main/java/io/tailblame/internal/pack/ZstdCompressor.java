package io.tailblame.internal.pack;

import static io.tailblame.internal.pack.ZstdContext.LEVEL;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.util.Native;
import io.tailblame.data.Value;
import io.tailblame.internal.pack.ZstdContext.Packing;
import io.tailblame.internal.pack.ZstdContext.Unpacking;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Packs each value with zstd, by itself or with a dictionary. A packed value is
 *
 * <pre>
 * plain length 4 | CRC-32C of the plain bytes 4 | a zstd frame with no magic number
 * </pre>
 *
 * <p>Where zstd's native library cannot be loaded, it packs and unpacks nothing.
 */
public final class ZstdCompressor implements Compressor {
  /** The encoding of a value that was packed by itself, and that any server can unpack. */
  public static final int ENCODING = 1;

  /** The encoding of a value that needs its partition's dictionary. */
  public static final int DICTIONARY_ENCODING = 2;

  /** Twice this saves 3% more. Half of it is slower, and has larger tables. */
  private static final int DICTIONARY_BYTES = 16 << 10;

  /** No longer value is packed, so a damaged length cannot take more memory than this. */
  static final int MAX_PLAIN_BYTES = 2_000_000;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Whether this process can pack and unpack. */
  public static final boolean AVAILABLE = load();

  private record ContextPools(ContextPool<Packing> packing, ContextPool<Unpacking> unpacking) {
    ContextPools() {
      this(
          new ContextPool<>(Packing::new, Packing::close),
          new ContextPool<>(Unpacking::new, Unpacking::close));
    }
  }

  /** A dictionary as zstd uses it. Its native memory is freed when it is collected. */
  private record DictionaryTables(ZstdDictCompress packing, ZstdDictDecompress unpacking) {}

  private static final ContextPools ALONE = new ContextPools();

  /** Each of these keeps the dictionary of its last use, until it is given the next. */
  private static final ContextPools PRIMED = new ContextPools();

  public static final ZstdCompressor INSTANCE = new ZstdCompressor(new TrainingThread());

  private final Executor training;
  private final @Nullable DictionaryTables tables;
  private final ContextPools contexts;
  private final int encoding;

  /** Takes what to train dictionaries on. */
  public ZstdCompressor(Executor training) {
    this(training, null);
  }

  private ZstdCompressor(Executor training, @Nullable DictionaryTables tables) {
    this.training = training;
    this.tables = tables;
    this.contexts = tables == null ? ALONE : PRIMED;
    this.encoding = tables == null ? ENCODING : DICTIONARY_ENCODING;
  }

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
    ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + (int) Zstd.compressBound(bytes.length));
    out.putInt(bytes.length).putInt(checksum(bytes));
    ZstdDictCompress dictionary = tables == null ? null : tables.packing();
    int length = contexts.packing().use(zstd -> zstd.pack(bytes, dictionary, out));
    return plain.packedAs(encoding, Arrays.copyOf(out.array(), length), length);
  }

  /** Returns the length that a value claims to unpack to, or 0 if it makes no sound claim. */
  public static int plainBytes(Value packed) {
    boolean ours = packed.encoding() == ENCODING || packed.encoding() == DICTIONARY_ENCODING;
    int length =
        ours && packed.bytes().length > HEADER_BYTES ? ByteBuffer.wrap(packed.bytes()).getInt() : 0;
    return length > 0 && length <= MAX_PLAIN_BYTES ? length : 0;
  }

  @Override
  public @Nullable Value unpack(Value packed) {
    byte[] bytes = packed.bytes();
    int length = plainBytes(packed);
    if (!AVAILABLE || packed.encoding() != encoding || length == 0) {
      return null;
    }
    byte[] out = new byte[length];
    ByteBuffer in = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
    ZstdDictDecompress dictionary = tables == null ? null : tables.unpacking();
    boolean sound = contexts.unpacking().use(zstd -> zstd.unpack(in, dictionary, out));
    return sound && checksum(out) == in.getInt(Integer.BYTES)
        ? Value.wrap(out).withVersion(packed.version())
        : null;
  }

  @Override
  public CompletableFuture<byte[]> train(List<Value> samples) {
    return AVAILABLE
        ? CompletableFuture.supplyAsync(() -> dictionaryOf(samples), training)
        : CompletableFuture.failedFuture(new UnsupportedOperationException("zstd did not load"));
  }

  /** Samples that do not shrink even together are given up in a hundredth of the time. */
  private static byte[] dictionaryOf(List<Value> samples) {
    int sampledBytes = samples.stream().mapToInt(sample -> sample.bytes().length).sum();
    ByteBuffer together = ByteBuffer.allocate(sampledBytes);
    samples.forEach(sample -> together.put(sample.bytes()));
    if (4 * bytesPackedInRuns(together.array()) > 3L * sampledBytes) {
      throw new IllegalArgumentException("the samples have too little in common");
    }
    ZstdDictTrainer trainer = new ZstdDictTrainer(sampledBytes, DICTIONARY_BYTES, LEVEL);
    samples.forEach(sample -> trainer.addSample(sample.bytes()));
    return TrainingThread.callYielding(trainer::trainSamples);
  }

  /** On average, as much of its run comes before a sample as a dictionary could hold. */
  private static long bytesPackedInRuns(byte[] samples) {
    int runBytes = 2 * DICTIONARY_BYTES;
    long bytes = 0;
    for (int from = 0; from < samples.length; from += runBytes) {
      byte[] run = Arrays.copyOfRange(samples, from, Math.min(samples.length, from + runBytes));
      Value packed = INSTANCE.pack(Value.wrap(run));
      bytes += packed == null ? run.length : packed.sizeBytes();
    }
    return bytes;
  }

  @Override
  public Compressor with(byte[] dictionary) {
    if (!AVAILABLE) {
      return this;
    }
    return new ZstdCompressor(
        training,
        new DictionaryTables(
            new ZstdDictCompress(dictionary, LEVEL), new ZstdDictDecompress(dictionary)));
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
