package io.tailblame.server.sources;

import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.sources.redis.RedisBackend;

/** {@code type: redis}. */
public final class RedisType implements SourceType {
  @Override
  public String name() {
    return "redis";
  }

  @Override
  public Connector configure(Field source) {
    RedisBackend backend = source.get("url").parseSecret(RedisBackend::at, "redis://host");
    source.get("user").ifPresent(user -> backend.user(user.text()));
    source.get("password").ifPresent(password -> backend.password(password.text()));
    source.get("prefix").ifPresent(prefix -> backend.prefix(prefix.text()));
    source.get("connections").ifPresent(count -> backend.connections(Adapter.connections(count)));
    return new Adapter(
        FeedRoute.DIRECT,
        backend.feedDataset(),
        network -> backend.openSource(),
        network -> backend.openFeed());
  }
}
