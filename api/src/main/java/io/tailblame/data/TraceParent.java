package io.tailblame.data;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A span of a trace that is being recorded, as W3C's {@code traceparent} header names it. */
public record TraceParent(long traceHigh, long traceLow, long span) {
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern SAMPLED =
      Pattern.compile(
          "[0-9a-f]{2}-(?!0{32})([0-9a-f]{32})-(?!0{16})([0-9a-f]{16})-[0-9a-f][13579bdf](-.*)?");

  /** Takes ids of 32 and of 16 hexadecimal digits. */
  public static TraceParent of(String traceId, String spanId) {
    return new TraceParent(
        HexFormat.fromHexDigitsToLong(traceId, 0, 16),
        HexFormat.fromHexDigitsToLong(traceId, 16, 32),
        HexFormat.fromHexDigitsToLong(spanId));
  }

  /** Returns null if the trace is not sampled or, as W3C asks, if the header is malformed. */
  public static @Nullable TraceParent parse(String header) {
    Matcher ids = SAMPLED.matcher(header);
    return ids.matches() ? of(ids.group(1), ids.group(2)) : null;
  }

  public String traceId() {
    return HEX.toHexDigits(traceHigh) + HEX.toHexDigits(traceLow);
  }

  public String spanId() {
    return HEX.toHexDigits(span);
  }

  /** Returns the header's value. */
  @Override
  public String toString() {
    return "00-" + traceId() + '-' + spanId() + "-01";
  }
}
