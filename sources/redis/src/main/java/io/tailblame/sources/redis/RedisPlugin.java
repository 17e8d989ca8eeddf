package io.tailblame.sources.redis;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.SourcePlugin;
import io.tailblame.plugin.StandInRule;
import io.tailblame.sources.support.ClientTls;

/**
 * {@code type: redis}. Its feed serves no other source, since only this one sees a key expire in
 * time.
 */
public final class RedisPlugin implements SourcePlugin {
  @Override
  public String name() {
    return "redis";
  }

  @Override
  public ConfiguredSource configure(Setting source) {
    RedisBackend backend = source.get("url").parseSecret(RedisBackend::at, "redis://host");
    source.find("user").ifPresent(user -> backend.user(user.text()));
    source.find("password").ifPresent(password -> backend.password(password.secret()));
    source
        .find("tls")
        .ifPresent(
            section -> source.get("url").parseSecret(url -> backend.tls(ClientTls.from(section))));
    source.find("cluster").filter(Setting::flag).ifPresent(on -> backend.cluster());
    source.find("prefix").ifPresent(prefix -> backend.prefix(prefix.text()));
    source
        .find("connections")
        .ifPresent(count -> backend.connections((int) count.integer(1, 1024)));
    return new ConfiguredSource(
        context -> context.own(backend.openSource()),
        new ConfiguredFeed(
                backend.feedDataset(),
                /* needsRelay= */ false,
                context -> context.own(backend.openFeed(context.standsIn())))
            .withStandIns(StandInRule.ALWAYS));
  }
}
