package io.tailblame.internal.pack;

import io.tailblame.data.Value;
import io.tailblame.internal.store.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Packs one backend's values, and learns a dictionary for the short ones, which have few repeats
 * within themselves. Thread-safe.
 *
 * <p>The first short values that it is given are its samples. It keeps their dictionary if that
 * helps with other samples, and once the partition is large enough to pay for it. A partition has
 * at most one dictionary in its life, and keeps it with its entries, so no entry has to name it.
 * The dictionary holds users' data, and never leaves this server.
 */
final class LearningCompressor {
  /** A dictionary saves a longer value a tenth of its space, and takes a third more time. */
  static final int SHORT_BYTES = 8 << 10;

  private static final int SAMPLE_BYTES = 160 << 10;

  private final Compressor alone;
  private final Partition partition;
  private final Executor turns;

  // Guarded by this.
  private List<Value> samples = new ArrayList<>();
  private int sampledBytes;

  /** Whether it has made its one attempt at a dictionary. */
  private volatile boolean learned;

  /** A dictionary that the partition has had no room for yet. */
  private volatile byte @Nullable [] unplaced;

  private volatile @Nullable Compressor withDictionary;

  /** Takes what decides when its training starts. */
  LearningCompressor(Compressor alone, Partition partition, Executor turns) {
    this.turns = turns;
    this.alone = alone;
    this.partition = partition;
    byte[] inherited = partition.dictionary();
    learned = inherited.length > 0;
    withDictionary = learned ? alone.with(inherited) : null;
  }

  /** Returns whether a value should stay plain for now, since a dictionary is on its way. */
  boolean learnsFrom(Value plain) {
    if (learned || plain.sizeBytes() >= SHORT_BYTES) {
      return false;
    }
    sample(plain);
    return true;
  }

  /** Returns whether it has all its samples, and is waiting for their dictionary. */
  synchronized boolean isTraining() {
    return !learned && sampledBytes >= SAMPLE_BYTES;
  }

  private synchronized void sample(Value plain) {
    if (sampledBytes >= SAMPLE_BYTES) {
      return;
    }
    samples.add(plain);
    sampledBytes += plain.sizeBytes();
    if (sampledBytes >= SAMPLE_BYTES) {
      List<Value> all = samples;
      int tests = all.size() / 5;
      turns.execute(() -> learn(all.subList(tests, all.size()), all.subList(0, tests)));
      samples = new ArrayList<>();
    }
  }

  private void learn(List<Value> lessons, List<Value> tests) {
    var unused =
        alone
            .train(lessons)
            .thenAccept(dictionary -> unplaced = savesATenth(dictionary, tests) ? dictionary : null)
            .whenComplete((nothing, failure) -> learned = unplaced == null);
  }

  private boolean savesATenth(byte[] dictionary, List<Value> tests) {
    return 10 * packedBytes(alone.with(dictionary), tests) <= 9 * packedBytes(alone, tests);
  }

  private static long packedBytes(Compressor compressor, List<Value> values) {
    long bytes = 0;
    for (Value plain : values) {
      Value packed = pack(compressor, plain);
      bytes += (packed == null ? plain : packed).sizeBytes();
    }
    return bytes;
  }

  /** Puts a new dictionary to use, if there is room for it. For one thread at a time. */
  void tick() {
    byte[] dictionary = unplaced;
    if (dictionary == null) {
      return;
    }
    if (partition.holdDictionary(dictionary)) {
      withDictionary = alone.with(dictionary);
      unplaced = null;
    }
    learned = true;
  }

  /** Returns the packed form if it saves a quarter, which Base64 alone does not. */
  @Nullable Value pack(Value plain) {
    Compressor primed = withDictionary;
    return pack(primed != null && plain.sizeBytes() < SHORT_BYTES ? primed : alone, plain);
  }

  /** Does the same with no dictionary. */
  @Nullable Value packAlone(Value plain) {
    return pack(alone, plain);
  }

  private static @Nullable Value pack(Compressor compressor, Value plain) {
    Value packed = compressor.pack(plain);
    return packed == null || 4L * packed.sizeBytes() > 3L * plain.sizeBytes() ? null : packed;
  }

  /** Returns the plain form of a value in any form, or null if it cannot be unpacked. */
  @Nullable Value plain(Value value) {
    if (value.encoding() == Value.PLAIN) {
      return value;
    }
    if (value.original() != null) {
      return value.original();
    }
    Compressor primed = withDictionary;
    boolean needsDictionary = value.encoding() == ZstdCompressor.DICTIONARY_ENCODING;
    return (primed != null && needsDictionary ? primed : alone).unpack(value);
  }
}
