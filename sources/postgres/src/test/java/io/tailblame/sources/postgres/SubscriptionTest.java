package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A subscription fills a whole family of partitions, whichever of them it lists. */
class SubscriptionTest extends EachVersion {
  @AfterEach
  void unsubscribe() {
    db.sql("DROP SUBSCRIPTION IF EXISTS s");
  }

  @ParameterizedTest
  @CsvSource({"offers, low", "high, offers"})
  void aRelativeOfASubscribedTableIsRefused(String subscribed, String read) {
    Store.reset(db);
    db.sql("CREATE TABLE high PARTITION OF offers FOR VALUES FROM (100) TO (200)");
    db.sql(
        "CREATE PUBLICATION other FOR TABLE %s WITH (publish_via_partition_root)"
            .formatted(subscribed));
    PostgresBackend backend =
        Store.backend(db, "SELECT id, id FROM " + read + " WHERE id = ANY(?)", read + ":id");
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.openSource()) {
      FeedReader.caughtUp(feed);
      db.sql(
          """
          CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port=%s user=postgres' PUBLICATION other
            WITH (enabled = false, create_slot = false, slot_name = NONE)
          """
              .formatted(db.port()));
      FeedReader.awaitRefusal(feed, "is filled by a subscription");
      eventually()
          .until(() -> Outcomes.of("1").from(source).get(0), v -> v.contains("a subscription"));
    }
  }
}
