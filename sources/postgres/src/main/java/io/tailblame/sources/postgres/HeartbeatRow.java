package io.tailblame.sources.postgres;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresSetup;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Writes a process's {@link Heartbeat} to a PostgreSQL primary. For one thread. */
record HeartbeatRow(Connection connection, Primary primary, Primary.Sighting reached)
    implements Heartbeat.Writer {
  private static final String COLUMNS =
      "id bigint PRIMARY KEY, nanos bigint NOT NULL, written_at timestamptz NOT NULL DEFAULT now()";

  private static final String GRANTS =
      """
      GRANT USAGE ON SCHEMA tailblame TO %1$s;
      GRANT SELECT, INSERT, UPDATE, DELETE ON tailblame._heartbeat TO %1$s;
      """;

  private static final int LIMIT_SECONDS = 2;

  private static final String SWEEP =
      PostgresCatalog.transaction(
          LIMIT_SECONDS,
          "DELETE FROM tailblame._heartbeat WHERE written_at < now() - interval '1 day'");

  /**
   * A replica has no slots, so its fetches go by the primary's to tell whether they are followed.
   */
  private static final String WRITE =
      PostgresCatalog.transaction(
          LIMIT_SECONDS,
          """
          INSERT INTO tailblame._heartbeat VALUES (?, ?)
          ON CONFLICT (id) DO UPDATE SET nanos = excluded.nanos, written_at = DEFAULT;
          SELECT coalesce(%s, '')
          """
              .formatted(FetchConnection.ACTIVE_SLOTS));

  static String script(Set<String> roles) {
    String grantees = roles.stream().sorted().map(PostgresSetup::quoted).collect(joining(", "));
    return PostgresSetup.loggedTable(
        "tailblame._heartbeat", COLUMNS, "NEW.written_at <> now()", GRANTS.formatted(grantees));
  }

  /** Returns the query for the time that a replica shows. */
  static String query(Heartbeat heartbeat) {
    return "SELECT nanos FROM tailblame._heartbeat WHERE id = " + heartbeat.id();
  }

  static HeartbeatRow open(Database database) throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    Primary primary = new Primary(database);
    Connection connection = database.connectForFetches();
    try {
      Primary.Sighting reached = primary.identify(connection, beganNanos);
      Jdbc.execute(connection, SWEEP);
      HeartbeatRow row = new HeartbeatRow(connection, primary, reached);
      connection = null;
      return row;
    } catch (SQLException e) {
      throw ChangeSchema.refusal(e);
    } finally {
      Jdbc.closeQuietly(connection);
    }
  }

  @Override
  public String write(long id, long nanos) throws SQLException, Refusal, InterruptedException {
    if (primary.watch.checkMovedFrom(reached, Job.NO_FRESH_READ, new CancelKnock(connection))) {
      throw new Refusal("new connections now reach another primary");
    }
    try (Results results = Results.of(connection, WRITE, List.of(id, nanos))) {
      return results.nextRow().getString(1);
    }
  }
}
