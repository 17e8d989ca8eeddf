package io.tailblame.sources.postgres;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.SourcePlugin;

/** {@code type: postgres}. Only relays read its feed, since each reader takes a slot. */
public final class PostgresPlugin implements SourcePlugin {
  static final String EXAMPLE_URL = "jdbc:postgresql://host/database";

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public ConfiguredSource configure(Setting source) {
    PostgresBackend backend = read(source);
    return new ConfiguredSource(
        context -> context.own(backend.openSource()), watches(source) ? feedOf(backend) : null);
  }

  static boolean watches(Setting section) {
    return !section.get("watch").entries().isEmpty();
  }

  static ConfiguredFeed feedOf(PostgresBackend backend) {
    return new ConfiguredFeed(
        backend.dataset(), /* needsRelay= */ true, context -> context.own(backend.openFeed()));
  }

  static PostgresBackend read(Setting source) {
    PostgresBackend backend = source.get("url").parseSecret(PostgresBackend::at, EXAMPLE_URL);
    source.get("query").parse(backend::query);
    source
        .get("watch")
        .entries()
        .forEach((table, column) -> backend.watch(table, column.text().strip()));
    source.find("publication").ifPresent(name -> name.parse(backend::publication));
    source.find("user").ifPresent(user -> backend.user(user.text()));
    source.find("role").ifPresent(role -> backend.role(role.text()));
    source.find("time_zone").ifPresent(zone -> backend.timeZone(zone.text()));
    source.find("feed_url").ifPresent(url -> url.parseSecret(backend::feedUrl, EXAMPLE_URL));
    source.find("password").ifPresent(password -> backend.password(password.secret()));
    source
        .find("connections")
        .ifPresent(count -> backend.connections((int) count.integer(1, 1024)));
    return backend;
  }
}
