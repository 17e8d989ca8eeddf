package io.tailblame.sources.redis;

import io.tailblame.sources.support.Refusal;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Keeps a feed from failing a Redis's writes. While a reader is paused, Redis buffers up to 32 MB
 * for it, and counts that toward {@code maxmemory}.
 */
final class Headroom {
  private static final long BUFFER_MB = 32;

  /** A paused feed cannot stop itself, so even a lone feed leaves some slack. */
  private static final long LEAST_BUFFERS = 2;

  private static final Pattern USED = Pattern.compile("\nused_memory:(\\d{1,18})");
  private static final Pattern LIMIT = Pattern.compile("\nmaxmemory:(\\d{1,18})");
  private static final Pattern TRACKERS = Pattern.compile("\ntracking_clients:(\\d{1,9})");
  private static final Pattern KEYS = Pattern.compile(":keys=(\\d{1,12})");
  private static final Pattern EXPIRING = Pattern.compile(",expires=(\\d{1,12})");

  private Headroom() {}

  /** Takes the reply to {@code INFO memory clients keyspace}, and the connection that gave it. */
  static void require(String info, Subscriber redis) throws Refusal, InterruptedException {
    long limitBytes = sum(LIMIT, info);
    if (limitBytes == 0 || isMeantToRunFull(info)) {
      return;
    }
    long spareMb = (limitBytes - sum(USED, info)) >> 20;
    long trackers = sum(TRACKERS, info); // Every feed is one, but other apps may have many.
    if (spareMb >= neededMb(trackers)) {
      return;
    }
    OptionalLong feeds = trackers > LEAST_BUFFERS ? redis.countFeeds() : OptionalLong.of(trackers);
    long neededMb = neededMb(feeds.orElse(trackers));
    if (spareMb < neededMb) {
      throw new Refusal(
          "Redis has under %d MB to spare, so its buffers for feeds could fail its writes; raise maxmemory%s"
              .formatted(
                  neededMb,
                  feeds.isPresent()
                      ? ""
                      : " or, if other apps use client tracking, allow this user +pubsub|numsub"));
    }
  }

  private static long neededMb(long feeds) {
    return BUFFER_MB * Math.max(LEAST_BUFFERS, feeds);
  }

  /** A volatile policy evicts only keys that expire. */
  private static boolean isMeantToRunFull(String info) {
    return info.contains("maxmemory_policy:allkeys")
        || (info.contains("maxmemory_policy:volatile")
            && 2 * sum(EXPIRING, info) > sum(KEYS, info));
  }

  private static long sum(Pattern number, String info) {
    return number.matcher(info).results().mapToLong(it -> Long.parseLong(it.group(1))).sum();
  }
}
