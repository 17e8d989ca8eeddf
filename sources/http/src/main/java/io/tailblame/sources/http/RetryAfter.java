package io.tailblame.sources.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.WantedKey;
import io.tailblame.time.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds fetches back for as long as a service has asked, up to 30 s. Any thread may call it.
 *
 * <p>A {@code Retry-After} does not say whether it is about one key, one instance or the whole
 * service. So it first holds back only the keys of its own request. Every key is held back once
 * five requests in a row, each with a new key, have been turned away, and until any gets another
 * answer. A service that sheds a few requests thus still gets the rest.
 */
final class RetryAfter {
  private static final long MOST_MILLIS = 30_000;
  private static final int REFUSALS_IN_A_ROW = 5;
  private static final int MAX_KEYS = 1024;
  private static final long PAST = Long.MIN_VALUE;

  private final Clock clock;

  /** When each key may be fetched again. The key that was turned away first comes first. */
  private final Map<String, Long> keysUntilNanos = new LinkedHashMap<>();

  private long allUntilNanos = PAST;

  // These are written under the lock, and spare a healthy service's fetches from taking it.
  private volatile long lastEndNanos = PAST;
  private volatile int refusals;

  RetryAfter(Clock clock) {
    this.clock = clock;
  }

  /** Refuses a key that is being held back. */
  void check(WantedKey key) throws Refusal {
    long nowNanos = clock.nanos();
    if (nowNanos < lastEndNanos && nowNanos < untilNanos(key)) {
      throw new Refusal(Fault.OVERLOAD, "the service has asked for a pause, with Retry-After");
    }
  }

  private synchronized long untilNanos(WantedKey key) {
    return Math.max(allUntilNanos, keysUntilNanos.getOrDefault(key.text(), PAST));
  }

  /** Takes the response to a request for these keys. */
  void note(HttpResponse response, List<WantedKey> keys) {
    long pauseMillis = Math.min(pauseMillis(response), MOST_MILLIS);
    if (pauseMillis > 0) {
      turnedAway(keys, clock.nanos() + MILLISECONDS.toNanos(pauseMillis));
    } else if (refusals > 0) {
      answered();
    }
  }

  private static long pauseMillis(HttpResponse response) {
    int status = response.status().code();
    HttpHeaders headers = response.headers();
    String asked = status == 429 || status == 503 ? headers.get(HttpHeaderNames.RETRY_AFTER) : null;
    if (asked == null) {
      return 0;
    }
    return asked.matches("\\d{1,12}")
        ? SECONDS.toMillis(Long.parseLong(asked))
        : Protocol.millisIn(headers, HttpHeaderNames.RETRY_AFTER, 0)
            - Protocol.millisIn(headers, HttpHeaderNames.DATE, System.currentTimeMillis());
  }

  private synchronized void turnedAway(List<WantedKey> keys, long untilNanos) {
    boolean anyNew = false;
    for (WantedKey key : keys) {
      anyNew |= keysUntilNanos.put(key.text(), untilNanos) == null;
      if (keysUntilNanos.size() > MAX_KEYS) {
        keysUntilNanos.remove(keysUntilNanos.keySet().iterator().next());
      }
    }
    refusals = Math.min(REFUSALS_IN_A_ROW, refusals + (anyNew ? 1 : 0));
    if (refusals == REFUSALS_IN_A_ROW) {
      allUntilNanos = untilNanos;
    }
    lastEndNanos = Math.max(lastEndNanos, untilNanos);
  }

  private synchronized void answered() {
    long nowNanos = clock.nanos();
    refusals = 0;
    allUntilNanos = PAST;
    keysUntilNanos.values().removeIf(untilNanos -> untilNanos <= nowNanos);
  }
}
