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
public record Key(Backend backend, int rank) {
  /** Starts every value, so that one can be spotted on a wire or in a log. */
  public static final String MARK = "val!";

  private static final int GROUP_KEYS = 4;

  /** Made once, since making dozens at a time would hold up the threads that time replies. */
  private static final Map<Key, byte[]> LARGE = new ConcurrentHashMap<>();

  public static List<Key> range(Backend backend, int fromRank, int count) {
    return IntStream.range(fromRank, fromRank + count)
        .mapToObj(rank -> new Key(backend, rank))
        .toList();
  }

  /** Draws a rank with a chance of about 1/rank. */
  public static Key skewed(Backend backend, RandomGenerator random) {
    return new Key(backend, (int) Math.pow(backend.keys + 1, random.nextDouble()));
  }

  /** Only a tenth of the keys are ever deleted, so a nil for any other is always wrong. */
  public boolean isAbsent(int version) {
    if (backend == Backend.IMMUTABLE) {
      return rank > Backend.WARM_KEYS && version == 0;
    }
    return rank % 10 == 3 && (rank / 10 + version) % 2 == 0;
  }

  /** The keys that are written with it, itself included. */
  public List<Key> group() {
    return backend == Backend.GROUPED
        ? range(backend, family() * GROUP_KEYS + 1, GROUP_KEYS)
        : List.of(this);
  }

  /** Its group's name, if its backend has groups. */
  public int family() {
    return (rank - 1) / GROUP_KEYS;
  }

  /** As its backend spells it. */
  public String name() {
    return backend == Backend.GROUPED ? "{" + family() + "}:" + rank : Integer.toString(rank);
  }

  /** A storm names keys past the backend's own, which are never read. */
  boolean isUnread() {
    return rank > backend.keys;
  }

  public byte[] value(int version) {
    if (backend.isOnTrial()) {
      return json(version).getBytes(ISO_8859_1);
    }
    return backend == Backend.MEDIA && version == 0
        ? LARGE.computeIfAbsent(this, key -> generate(0))
        : generate(version);
  }

  /** A trial's value. A few are too large for a feed to carry. */
  public String json(int version) {
    var json = new StringBuilder(beforeVersion()).append(version).append(':');
    var random = new SplittableRandom(json.toString().hashCode());
    int meanBytes = rank % 1000 == 199 ? 16_000 : backend.meanBytes;
    random.ints(random.nextInt(2 * meanBytes), 'a', 'i').forEach(json::appendCodePoint);
    return json.append("\"}").toString();
  }

  private String beforeVersion() {
    return (backend.isOnTrial() ? "{\"id\":" + rank + ",\"body\":\"" : "") + MARK + this + ":";
  }

  private byte[] generate(int version) {
    byte[] head = (beforeVersion() + version + ":").getBytes(ISO_8859_1);
    var random = new SplittableRandom(Arrays.hashCode(head));
    int meanBytes = rank % 500 == 499 ? 100_000 : backend.meanBytes;
    byte[] value = new byte[head.length + random.nextInt(2 * meanBytes)];
    random.nextBytes(value);
    System.arraycopy(head, 0, value, 0, head.length);
    return value;
  }

  /** Returns the version that these bytes are, or {@link History.Answer#WRONG}. */
  public int versionOf(byte[] value) {
    int at = beforeVersion().length();
    int version = 0;
    for (int end = Math.min(value.length, at + 9); at < end && value[at] != ':'; at++) {
      version = 10 * version + value[at] - '0';
    }
    boolean exact = version >= 0 && !isAbsent(version) && Arrays.equals(value, value(version));
    return exact ? version : History.Answer.WRONG;
  }

  @Override
  public String toString() {
    return backend.label + ":" + name();
  }
}
