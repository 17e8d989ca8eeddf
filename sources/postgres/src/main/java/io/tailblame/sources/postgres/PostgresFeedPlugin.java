package io.tailblame.sources.postgres;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.FeedPlugin;
import io.tailblame.plugin.Setting;

/** A {@code feed} of {@code type: postgres}, for a service in front of the database. */
public final class PostgresFeedPlugin implements FeedPlugin {
  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public ConfiguredFeed configure(Setting feed) {
    ConfiguredFeed changes = new PostgresPlugin().separateFeed(feed);
    if (changes == null) {
      throw feed.get("watch")
          .error("name each table to follow and its key column, as in {products: id}");
    }
    return changes;
  }
}
