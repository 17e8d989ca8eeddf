package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.sql.DatabaseIdentity.Survey;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

class PostgresIdentityTest {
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
