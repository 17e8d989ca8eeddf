package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.DatabaseIdentity.Survey;
import io.tailblame.sources.testkit.PostgresMigrations;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PostgresIdentityTest {
  @AutoClose private static final ScratchPostgres DB = new ScratchPostgres();

  private static DatabaseIdentity identity() throws Exception {
    Set<String> tables = Set.of("public.goods");
    return new PostgresIdentity()
        .at(DB.url(), ScratchPostgres.USER, null)
        .survey(tables)
        .identityOf(tables);
  }

  private static DatabaseIdentity identityOfNewGoods() throws Exception {
    Shop.reset(DB);
    DB.sql(PostgresMigrations.SCHEMA);
    return identity();
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeValues")
  void aMigrationThatChangesValuesStartsAHistory(String migration) throws Exception {
    DatabaseIdentity before = identityOfNewGoods();
    DB.sql(migration);

    assertThat(identity()).isNotEqualTo(before);
  }

  @ParameterizedTest
  @MethodSource("io.tailblame.sources.testkit.PostgresMigrations#thatChangeNothing")
  void aMigrationThatChangesNoValueStartsNoHistory(String migration) throws Exception {
    DatabaseIdentity before = identityOfNewGoods();
    DB.sql(migration);

    assertThat(identity()).isEqualTo(before);
  }

  @Test
  void aReloadStartsAHistory() throws Exception {
    DatabaseIdentity before = identityOfNewGoods();
    Shop.set(DB, "IntervalStyle", "iso_8601");

    assertThat(identity()).isNotEqualTo(before);
  }

  /** It runs at each of five logins a second, and compiling it takes longer than running it. */
  @Test
  void aSurveyOfThousandsOfTablesIsTooCheapToBeCompiled() throws Exception {
    try (ScratchPostgres db = new ScratchPostgres();
        Connection connection = db.connect()) {
      db.sql(
          """
          DO $$BEGIN FOR n IN 1..3000 LOOP
            EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', n);
            IF n % 100 = 0 THEN COMMIT; END IF;
          END LOOP; END$$
          """);
      db.sql("ANALYZE pg_class, pg_index, pg_inherits, pg_namespace");
      Object tables = new String[] {Survey.ALL_TABLES};

      try (Results plan =
          Results.of(connection, "EXPLAIN " + PostgresIdentity.MARKS, List.of(tables))) {
        assertThat(Explained.read(plan.next()).cost())
            .isLessThan(Double.parseDouble(db.sql("SHOW jit_above_cost")));
      }
    }
  }
}
