package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tailblame.lab.scenario.Scenario.Content;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * Makes and verifies the values of one simulated backend. Any thread may call it.
 *
 * <p>A value is a heading such as {@code reviews:17:v3:}, and a {@link Filling} up to the key's
 * size.
 */
public final class Values {
  /** One version of one key. */
  public record Version(long key, long number) {}

  /** What {@link #identify} returns for bytes that are no version of any key. */
  public static final Version WRONG = new Version(-1, -1);

  private static final int MAX_DIGITS = 18;

  private final byte[] prefix;
  private final byte[] opening;
  private final Filling filling;
  private final long salt;
  private final LongToIntFunction sizeBytes;

  /** Takes the backend's name, and the size of each key's value, up to 1 MB. */
  public Values(String backend, Content content, LongToIntFunction sizeBytes) {
    this.filling = content == Content.JSON ? ProductJson.INSTANCE : RandomText.PRINTABLE;
    this.opening = (filling.opening() + backend + ":").getBytes(UTF_8);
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
    out.writeBytes(opening).writeCharSequence(key + ":v" + version + ":", US_ASCII);
    int fillBytes = fillBytes(key, out.writerIndex() - start);
    filling.write(hash(key, version), fillBytes, out);
  }

  /** Returns which key and version these bytes are, byte for byte, or {@link #WRONG}. */
  public Version identify(byte[] bytes, int from, int to) {
    int keyStart = from + opening.length;
    if (keyStart > to || !Arrays.equals(bytes, from, keyStart, opening, 0, opening.length)) {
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
    return filling.matches(
            hash(key, version), fillBytes(key, fillStart - from), bytes, fillStart, to)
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

  private long hash(long key, long version) {
    long golden = 0x9E3779B97F4A7C15L;
    return ((salt * golden + key) * golden + version) * golden;
  }

  private static int digitCount(long number) {
    int count = 1;
    for (long rest = number; rest >= 10; rest /= 10) {
      count++;
    }
    return count;
  }
}
