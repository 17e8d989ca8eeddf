package io.tailblame.sources.redis;

import java.util.regex.Pattern;
import redis.clients.jedis.Jedis;

/** Tells the tests which Redis they have, with no help from the code that they test. */
final class Versions {
  private static final Pattern FROM_8_10 =
      Pattern.compile("redis_version:(8\\.\\d\\d|9\\.|\\d\\d\\.)");

  private Versions() {}

  static boolean hidesKeysFromFeeds(Jedis redis) {
    return FROM_8_10.matcher(redis.info("server")).find();
  }
}
