package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.PrimaryWatch;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;

/** The primary that a URL leads to now, as its {@link PrimaryWatch} finds. Thread-safe. */
final class Primary implements PrimaryWatch.Login<Primary.Sighting> {
  private static final Shared<PrimaryWatch.Sightings<Sighting>> SIGHTINGS = new Shared<>();

  /**
   * PostgreSQL has no count of refused logins as such. But each login looks up its user by name,
   * and only a login that is let in goes on to look up its database. A login that the database
   * itself refuses counts as a fatal session.
   */
  private static final String REFUSED_LOGINS =
      """
      SELECT pg_stat_get_numscans('pg_catalog.pg_authid_rolname_index'::regclass)
        - pg_stat_get_numscans('pg_catalog.pg_database_datname_index'::regclass)
        + pg_stat_get_db_sessions_fatal((pg_stat_get_activity(pg_backend_pid())).datid)
      """;

  /**
   * The run, and what tells two histories apart within a run. Recovery from a backend's crash can
   * undo commits that fetches have seen, and it resets the statistics. A copy of the database can
   * take over its name, with the same catalog.
   */
  private static final String HISTORY =
      """
      SELECT extract(epoch FROM pg_postmaster_start_time())::text
        || (extract(epoch FROM stats_reset), d.oid)::text
      FROM pg_stat_archiver, pg_database d
      WHERE datname = current_database()
      """;

  /**
   * What a connection reached.
   *
   * @param dateStyle the server's own, unless through a pooler. The driver fixes it as it logs in,
   *     so only a new connection shows that a reload has changed it.
   */
  record Sighting(String run, String dateStyle) {}

  final PrimaryWatch<Sighting> watch;
  private final Database database;

  Primary(Database database) {
    this.database = database;
    watch = new PrimaryWatch<>(SIGHTINGS, database.loginHash(), this);
  }

  /** Names one unbroken history of the connection's database. */
  static String history(Connection connection) throws SQLException {
    return Database.ask(connection, HISTORY);
  }

  static long refusedLogins(Connection connection) throws SQLException {
    return Long.parseLong(Database.ask(connection, REFUSED_LOGINS));
  }

  /** Identifies the server behind a connection that began to open then, if it is the primary. */
  Sighting identify(Connection connection, long beganNanos) throws SQLException, Refusal {
    Standing standing = Standing.of(connection);
    database.requirePrimary(connection, standing);
    Sighting sighting = new Sighting(standing.run(), standing.dateStyle());
    watch.saw(sighting, beganNanos);
    return sighting;
  }

  /** Throws if a feed's connection has been left behind. It starts a look, if one is due. */
  void requireFeedAt(Sighting own) throws Refusal {
    if (watch.hasLeftFeedAt(own)) {
      throw new Refusal("new connections now reach another primary, or get another DateStyle");
    }
  }

  /** Ends a feed's round, and returns the instant that the round may vouch up to. */
  long checkRound(Connection connection, Sighting own, long beganNanos)
      throws Refusal, InterruptedException {
    long checkedNanos = watch.checkRound(own, beganNanos, () -> refusedLogins(connection));
    requireFeedAt(own);
    return checkedNanos;
  }

  @Override
  public Sighting look() throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    try (Connection connection = database.connect()) {
      return identify(connection, beganNanos);
    }
  }

  @Override
  public boolean wasRefused(Exception failure) {
    return failure instanceof SQLException error && Database.isFromServer(error);
  }

  /** PostgreSQL counts a refusal just after it has sent it. */
  @Override
  public long countedWithinNanos() {
    return MILLISECONDS.toNanos(25);
  }

  @Override
  public String toString() {
    return database.toString();
  }
}
