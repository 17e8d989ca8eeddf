package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchPostgres;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that stands in for the relays takes only what nobody else needs. */
class SpareSlotsTest {
  private static final String OURS =
      "SELECT count(*) FROM pg_replication_slots WHERE slot_name LIKE 'tailblame%'";

  @AutoClose private final ScratchPostgres db = new ScratchPostgres();

  @BeforeEach
  void letSlotsOutliveRelays() {
    Shop.reset(db);
    Shop.set(db, "max_slot_wal_keep_size", "1GB");
  }

  private OpenFeed open(boolean standsIn) {
    return Store.backend(db, Shop.QUERY, "p:id").openFeed(Pairing.OWN, standsIn);
  }

  private void giveStandbysSlots(int first, int last) {
    db.sql(
        "SELECT pg_create_physical_replication_slot('standby' || n) FROM generate_series(%d, %d) n"
            .formatted(first, last));
  }

  @Test
  void aStandInLeavesARelaysIdleSlotAloneAndNoSlotOfItsOwn() {
    try (OpenFeed relay = open(false)) {
      FeedReader.caughtUp(relay);
    }
    eventually().until(() -> db.sql(OURS + " AND active").equals("0"));

    try (OpenFeed standIn = open(true)) {
      FeedReader.caughtUp(standIn);
      assertThat(db.sql(OURS)).isEqualTo("2");
    }

    eventually().until(() -> db.sql(OURS).equals("1"));
  }

  @Test
  void aStandInGivesUpItsSlotWhenFewAreLeftAndTakesNoneOfTheLast() {
    try (OpenFeed standIn = open(true)) {
      FeedReader.caughtUp(standIn);

      giveStandbysSlots(1, 7);

      FeedReader.awaitRefusal(standIn, "no slot or sender to spare");
      eventually().until(() -> db.sql(OURS).equals("0"));
    }
    try (OpenFeed standIn = open(true);
        OpenFeed relay = open(false)) {
      FeedReader.awaitRefusal(standIn, "no slot or sender to spare");
      FeedReader.caughtUp(relay);
      assertThat(db.sql(OURS)).isEqualTo("1");
    }
  }
}
