package io.tailblame.sources.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.testkit.ScratchMysql;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MysqlIdentityTest {
  @ParameterizedTest
  @EnumSource(ScratchMysql.Flavour.class)
  void aTableThatIsMadeAgainOrARestartStartsAHistoryAndAWriteDoesNot(ScratchMysql.Flavour flavour)
      throws Exception {
    assumeTrue(flavour.isInstalled());
    try (ScratchMysql server = new ScratchMysql(flavour)) {
      server.sql("CREATE TABLE prices (id int PRIMARY KEY)");
      Callable<DatabaseIdentity> login =
          DatabaseIdentity.readerFor(server.url())
              .at(server.url(), ScratchMysql.USER, null, List.of());
      DatabaseIdentity first = login.call();

      server.sql("DO SLEEP(1); INSERT INTO prices VALUES (1); ANALYZE TABLE prices; FLUSH TABLES");
      assertThat(login.call()).isEqualTo(first);

      server.sql("DROP TABLE prices; CREATE TABLE prices (id int PRIMARY KEY)");
      DatabaseIdentity loaded = login.call();
      assertThat(loaded).isNotEqualTo(first);

      for (String restore : List.of("TRUNCATE prices", "ALTER TABLE prices DISCARD TABLESPACE")) {
        DatabaseIdentity before = login.call();
        server.sql(restore);
        assertThat(login.call()).as(restore).isNotEqualTo(before);
      }

      server.sql(
          "CREATE VIEW shown AS SELECT id FROM prices; CREATE USER viewer; GRANT SELECT ON shown TO viewer");
      Callable<DatabaseIdentity> viewer =
          DatabaseIdentity.readerFor(server.url()).at(server.url(), "viewer", null, List.of());
      DatabaseIdentity viewed = viewer.call();
      server.sql("DROP TABLE prices; CREATE TABLE prices (id int PRIMARY KEY)");
      assertThat(viewer.call()).isNotEqualTo(viewed);

      DatabaseIdentity last = login.call();
      server.restart();
      assertThat(login.call()).isNotEqualTo(last);
    }
  }

  @Test
  @ExpectedToFail(
      value = "Com_truncate counts every TRUNCATE on the server",
      withExceptions = AssertionError.class)
  void emptyingATemporaryTableInAnotherSchemaStartsNoHistory() throws Exception {
    ScratchMysql.Flavour flavour = ScratchMysql.Flavour.MARIADB;
    assumeTrue(flavour.isInstalled());
    try (ScratchMysql server = new ScratchMysql(flavour)) {
      server.sql("CREATE TABLE prices (id int PRIMARY KEY); CREATE DATABASE reports");
      Callable<DatabaseIdentity> login =
          DatabaseIdentity.readerFor(server.url())
              .at(server.url(), ScratchMysql.USER, null, List.of("prices"));
      DatabaseIdentity before = login.call();

      server.sql("CREATE TEMPORARY TABLE reports.sums (id int); TRUNCATE reports.sums");

      assertThat(login.call()).isEqualTo(before);
    }
  }
}
