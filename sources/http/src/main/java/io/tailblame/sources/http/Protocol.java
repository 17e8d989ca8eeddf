package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaders;
import io.tailblame.data.Value;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Date;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The words that both ends of an HTTP backend use. See docs/http-protocol.md. */
final class Protocol {
  static final String TIMEOUT_HEADER = "Tailblame-Timeout-Ms";
  static final String NOT_BEFORE_HEADER = "Tailblame-Not-Before";
  static final String POSITION_HEADER = "Tailblame-Position";
  static final String KEY_HEADER = "Tailblame-Key";
  static final String PROVISIONAL_HEADER = "Tailblame-Provisional";
  static final String VERSION_HEADER = "Tailblame-Version";

  /** Says {@link #VALUES} if the reply may carry versions and values, which 0.6.0 cannot read. */
  static final String ACCEPT_HEADER = "Tailblame-Accept";

  static final String VALUES = "values";
  static final String NONCE_PARAMETER = "tailblame-nonce";

  static final String BATCH_FORMAT = "tailblame-batch/1";
  static final String FEED_FORMAT = "tailblame-changes/1";
  static final String CURRENT = "current";
  static final String MORE = "more";
  static final String RESET = "reset";

  private static final Pattern POSITION = Pattern.compile("(\\d{1,18}):(\\d{1,18})");

  private static final Pattern VERSION = Pattern.compile("\\d{1,18}|[0-8]\\d{18}");

  /** Netty throws for a longer date. */
  private static final int MAX_DATE_CHARS = 64;

  private Protocol() {}

  static String escape(String key) {
    return URLEncoder.encode(key, UTF_8).replace("+", "%20");
  }

  /**
   * Refuses a bare plus: encoders disagree on whether it is a space, and a guess could be stale.
   */
  static String unescape(String escaped) throws Refusal {
    try {
      if (escaped.chars().allMatch(c -> c > ' ' && c < 0x7f && c != '+')) {
        return escaped.indexOf('%') < 0 ? escaped : URLDecoder.decode(escaped, UTF_8);
      }
    } catch (IllegalArgumentException e) {
      // Refused below.
    }
    throw new Refusal("the service sent a key that is not percent-encoded; + must be %2B or %20");
  }

  /**
   * Returns a header's date in milliseconds, or {@code otherwise} if it has none that can be read.
   */
  static long millisIn(HttpHeaders headers, CharSequence name, long otherwise) {
    String text = headers.get(name, "");
    Date date = text.length() > MAX_DATE_CHARS ? null : DateFormatter.parseHttpDate(text);
    return date == null ? otherwise : date.toInstant().toEpochMilli();
  }

  /** Returns the value with the version that the service gave it, if it gave one. */
  static Value versioned(Value value, @Nullable String version) throws Refusal {
    if (version != null && !VERSION.matcher(version).matches()) {
      throw new Refusal("the service sent a version that is not a whole number below 9e18");
    }
    return version == null ? value : value.withVersion(Long.parseLong(version));
  }

  static String print(Position position) {
    return position.epoch() + ":" + position.offset();
  }

  /** Returns null if the text is missing or is no position. */
  static @Nullable Position position(@Nullable String text) {
    Matcher parts = POSITION.matcher(text == null ? "" : text);
    return parts.matches()
        ? new Position(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)))
        : null;
  }
}
