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
  /** One version of one key. */
  public record Version(long key, long number) {}

  /** What {@link #identify} returns for bytes that are no version of any key. */
  public static final Version WRONG = new Version(-1, -1);

  private static final int PLACE_BITS = 16;
  private static final int MAX_FILL_BYTES = 1 << 20;
  private static final int MAX_DIGITS = 18;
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

  /** Returns the most bytes that {@link #writeName} writes. */
  public int maxNameBytes() {
    return prefix.length + 2 * MAX_DIGITS;
  }

  /**
   * Writes the name by which a server knows {@code key}, as a bulk string of the Redis protocol,
   * and returns where it ends.
   */
  public int writeName(long key, byte[] out, int start) {
    out[start] = '$';
    int at = endLine(out, writeNumber(prefix.length + digitCount(key), out, start + 1));
    System.arraycopy(prefix, 0, out, at, prefix.length);
    return endLine(out, writeNumber(key, out, at + prefix.length));
  }

  private static int writeNumber(long number, byte[] out, int start) {
    int end = start + digitCount(number);
    long rest = number;
    for (int at = end - 1; at >= start; at--, rest /= 10) {
      out[at] = (byte) ('0' + rest % 10);
    }
    return end;
  }

  private static int endLine(byte[] out, int at) {
    out[at] = '\r';
    out[at + 1] = '\n';
    return at + 2;
  }

  /** Writes one version of a key's value. A size too small for the heading is raised to fit it. */
  public void write(long key, long version, ByteBuf out) {
    int start = out.writerIndex();
    out.writeBytes(prefix).writeCharSequence(key + ":v" + version + ":", US_ASCII);
    int fillBytes = fillBytes(key, out.writerIndex() - start);
    out.writeBytes(LETTERS, place(key, version), fillBytes);
  }

  /** Returns which key and version these bytes are, byte for byte, or {@link #WRONG}. */
  public Version identify(byte[] bytes, int from, int to) {
    int keyStart = from + prefix.length;
    if (keyStart > to || !Arrays.equals(bytes, from, keyStart, prefix, 0, prefix.length)) {
      return WRONG;
    }
    long key = numberBeforeColon(bytes, keyStart, to);
    int versionStart = keyStart + digitCount(key) + 2;
    if (key < 0 || versionStart > to || bytes[versionStart - 1] != 'v') {
      return WRONG;
    }
    long version = numberBeforeColon(bytes, versionStart, to);
    if (version < 0) {
      return WRONG;
    }
    int fillStart = versionStart + digitCount(version) + 1;
    int place = place(key, version);
    int fillEnd = place + fillBytes(key, fillStart - from);
    return Arrays.equals(bytes, fillStart, to, LETTERS, place, fillEnd)
        ? new Version(key, version)
        : WRONG;
  }

  /** Returns -1 unless a number with no leading zeros, and then a colon, starts here. */
  private static long numberBeforeColon(byte[] bytes, int from, int to) {
    int limit = Math.min(to - 1, from + MAX_DIGITS);
    int at = from;
    long number = 0;
    while (at < limit && bytes[at] >= '0' && bytes[at] <= '9') {
      number = number * 10 + (bytes[at++] - '0');
    }
    return at - from == digitCount(number) && bytes[at] == ':' ? number : -1;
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
