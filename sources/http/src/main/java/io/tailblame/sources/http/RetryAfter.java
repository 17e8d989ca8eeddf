package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;

/** Reads the {@code Retry-After} of a 429 or 503. */
final class RetryAfter {
  private RetryAfter() {}

  /** Returns how long the service asks to be left alone, which is 0 or less if it does not. */
  static long nanosIn(HttpResponse response) {
    int status = response.status().code();
    HttpHeaders headers = response.headers();
    String asked = status == 429 || status == 503 ? headers.get(HttpHeaderNames.RETRY_AFTER) : null;
    if (asked == null) {
      return 0;
    }
    return asked.matches("\\d{1,12}")
        ? SECONDS.toNanos(Long.parseLong(asked))
        : MILLISECONDS.toNanos(
            Protocol.millisIn(headers, HttpHeaderNames.RETRY_AFTER, 0)
                - Protocol.millisIn(headers, HttpHeaderNames.DATE, System.currentTimeMillis()));
  }
}
