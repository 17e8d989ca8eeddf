package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpareSenderTest {
  /** A sender that has just ended may hold its place for a moment, so there are two to spare. */
  @Test
  void feedsThatCouldPassForStandbysMoveToNewStreamsInTurn() {
    try (ScratchPostgres db = new ScratchPostgres()) {
      PostgresBackend backend = Shop.reset(db);
      db.sql("ALTER SYSTEM SET max_wal_senders = 8");
      db.restart();
      Shop.setStandbys(db, "*");
      List<OpenFeed> feeds = Stream.generate(backend::openFeed).limit(6).toList();
      try {
        feeds.forEach(FeedReader::caughtUp);
        String moved =
            "SELECT count(*) FROM pg_stat_replication WHERE backend_start > '"
                + db.sql("SELECT now()")
                + "'";
        eventually().atMost(Duration.ofMinutes(2)).until(() -> db.sql(moved), "6"::equals);
      } finally {
        feeds.forEach(OpenFeed::close);
      }

      assertThat(db.output()).doesNotContain("max_wal_senders");
    }
  }
}
