package io.tailblame.server.sources;

import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.sources.postgres.PostgresBackend;
import java.util.Map;

/** {@code type: postgres}. Only relays read its feed, since each reader takes a slot. */
public final class PostgresType implements SourceType {
  private static final String EXAMPLE_URL = "jdbc:postgresql://host/database";

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public Connector configure(Field source) {
    PostgresBackend backend = source.get("url").parseSecret(PostgresBackend::at, EXAMPLE_URL);
    source.get("query").parse(backend::query);
    Map<String, Field> watched = source.get("watch").entries();
    watched.forEach((table, column) -> backend.watch(table, column.text().strip()));
    source.get("publication").ifPresent(name -> name.parse(backend::publication));
    source.get("user").ifPresent(user -> backend.user(user.text()));
    source.get("role").ifPresent(role -> backend.role(role.text()));
    source.get("time_zone").ifPresent(zone -> backend.timeZone(zone.text()));
    source.get("feed_url").ifPresent(url -> url.parseSecret(backend::feedUrl, EXAMPLE_URL));
    source.get("password").ifPresent(password -> backend.password(password.text()));
    source.get("connections").ifPresent(count -> backend.connections(Adapter.connections(count)));
    FeedRoute route = watched.isEmpty() ? FeedRoute.NONE : FeedRoute.RELAY;
    return new Adapter(
        route, backend.dataset(), network -> backend.openSource(), network -> backend.openFeed());
  }
}
