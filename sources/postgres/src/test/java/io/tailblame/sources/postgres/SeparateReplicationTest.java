package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.internal.position.FeedKind;
import io.tailblame.sources.testkit.PostgresMigrations;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replication feed for a service, which checks nothing for itself. */
class SeparateReplicationTest extends EachVersion {
  private static final Watch GOODS =
      new Watch(
          "SELECT id, 1 FROM goods WHERE id = ANY(?)",
          Map.of("goods", "id"),
          "tailblame",
          Shop.SESSION);

  @AutoClose private SteppedRelay relay;

  @BeforeEach
  void followTheGoods() throws Exception {
    Shop.reset(db);
    db.sql(PostgresMigrations.SCHEMA + "ALTER PUBLICATION tailblame ADD TABLE goods");
    relay =
        new SteppedRelay(
            db.url(), GOODS, new Pairing(Pairing.SEPARATE.kind(), Duration.ofHours(1)));
    relay.connect();
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeValues")
  void aMigrationThatChangesValuesEndsTheReading(String migration) {
    db.sql(migration);

    assertThatThrownBy(relay::round).hasMessageContaining("changed");
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeNothing")
  void aMigrationThatChangesNoValueResetsNothing(String migration) throws Exception {
    var before = relay.log.head();
    db.sql(migration);

    assertThat(relay.round().log.read(before).from()).isEqualTo(before);
  }

  @Test
  void aReloadStartsAnEpochThoughTheFeedsOwnSessionHidesTheSetting() throws Exception {
    long before = relay.epoch();
    Shop.set(db, "bytea_output", "escape");

    assertThat(relay.connect().epoch()).isNotEqualTo(before);
  }

  @Test
  void aPartitionThatComesAndGoesBetweenTwoRoundsEndsTheReading() {
    db.sql(
        """
        CREATE TABLE sale (LIKE goods INCLUDING ALL);
        BEGIN; ALTER TABLE goods ATTACH PARTITION sale FOR VALUES IN (2); COMMIT;
        BEGIN; ALTER TABLE goods DETACH PARTITION sale; COMMIT;
        """
            + PostgresMigrations.COUNT_NOW);

    assertThatThrownBy(relay::round).hasMessageContaining("changed");
  }

  @Test
  void noServerStartsInANewHistoryWhileItsServiceMayStillReadAnOldPrimary() {
    assertThat(relay.log.changesSince(null)).isCompletedExceptionally();
    assertThat(relay.log.changesSince(relay.log.head()).join().from()).isNotNull();
  }

  @Test
  void serversAreToldNotToRenewWhatTheyFetchWhileItDoesNotLook() {
    assertThat(FeedKind.missesWhatIsUndone(relay.log.head())).isTrue();
  }
}
