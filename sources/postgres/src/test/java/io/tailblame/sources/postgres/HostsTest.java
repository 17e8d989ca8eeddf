package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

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

  @Test
  void aSilentFirstHostIsWaitedForOnceAndIsFirstAgainWhenItAnswers() throws Exception {
    ScratchPostgres second = standby; // It is left a primary.
    String url =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres?connectTimeout=5&socketTimeout=5"
            .formatted(primary.port(), second.port());
    Database database = new Database(url + "&sslmode=disable", ScratchPostgres.USER, null);
    primary.pause();
    assertThat(portReached(database)).isEqualTo(second.port());

    long beganNanos = System.nanoTime();
    assertThat(portReached(database)).isEqualTo(second.port());
    assertThat(System.nanoTime() - beganNanos).isLessThan(5_000_000_000L);

    primary.resume();
    eventually().until(() -> portReached(database) == primary.port());
  }

  @Test
  void thePrimaryIsFoundForAUserWhoseTransactionsAreReadOnly() throws SQLException {
    primary.sql("ALTER ROLE postgres SET default_transaction_read_only = on");
    standby.restartAsStandby();
    String url =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
            .formatted(standby.port(), primary.port());

    assertThat(reachesTheStandby(new Database(url, ScratchPostgres.USER, null))).isFalse();
  }

  @Test
  void aSilentHostStaysLastThoughItSometimesFailsAtOnce() throws SQLException {
    Thread own = Thread.currentThread();
    List<Integer> tried = new ArrayList<>();
    AtomicInteger failures = new AtomicInteger();
    Hosts.Login login =
        host -> {
          if (Thread.currentThread().equals(own)) {
            tried.add(host.getPort());
          }
          if (host.getPort() == 2) {
            return primary.connect();
          }
          LockSupport.parkNanos(failures.getAndIncrement() == 0 ? 600_000_000 : 0);
          throw new SQLException("no route to host");
        };
    Hosts hosts = new Hosts(Driver.parseURL("jdbc:postgresql://off:1,on:2/shop", null), login);

    eventually()
        .pollInSameThread()
        .until(
            () -> {
              hosts.connect(login).close();
              return failures.get() > 2;
            });

    assertThat(tried).containsOnlyOnce(1);
  }

  private static int portReached(Database database) throws SQLException {
    try (Connection connection = database.connect()) {
      return Integer.parseInt(Jdbc.ask(connection, "SHOW port"));
    }
  }

  private static boolean reachesTheStandby(Database database) throws SQLException {
    try (Connection connection = database.connect()) {
      return Jdbc.ask(connection, "SELECT pg_is_in_recovery()").equals("t");
    }
  }
}
