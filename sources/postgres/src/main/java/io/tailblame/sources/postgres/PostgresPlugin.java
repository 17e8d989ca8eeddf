package io.tailblame.sources.postgres;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.StandInRule;
import io.tailblame.sources.support.sql.SqlSourcePlugin;
import org.jspecify.annotations.Nullable;

/**
 * {@code type: postgres}. Only relays and their stand-ins read its replication feed, since each
 * reader takes a slot.
 */
public final class PostgresPlugin extends SqlSourcePlugin<PostgresBackend> {
  static final String EXAMPLE_URL = "jdbc:postgresql://host/database";

  public PostgresPlugin() {
    super(EXAMPLE_URL);
  }

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  protected PostgresBackend readOwnFields(Setting source) {
    PostgresBackend backend = source.get("url").parseSecret(PostgresBackend::at, EXAMPLE_URL);
    Setting query = source.get("query");
    if (!source.get("table").present()) {
      query.parse(backend::query);
    } else if (query.present()) {
      throw query.error("give either a query or a table");
    } else {
      readTable(source, backend);
    }
    if (!hasChangeTable(source)) {
      source
          .get("watch")
          .entries()
          .forEach((table, column) -> backend.watch(table, column.text().strip()));
      source.find("publication").ifPresent(name -> name.parse(backend::publication));
      source.find("feed_url").ifPresent(url -> url.parseSecret(backend::feedUrl, EXAMPLE_URL));
    }
    source.find("role").ifPresent(role -> backend.role(role.text()));
    source.find("time_zone").ifPresent(zone -> backend.timeZone(zone.text()));
    return backend;
  }

  @Override
  protected @Nullable ConfiguredFeed otherFeed(PostgresBackend backend, Setting source) {
    return replicationFeed(backend, source, Pairing.OWN);
  }

  /** Returns the feed of a {@code feed} section, or null if that watches nothing. */
  @Nullable ConfiguredFeed separateFeed(Setting feed) {
    PostgresBackend backend = read(feed);
    feed.find("password").ifPresent(password -> backend.password(password.secret()));
    return replicationFeed(backend, feed, Pairing.SEPARATE);
  }

  private static @Nullable ConfiguredFeed replicationFeed(
      PostgresBackend backend, Setting source, Pairing pairing) {
    return source.get("watch").entries().isEmpty()
        ? null
        : new ConfiguredFeed(
                backend.dataset(),
                /* needsRelay= */ true,
                context -> context.own(backend.openFeed(pairing, context.standsIn())))
            .withStandIns(StandInRule.ALWAYS);
  }
}
