package io.tailblame.sources.postgres;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.SourceContract;
import org.junit.jupiter.api.AutoClose;

class PostgresContractTest extends WritableTable implements SourceContract, FeedContract {

  @AutoClose private final OpenFeed feed;

  PostgresContractTest() {
    db.sql("CREATE TABLE p (id int PRIMARY KEY, v text); CREATE PUBLICATION tailblame FOR TABLE p");
    feed = backend().openFeed();
  }

  private PostgresBackend backend() {
    return PostgresBackend.at(db.url())
        .user(ScratchPostgres.USER)
        .query(Shop.QUERY)
        .watch("p", "id");
  }

  @Override
  public Source openSource() {
    return backend().openSource();
  }

  @Override
  public Source openOtherSource() {
    return backend().query("SELECT id, upper(v) FROM p WHERE id = ANY(?)").openSource();
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }
}
