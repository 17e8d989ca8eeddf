/**
 * Redis as a backend. Its jar has its own copy of Jedis, so this describes it only to the build.
 */
@SuppressWarnings("requires-automatic")
module tailblame.source.redis {
  requires transitive tailblame.source.support;
  requires org.slf4j;
  requires redis.clients.jedis;
  requires static org.jspecify;

  exports io.tailblame.sources.redis;

  provides io.tailblame.plugin.SourcePlugin with
      io.tailblame.sources.redis.RedisPlugin;
}
