package io.tailblame.sources.postgres;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;

/** A {@code feed} of {@code type: postgres-change-table}. */
public final class ChangeTablePlugin implements FeedPlugin {
  @Override
  public String name() {
    return "postgres-change-table";
  }

  @Override
  public ConfiguredFeed configure(Setting feed) {
    PostgresChangeTable changes = read(feed);
    feed.find("password").ifPresent(password -> changes.password(password.secret()));
    return new ConfiguredFeed(
        changes.dataset(), /* needsRelay= */ false, context -> context.own(changes.openFeed()));
  }

  @Override
  public String setupSql(Setting feed) {
    var unused = feed.get("password"); // Whoever makes the table need not have it.
    return read(feed).sql();
  }

  private static PostgresChangeTable read(Setting feed) {
    String name = feed.get("table").parse(PostgresChangeTable::checkName);
    PostgresChangeTable changes =
        feed.get("url")
            .parseSecret(url -> PostgresChangeTable.at(url, name), PostgresPlugin.EXAMPLE_URL)
            .user(feed.get("user").text());
    feed.get("watch")
        .entries()
        .forEach((table, key) -> key.parse(text -> changes.watch(table, text)));
    return changes;
  }
}
