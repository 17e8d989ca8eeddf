package io.tailblame.sources.mysql;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.TableColumns;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.SourceContract;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

class MysqlContractTest extends EachFlavour implements SourceContract, FeedContract {
  private final List<OpenSource> sources = new ArrayList<>();
  private OpenFeed feed;

  @BeforeEach
  void open() {
    db.sql("DELETE FROM p");
    feed = Follower.start("changes", installChangeTable().sessions(Duration.ZERO));
    sameSource();
  }

  @AfterEach
  void close() {
    if (!sources.isEmpty()) {
      feed.close();
    }
    sources.forEach(OpenSource::close);
    sources.clear();
  }

  private Source opened(MysqlBackend backend) {
    sources.add(backend.openSource());
    return sources.get(sources.size() - 1);
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public Source source() {
    return sources.get(0);
  }

  @Override
  public Source sameSource() {
    return opened(backendAt(db.url()));
  }

  @Override
  public Source otherSource() {
    return opened(backendAt(db.url()).table(TableColumns.json("p", "id", "v")));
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
