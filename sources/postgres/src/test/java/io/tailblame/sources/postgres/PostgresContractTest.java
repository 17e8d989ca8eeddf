package io.tailblame.sources.postgres;

import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.SourceContract;
import org.junit.jupiter.api.AutoClose;

class PostgresContractTest implements SourceContract, FeedContract {
  @AutoClose private final ScratchPostgres db = withAnEmptyTable();

  @AutoClose private final OpenSource source = backend().openSource();
  @AutoClose private final OpenSource same = backend().openSource();

  @AutoClose
  private final OpenSource other =
      backend().query("SELECT id, upper(v) FROM p WHERE id = ANY(?)").openSource();

  @AutoClose private final OpenFeed feed = backend().openFeed();

  private static ScratchPostgres withAnEmptyTable() {
    ScratchPostgres db = new ScratchPostgres();
    db.sql("CREATE TABLE p (id int PRIMARY KEY, v text); CREATE PUBLICATION tailblame FOR TABLE p");
    return db;
  }

  private PostgresBackend backend() {
    return PostgresBackend.at(db.url())
        .user(ScratchPostgres.USER)
        .query(Shop.QUERY)
        .watch("p", "id");
  }

  @Override
  public Source source() {
    return source;
  }

  @Override
  public Source sameSource() {
    return same;
  }

  @Override
  public Source otherSource() {
    return other;
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    db.sql(
        "INSERT INTO p VALUES (%s, '%s') ON CONFLICT (id) DO UPDATE SET v = excluded.v"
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
