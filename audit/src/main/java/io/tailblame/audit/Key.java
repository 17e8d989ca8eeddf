package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A key, and what each of its versions holds. Version 0 is there before the first write. */
record Key(Backend backend, int rank) {
  /** Starts every value, so that one can be spotted on a wire or in a log. */
  static final String MARK = "val!";

  /** Made once, since making dozens at a time would hold up the threads that time replies. */
  private static final Map<Key, byte[]> LARGE = new ConcurrentHashMap<>();

  static List<Key> range(Backend backend, int fromRank, int count) {
    return IntStream.range(fromRank, fromRank + count)
        .mapToObj(rank -> new Key(backend, rank))
        .toList();
  }

  /** Draws a rank with a chance of about 1/rank. */
  static Key skewed(Backend backend, RandomGenerator random) {
    return new Key(backend, (int) Math.pow(backend.keys + 1, random.nextDouble()));
  }

  /** Only a tenth of the keys are ever deleted, so a nil for any other is always wrong. */
  boolean isAbsent(int version) {
    return rank % 10 == 3 && (rank / 10 + version) % 2 == 0;
  }

  /** A storm names keys past the backend's own, which are never read. */
  boolean isUnread() {
    return rank > backend.keys;
  }

  byte[] value(int version) {
    return backend == Backend.MEDIA && version == 0
        ? LARGE.computeIfAbsent(this, key -> generate(0))
        : generate(version);
  }

  private byte[] generate(int version) {
    byte[] head = (MARK + this + ":" + version + ":").getBytes(ISO_8859_1);
    var random = new SplittableRandom(Arrays.hashCode(head));
    int meanBytes = rank % 500 == 499 ? 100_000 : backend.meanBytes;
    byte[] value = new byte[head.length + random.nextInt(2 * meanBytes)];
    random.nextBytes(value);
    System.arraycopy(head, 0, value, 0, head.length);
    return value;
  }

  /** Returns the version that these bytes are, or {@link History.Answer#WRONG}. */
  int versionOf(byte[] value) {
    int at = (MARK + this + ":").length();
    int version = 0;
    for (int end = Math.min(value.length, at + 9); at < end && value[at] != ':'; at++) {
      version = 10 * version + value[at] - '0';
    }
    boolean exact = version >= 0 && !isAbsent(version) && Arrays.equals(value, value(version));
    return exact ? version : History.Answer.WRONG;
  }

  @Override
  public String toString() {
    return backend.label + ":" + rank;
  }
}
