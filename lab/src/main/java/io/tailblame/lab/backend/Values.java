package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongToIntFunction;

/**
 * Makes and verifies the values of one simulated backend. Any thread may call it.
 *
 * <p>A value is a heading such as {@code reviews:17:v3:}, filled to the key's size with letters.
 * The letters are a slice of one fixed random text, at a place that the backend, key and version
 * choose. So making a value is one copy and checking it is one comparison, yet a value spliced from
 * two others is caught wherever the splice falls.
 */
public final class Values {
  /** What {@link #versionOf} returns for bytes that are no version of the key. */
  public static final long WRONG = -1;

  private static final int PLACE_BITS = 16;
  private static final int MAX_FILL_BYTES = 1 << 20;
  private static final int MAX_VERSION_DIGITS = 18;
  private static final byte[] LETTERS = letters();

  private final byte[] prefix;
  private final long salt;
  private final LongToIntFunction sizeBytes;

  /** Takes the backend's name, and the size of each key's value, up to 1 MB. */
  public Values(String backend, LongToIntFunction sizeBytes) {
    this.prefix = (backend + ":").getBytes(UTF_8);
    this.salt = backend.hashCode();
    this.sizeBytes = sizeBytes;
  }

  /**
   * Writes the name by which a server knows {@code key}, as a bulk string of the Redis protocol.
   */
  public void writeName(long key, ByteBuf out) {
    String digits = Long.toString(key);
    out.writeCharSequence("$" + (prefix.length + digits.length()) + "\r\n", US_ASCII);
    out.writeBytes(prefix).writeCharSequence(digits + "\r\n", US_ASCII);
  }

  /** Writes one version of a key's value. A size too small for the heading is raised to fit it. */
  public void write(long key, long version, ByteBuf out) {
    int start = out.writerIndex();
    out.writeBytes(prefix).writeCharSequence(key + ":v" + version + ":", US_ASCII);
    int fillBytes = fillBytes(key, out.writerIndex() - start);
    out.writeBytes(LETTERS, place(key, version), fillBytes);
  }

  /** Returns which version of {@code key} the first {@code length} bytes are, or {@link #WRONG}. */
  public long versionOf(long key, byte[] bytes, int length) {
    int keyEnd = prefix.length + digitCount(key);
    if (length < keyEnd + 4
        || !Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length)
        || bytes[keyEnd] != ':'
        || bytes[keyEnd + 1] != 'v') {
      return WRONG;
    }
    long rest = key;
    for (int at = keyEnd - 1; at >= prefix.length; at--, rest /= 10) {
      if (bytes[at] != '0' + rest % 10) {
        return WRONG;
      }
    }
    int versionStart = keyEnd + 2;
    int limit = Math.min(length - 1, versionStart + MAX_VERSION_DIGITS);
    int at = versionStart;
    long version = 0;
    while (at < limit && bytes[at] >= '0' && bytes[at] <= '9') {
      version = version * 10 + (bytes[at++] - '0');
    }
    if (at - versionStart != digitCount(version) || bytes[at++] != ':') {
      return WRONG;
    }
    int place = place(key, version);
    return Arrays.equals(bytes, at, length, LETTERS, place, place + fillBytes(key, at))
        ? version
        : WRONG;
  }

  private int fillBytes(long key, int headingBytes) {
    return Math.max(0, sizeBytes.applyAsInt(key) - headingBytes);
  }

  private int place(long key, long version) {
    long golden = 0x9E3779B97F4A7C15L;
    return (int) ((((salt * golden + key) * golden + version) * golden) >>> (64 - PLACE_BITS));
  }

  private static int digitCount(long number) {
    int count = 1;
    for (long rest = number; rest >= 10; rest /= 10) {
      count++;
    }
    return count;
  }

  private static byte[] letters() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] letters = new byte[MAX_FILL_BYTES + (1 << PLACE_BITS)];
    for (int i = 0; i < letters.length; i++) {
      letters[i] = (byte) ('a' + random.nextInt(26));
    }
    return letters;
  }
}
