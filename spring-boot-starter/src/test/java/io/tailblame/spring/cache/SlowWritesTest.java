package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.springframework.transaction.annotation.Propagation.NOT_SUPPORTED;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;

/** Writes that commit with no eviction, after their silent writer's last warning has run out. */
@Timeout(120)
class SlowWritesTest {
  private static final String ONE_CONNECTION = "spring.datasource.hikari.maximum-pool-size=1";

  /** Waits until the reader renews again. Nothing is stored from the writer's own thread. */
  private static UUID lastingValueOf(Shop reader) {
    return supplyAsync(
            () -> {
              reader.awaitRenewals();
              return reader.find(1L);
            })
        .join();
  }

  private static void assertASlowCommitIsSeen(Shop reader, Shop writer) {
    List<UUID> before = new ArrayList<>();
    writer
        .context()
        .getBean(ConfigurableTransactionManager.class)
        .addListener(
            new TransactionExecutionListener() {
              @Override
              public void beforeCommit(TransactionExecution transaction) {
                before.add(lastingValueOf(reader));
              }
            });

    writer.sell(1);
    letTheBoundPass();

    assertThat(before).hasSize(1).doesNotContain(reader.find(1L));
  }

  @Test
  void aSlowCommitWhoseEvictionPostgresRefusedIsSeen() {
    try (ScratchPostgres postgres = new ScratchPostgres()) {
      postgres.sql(Shop.SCHEMA + "; CREATE ROLE writer SUPERUSER LOGIN");
      postgres.sql("GRANT ALL ON sales TO writer");
      try (Shop reader = Shop.start(postgres.url(), ScratchPostgres.USER);
          Shop writer = Shop.start(postgres.url(), "writer", ONE_CONNECTION)) {
        postgres.sql("ALTER ROLE writer NOSUPERUSER");
        cutOff(postgres, writer.jdbc().queryForObject("SELECT pg_backend_pid()", String.class));

        assertASlowCommitIsSeen(reader, writer);
      }
    }
  }

  private static void cutOff(ScratchPostgres postgres, String sparedSession) {
    postgres.sql("ALTER ROLE writer NOLOGIN");
    postgres.sql(
        "SELECT count(pg_terminate_backend(pid, 30000)) FROM pg_stat_activity"
            + " WHERE usename = 'writer' AND pid <> "
            + sparedSession);
  }

  @ParameterizedTest
  @EnumSource
  void aSlowCommitWhoseEvictionMysqlRefusedIsSeen(ScratchMysql.Flavour flavour)
      throws SQLException {
    assumeTrue(flavour.isInstalled());
    try (ScratchMysql mysql = new ScratchMysql(flavour, "--binlog-format=ROW");
        Connection admin = mysql.connect()) {
      mysql.sql(Shop.SCHEMA + "; CREATE USER writer; GRANT ALL ON shop.* TO writer");
      try (Shop reader = Shop.start(mysql.url(), ScratchMysql.USER);
          Shop writer = Shop.start(mysql.url(), "writer", ONE_CONNECTION)) {
        mysql.sql(
            "ALTER TABLE tailblame_evictions ADD CONSTRAINT barred CHECK (cache_key NOT LIKE 'sales%')");
        mysql.sql("ALTER USER writer ACCOUNT LOCK");
        String others =
            "SELECT ID FROM information_schema.PROCESSLIST WHERE USER = 'writer' AND ID <> "
                + writer.jdbc().queryForObject("SELECT CONNECTION_ID()", String.class);
        eventually().ignoreExceptions().until(() -> killAll(admin, others));

        assertASlowCommitIsSeen(reader, writer);
      }
    }
  }

  /** Returns whether none was left. A session may end by itself first. */
  private static boolean killAll(Connection admin, String query) throws SQLException {
    List<List<String>> sessions = Jdbc.rows(admin, query);
    for (List<String> session : sessions) {
      Jdbc.execute(admin, "KILL " + session.get(0));
    }
    return sessions.isEmpty();
  }

  /** What the database does for a writer in a {@code NOT_SUPPORTED} scope, once it is cut off. */
  private interface LastWrite {
    /** Returns what makes the write commit. */
    Runnable begin(ScratchPostgres postgres) throws Exception;
  }

  private static void assertIsSeenLongAfterTheCut(LastWrite write) {
    try (ScratchPostgres postgres = new ScratchPostgres()) {
      postgres.sql(Shop.SCHEMA + "; CREATE ROLE writer SUPERUSER LOGIN");
      try (Shop reader = Shop.start(postgres.url(), ScratchPostgres.USER);
          Shop writer = Shop.start(postgres.url(), "writer")) {
        reader.awaitRenewals();
        List<UUID> before = new ArrayList<>();
        Shop.Work outlastTheHold =
            () -> {
              cutOff(postgres, "0");
              Runnable commit = write.begin(postgres);
              before.add(lastingValueOf(reader));
              commit.run();
            };

        assertThatThrownBy(
                () -> writer.sales().write(1, () -> writer.in(NOT_SUPPORTED, outlastTheHold)))
            .isInstanceOf(RuntimeException.class);
        letTheBoundPass();

        assertThat(before).hasSize(1).doesNotContain(reader.find(1L));
      }
    }
  }

  @Test
  void aStatementThatOutlastsItsDeadWritersHoldIsSeen() {
    assertIsSeenLongAfterTheCut(
        postgres -> {
          Connection gate = postgres.connect();
          Jdbc.execute(gate, "SELECT pg_advisory_lock(1)");
          CompletableFuture<?> statement =
              runAsync(
                  () -> postgres.sql("INSERT INTO sales SELECT 1 FROM pg_advisory_lock(1)"),
                  task -> new Thread(task).start());
          return () -> {
            Jdbc.closeQuietly(gate);
            statement.join();
          };
        });
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows that an idle session, or a new one, is that writer's",
      withExceptions = AssertionError.class)
  void aStatementThatArrivesAfterItsSilentWritersHoldIsSeen() {
    assertIsSeenLongAfterTheCut(postgres -> () -> postgres.sql("INSERT INTO sales VALUES (1)"));
  }

  @ParameterizedTest
  @EnumSource
  void aMysqlStatementFromBeforeTheReadersStartIsSeen(ScratchMysql.Flavour flavour)
      throws SQLException {
    assumeTrue(flavour.isInstalled());
    try (ScratchMysql mysql = new ScratchMysql(flavour, "--binlog-format=ROW");
        Connection gate = mysql.connect()) {
      mysql.sql(Shop.SCHEMA);
      Jdbc.execute(gate, "DO GET_LOCK('gate', 0)");
      CompletableFuture<?> statement =
          runAsync(
              () -> mysql.sql("INSERT INTO sales SELECT GET_LOCK('gate', 100)"),
              task -> new Thread(task).start());
      try (Shop reader = Shop.start(mysql.url(), ScratchMysql.USER)) {
        UUID before = lastingValueOf(reader);

        Jdbc.execute(gate, "DO RELEASE_LOCK('gate')");
        statement.join();
        letTheBoundPass();

        assertThat(reader.find(1L)).isNotEqualTo(before);
      }
    }
  }
}
