package io.tailblame.sources.postgres;

import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import org.junit.jupiter.api.AutoClose;

class ChangeTableContractTest implements FeedContract {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  @AutoClose private final OpenFeed feed = Shop.withChangeTable(db).openFeed();

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    db.sql(
        "INSERT INTO p VALUES (%s, '%s') ON CONFLICT (id) DO UPDATE SET v = '%2$s'"
            .formatted(key, value));
  }

  @Override
  public void delete(String key) {
    db.sql("DELETE FROM p WHERE id = " + key);
  }

  @Override
  public void stop() {
    db.kill();
  }
}
