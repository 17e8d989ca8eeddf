package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/** What a response's headers tell of the proxies that it came through. */
final class Proxies {
  /** Where caches say whether they answered by themselves, as in RFC 9211's Cache-Status. */
  private static final Pattern VERDICT = Pattern.compile("(?i)(.*-)?cache(-status|-result)?");

  private static final Pattern LIFETIME = Pattern.compile("(?i)\\b(max-age|s-maxage)=\"?0*[1-9]");

  private static final Pattern HIT = Pattern.compile("(?i)(?<![a-z])(hit|stale|updating)(?![a-z])");

  /** RFC 9111 has every cache send {@code Age}. nginx does not, nor do those built on it. */
  private static final Pattern SILENT_CACHES =
      Pattern.compile("(?i)nginx|openresty|tengine|angie|kong|apisix");

  /**
   * nginx writes these headers itself, in this order, ahead of the service's. So it shows even when
   * it is set to pass on the service's {@code Server} or {@code Date}, which then come later.
   */
  private static final Pattern NGINX_ORDER =
      Pattern.compile(
          "(?i)(?=.*\\bdate )(date )?(content-type )?"
              + "(content-length (last-modified )?|(last-modified )?transfer-encoding )connection ");

  private Proxies() {}

  /** Returns whether something on the way could answer from a cache. */
  static boolean mayCache(HttpHeaders headers) {
    return headers.contains(HttpHeaderNames.AGE)
        || headers.contains(HttpHeaderNames.VIA)
        || !verdicts(headers).isEmpty()
        || headers.getAll(HttpHeaderNames.SERVER).stream()
            .anyMatch(server -> SILENT_CACHES.matcher(server).lookingAt())
        || (headers.contains(HttpHeaderNames.CONNECTION)
            && NGINX_ORDER.matcher(namesInOrder(headers)).lookingAt());
  }

  /** Returns whether a cache that shows no sign of itself, as in a framework, may keep this. */
  static boolean invitesCaching(HttpHeaders headers) {
    return headers.getAll(HttpHeaderNames.CACHE_CONTROL).stream()
            .anyMatch(directives -> LIFETIME.matcher(directives).find())
        || (headers.contains(HttpHeaderNames.EXPIRES)
            && millis(headers, HttpHeaderNames.EXPIRES) > millis(headers, HttpHeaderNames.DATE));
  }

  /** Returns a header's date, or 0 if it is missing or is no date. */
  private static long millis(HttpHeaders headers, AsciiString name) {
    Date date = DateFormatter.parseHttpDate(headers.get(name, ""));
    return date == null ? 0 : date.toInstant().toEpochMilli();
  }

  private static List<String> verdicts(HttpHeaders headers) {
    List<String> verdicts = new ArrayList<>(0);
    headers
        .iteratorCharSequence()
        .forEachRemaining(
            header -> {
              if (AsciiString.containsIgnoreCase(header.getKey(), "cache")
                  && VERDICT.matcher(header.getKey()).matches()) {
                verdicts.add(header.getValue().toString());
              }
            });
    return verdicts;
  }

  private static CharSequence namesInOrder(HttpHeaders headers) {
    StringBuilder names = new StringBuilder();
    headers
        .iteratorCharSequence()
        .forEachRemaining(each -> names.append(each.getKey()).append(' '));
    return names;
  }

  /**
   * Refuses an answer that a cache admits to, or that is older than its request. Each cache adds a
   * line, and one that answers by itself repeats the lines of those behind it.
   */
  static void requireUncached(HttpHeaders headers, long waitedNanos) throws Refusal {
    boolean cached = false;
    for (String age : headers.getAll(HttpHeaderNames.AGE)) {
      cached |=
          !age.matches("\\d{1,9}") || Long.parseLong(age) > NANOSECONDS.toSeconds(waitedNanos);
    }
    for (String verdict : verdicts(headers)) {
      // "fwd=" says that the request was passed on, as in "fwd=stale".
      cached |= HIT.matcher(verdict.replaceAll("fwd=\\w+", "")).find();
    }
    if (cached) {
      throw oldAnswer();
    }
  }

  static Refusal oldAnswer() {
    return new Refusal(
        "a cache on the way to the service gave an old answer; turn it off for this path, or"
            + " make the query part of its key");
  }

  /** Returns the path and query with one more parameter, whose value is never repeated. */
  static String withNonce(String target, String parameter) {
    char separator = target.indexOf('?') < 0 ? '?' : '&';
    long nonce = ThreadLocalRandom.current().nextLong();
    return target + separator + parameter + '=' + Long.toHexString(nonce);
  }
}
