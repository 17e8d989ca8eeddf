package io.tailblame.sources.mysql;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.SourceContract;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

class MysqlContractTest extends EachFlavour implements SourceContract, FeedContract {
  private OpenFeed feed;

  @BeforeEach
  void open() {
    db.sql("DELETE FROM p");
    feed = Follower.start("changes", installChangeTable().sessions(Duration.ZERO));
  }

  @AfterEach
  void close() {
    if (feed != null) {
      feed.close();
    }
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public Source openSource() {
    return backendAt(db.url()).openSource();
  }

  @Override
  public Source openOtherSource() {
    return backendAt(db.url()).table(TableColumns.json("p", "id", "v")).openSource();
  }

  @Override
  public void write(String key, String value) {
    db.sql("REPLACE INTO p VALUES (%s, '%s')".formatted(key, value));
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
