package io.tailblame.sources.redis;

import io.tailblame.sources.support.Refusal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a feed from failing a Redis's writes. While a reader is paused, Redis buffers up to 32 MB
 * for it, and counts that toward {@code maxmemory}.
 */
final class Headroom {
  /** Enough for two relays. */
  private static final long LEAST_BYTES = 64 << 20;

  private static final Pattern USED = Pattern.compile("\nused_memory:(\\d{1,18})");
  private static final Pattern LIMIT = Pattern.compile("\nmaxmemory:([1-9]\\d{0,17})");

  private Headroom() {}

  /** Takes the reply to {@code INFO memory}. A Redis that evicts is meant to run full. */
  static void require(String info) throws Refusal {
    Matcher used = USED.matcher(info);
    Matcher limit = LIMIT.matcher(info);
    if (limit.find()
        && used.find()
        && info.contains("maxmemory_policy:noeviction")
        && Long.parseLong(limit.group(1)) - Long.parseLong(used.group(1)) < LEAST_BYTES) {
      throw new Refusal(
          "Redis has under 64 MB to spare, so its buffer for the feed could fail its writes; raise maxmemory");
    }
  }
}
