package io.tailblame.sources.postgres;

import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import org.junit.jupiter.api.AutoClose;

class ChangeTableContractTest extends WritableTable implements FeedContract {
  @AutoClose private final OpenFeed feed = Shop.withChangeTable(db).openFeed();

  @Override
  public ChangeFeed feed() {
    return feed;
  }
}
