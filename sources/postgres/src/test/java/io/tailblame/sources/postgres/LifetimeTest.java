package io.tailblame.sources.postgres;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPgBouncer;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A key may be sent again once its fetch's lifetime is over, so the database must have let go. */
@EnabledOnOs(OS.LINUX)
class LifetimeTest extends EachVersion {
  private static final String AT_WORK =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

  @BeforeEach
  void makeTheTable() {
    Shop.reset(db);
    db.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
  }

  @Test
  void aQueryThatWaitedInAPoolersQueueEndsWithItsLifetime() throws Exception {
    try (ScratchPgBouncer pooler = new ScratchPgBouncer(db);
        OpenSource source = open(pooler.url(), "pg_sleep(k)::text");
        Connection other = new Database(pooler.url(), ScratchPostgres.USER, null).connect()) {
      Outcomes.of("0").from(source);
      Jdbc.execute(other, "BEGIN");
      Outcomes late = Outcomes.of("600").lasting(Duration.ofSeconds(6));
      source.fetch(late);
      Thread.sleep(4500); // The server's own timeout then comes 4 s after the lifetime's end.
      Jdbc.execute(other, "COMMIT");
      late.await();

      eventually().atMost(Duration.ofSeconds(2)).until(() -> db.sql(AT_WORK).equals("0"));
    }
  }

  @Test
  void aQueryThatCatchesItsTimeoutEndsWithItsLifetime() {
    db.sql(
        """
        CREATE FUNCTION stubborn(k int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
          PERFORM pg_sleep(k); RETURN k;
        EXCEPTION WHEN query_canceled THEN PERFORM pg_sleep(k); RETURN k; END$$
        """);
    try (OpenSource source = open(db.url(), "stubborn(k)")) {
      Outcomes.of("0").from(source);
      assertThat(Outcomes.of("600").lasting(Duration.ofSeconds(1)).from(source).get(0))
          .startsWith("lost: ");

      eventually().until(() -> db.sql(AT_WORK).equals("0"));
    }
  }

  @Test
  void aConnectionThatTheServerHasJustClosedFailsNoFetch() {
    try (OpenSource source = open(db.url(), "k")) {
      for (int round = 0; round < 5; round++) {
        assertThat(Outcomes.of("7").from(source)).containsExactly("7");
        db.sql(
            """
            SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
            WHERE application_name = 'tailblame' AND query = 'COMMIT' AND state = 'idle'
            """);
      }
    }
  }

  private static OpenSource open(String url, String value) {
    return PostgresBackend.at(url)
        .user(ScratchPostgres.USER)
        .query("SELECT k, " + value + " FROM unnest(?::int[]) k")
        .connections(1)
        .openSource();
  }
}
