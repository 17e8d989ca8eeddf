package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tailblame.sources.support.Refusal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a response's headers tell of the proxies that it came through. */
final class Proxies {
  /** Where caches say whether they answered by themselves. The first is RFC 9211's. */
  private static final List<AsciiString> VERDICTS =
      Stream.of("cache-status", "x-cache", "x-cache-status", "cf-cache-status")
          .map(AsciiString::cached)
          .toList();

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
        || VERDICTS.stream().anyMatch(headers::contains)
        || headers.getAll(HttpHeaderNames.SERVER).stream()
            .anyMatch(server -> SILENT_CACHES.matcher(server).lookingAt())
        || (headers.contains(HttpHeaderNames.CONNECTION)
            && NGINX_ORDER.matcher(namesInOrder(headers)).lookingAt());
  }

  private static CharSequence namesInOrder(HttpHeaders headers) {
    StringBuilder names = new StringBuilder();
    headers
        .iteratorCharSequence()
        .forEachRemaining(each -> names.append(each.getKey()).append(' '));
    return names;
  }

  /**
   * Returns whether an age is just one more than is allowed. Traffic Server can count the same
   * second twice: once since the {@code Date}, and once in its wait (RFC 2616, section 13.2.3).
   */
  static boolean mayBeRoundedUp(HttpHeaders headers, long waitedNanos) {
    return headers
        .getAll(HttpHeaderNames.AGE)
        .contains(Long.toString(greatestAge(waitedNanos) + 1));
  }

  private static long greatestAge(long waitedNanos) {
    return NANOSECONDS.toSeconds(waitedNanos) + 1;
  }

  /**
   * Refuses an answer that a cache admits to, or that is older than its request. Each cache adds a
   * line, and one that answers by itself repeats the lines of those behind it.
   *
   * <p>A proxy works {@code Age} out from clocks that count whole seconds, so it gives a fresh
   * answer an age of 1 whenever a second ends while it waits (RFC 9111, section 4.2.3).
   */
  static void requireUncached(HttpHeaders headers, long waitedNanos) throws Refusal {
    boolean cached = false;
    for (String age : headers.getAll(HttpHeaderNames.AGE)) {
      cached |= !age.matches("\\d{1,9}") || Long.parseLong(age) > greatestAge(waitedNanos);
    }
    for (AsciiString name : VERDICTS) {
      for (String verdict : headers.getAll(name)) {
        // "fwd=" says that the request was passed on, as in "fwd=stale".
        cached |= HIT.matcher(verdict.replaceAll("fwd=\\w+", "")).find();
      }
    }
    if (cached) {
      throw new Refusal(
          "a cache on the way to the service gave an old answer; turn it off for this path, or"
              + " make the query part of its key. If nothing caches, the service's clock is behind"
              + " its proxy's");
    }
  }
}
