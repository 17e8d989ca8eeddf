package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A URL that lists a primary and its standby. */
class HostsTest {
  @AutoClose private final ScratchPostgres primary = new ScratchPostgres();
  @AutoClose private final ScratchPostgres standby = new ScratchPostgres();

  @Test
  void thePrimaryIsUsedAsSoonAsItIsBack() throws SQLException {
    standby.restartAsStandby();
    // The driver remembers hosts by name, and the test kit connects by address.
    String url =
        "jdbc:postgresql://localhost:%d,127.0.0.1:%d/postgres?hostRecheckSeconds=600"
            .formatted(primary.port(), standby.port());
    Database database = new Database(url, ScratchPostgres.USER, null);
    primary.shutDown();
    assertThat(reachesTheStandby(database)).isTrue();
    primary.restart();
    assertThat(reachesTheStandby(database)).isFalse();
  }

  private static boolean reachesTheStandby(Database database) throws SQLException {
    try (Connection connection = database.connect()) {
      return Database.ask(connection, "SELECT pg_is_in_recovery()").equals("t");
    }
  }
}
