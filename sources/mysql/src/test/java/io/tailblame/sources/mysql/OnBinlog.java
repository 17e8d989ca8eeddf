package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a server that logs rows, and a user who may read the log. */
abstract class OnBinlog extends EachFlavour {
  private final List<AutoCloseable> opened = new ArrayList<>();

  @BeforeEach
  void logRows() {
    db.sql("SET GLOBAL binlog_format = ROW, GLOBAL binlog_row_image = FULL;\n" + binlog().sql());
  }

  @AfterEach
  void closeWhatWasOpened() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
    opened.clear();
  }

  <T extends AutoCloseable> T closing(T resource) {
    opened.add(0, resource);
    return resource;
  }

  MysqlBinlog binlog() {
    return backendAt(db.url()).binlog();
  }

  MysqlBinlog watching(String table, String key) {
    MysqlBinlog binlog = MysqlBinlog.at(db.url()).user("follower").watch(table, key);
    db.sql(binlog.sql());
    return binlog;
  }

  OpenFeed open(MysqlBinlog binlog) {
    return closing(binlog.openFeed(Duration.ZERO));
  }

  FeedReader readerOf(MysqlBinlog binlog) {
    OpenFeed feed = open(binlog);
    assertThat(FeedReader.verdict(feed)).isEqualTo(FeedReader.FOLLOWED);
    return FeedReader.caughtUp(feed);
  }

  /** Runs a script, and returns what the feed names for it. */
  Set<String> named(FeedReader reader, String script) {
    db.sql(script);
    return reader.catchUp();
  }

  /** Returns null if the feed gives no position. */
  static Position latest(OpenFeed feed) {
    return feed.changesSince(null)
        .handle((start, failure) -> failure == null ? start.to() : null)
        .join();
  }

  void assumeOn(String where) {
    assumeTrue(where.equals("BOTH") || where.equals(flavour.name()));
  }
}
