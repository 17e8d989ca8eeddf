package io.tailblame.sources.redis;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.SourceContract;
import org.junit.jupiter.api.AutoClose;
import redis.clients.jedis.Jedis;

class RedisContractTest implements SourceContract, FeedContract {
  @AutoClose private final ScratchRedis redis = new ScratchRedis();
  @AutoClose private final Jedis writer = new Jedis("127.0.0.1", redis.port());

  @AutoClose private final OpenFeed feed = backend().openFeed();

  private RedisBackend backend() {
    return RedisBackend.at(redis.url());
  }

  @Override
  public Source openSource() {
    return backend().openSource();
  }

  @Override
  public Source openOtherSource() {
    return backend().prefix("other:").openSource();
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    writer.set(key, value);
  }

  @Override
  public void delete(String key) {
    writer.del(key);
  }

  @Override
  public void stop() {
    redis.kill();
  }
}
