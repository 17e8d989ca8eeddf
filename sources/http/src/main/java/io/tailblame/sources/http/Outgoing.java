package io.tailblame.sources.http;

import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What one request asks.
 *
 * @param target the path and query
 * @param headers those that it has beyond the backend's
 * @param posted the body of a POST, or null for a GET
 */
record Outgoing(String target, Map<String, String> headers, @Nullable Posted posted) {
  /** A body, and its type unless the backend's headers give another. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared or changed.
  record Posted(String type, byte[] bytes) {}

  static Outgoing get(String target) {
    return new Outgoing(target, Map.of(), null);
  }

  /** Returns the request with one more query parameter, whose value is never repeated. */
  Outgoing withNonce(String parameter) {
    char separator = target.indexOf('?') < 0 ? '?' : '&';
    String nonce = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return new Outgoing(target + separator + parameter + '=' + nonce, headers, posted);
  }
}
