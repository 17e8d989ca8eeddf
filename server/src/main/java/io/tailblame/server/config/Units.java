package io.tailblame.server.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations and sizes, as files and flags write them. */
public final class Units {
  private static final Pattern AMOUNT = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,12})?) *([a-z]+)");
  private static final Map<String, Long> NANOS =
      Map.of("ms", 1_000_000L, "s", 1_000_000_000L, "m", 60_000_000_000L, "h", 3_600_000_000_000L);
  private static final Map<String, Long> BYTES =
      Map.of(
          "b", 1L, "kb", 1L << 10, "kib", 1L << 10, "mb", 1L << 20, "mib", 1L << 20, "gb", 1L << 30,
          "gib", 1L << 30);

  private Units() {}

  /**
   * Parses a duration such as {@code 150ms} or {@code 1.5s}.
   *
   * @throws IllegalArgumentException with the fix as its message
   */
  public static long durationNanos(String text) {
    return parse(text, NANOS, "write a duration with its unit (ms, s, m or h), such as 150ms");
  }

  /**
   * Parses a size such as {@code 32GB}, in powers of 1024.
   *
   * @throws IllegalArgumentException with the fix as its message
   */
  public static long sizeBytes(String text) {
    return parse(text, BYTES, "write a size with its unit (B, KB, MB or GB), such as 32GB");
  }

  /** Writes a size for people to read, such as {@code 1.5GB}. */
  public static String formatSize(long bytes) {
    int power = bytes < 1024 ? 0 : Math.min(3, (63 - Long.numberOfLeadingZeros(bytes)) / 10);
    return rounded(bytes, 1L << (10 * power)) + new String[] {"B", "KB", "MB", "GB"}[power];
  }

  /** Writes a duration for people to read, such as {@code 150ms}. */
  public static String formatDuration(long nanos) {
    return nanos < 1_000_000_000L
        ? rounded(nanos, 1_000_000L) + "ms"
        : rounded(nanos, 1_000_000_000L) + "s";
  }

  private static String rounded(long amount, long unit) {
    return BigDecimal.valueOf(amount)
        .divide(BigDecimal.valueOf(unit), 1, RoundingMode.HALF_UP)
        .stripTrailingZeros()
        .toPlainString();
  }

  private static long parse(String text, Map<String, Long> units, String fix) {
    Matcher matcher = AMOUNT.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (unit == null) {
      throw new IllegalArgumentException(fix);
    }
    BigDecimal amount = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit));
    if (amount.compareTo(BigDecimal.valueOf(1L << 60)) > 0) {
      throw new IllegalArgumentException("that is too large");
    }
    return amount.longValue();
  }
}
