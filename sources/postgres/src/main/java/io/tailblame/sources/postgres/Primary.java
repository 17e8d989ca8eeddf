package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Lookout;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.postgresql.PGConnection;

/**
 * The primary that a URL leads to now. Any thread may call it.
 *
 * <p>A proxy or a floating address can move to a new primary and leave open connections on the old
 * one, which cannot tell. So while any is open, a new connection keeps asking which server it has
 * reached. The backends of one URL and login share those connections.
 */
final class Primary {
  /** Each round has a look of its own, or its evidence would be too old for a long deadline. */
  private static final long FEEDS_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(60);

  private static final long FETCHES_LOOK_EVERY_NANOS = MILLISECONDS.toNanos(900);
  private static final Shared<Primary> BY_LOGIN = new Shared<>();
  private static final String RUN = "extract(epoch FROM pg_postmaster_start_time())";

  private static final String IDENTIFY =
      "SELECT pg_is_in_recovery(), "
          + RUN
          + ", CASE WHEN pg_backend_pid() = ? THEN current_setting('DateStyle') END";

  /**
   * What a connection reached.
   *
   * @param dateStyle the server's own, unless through a pooler. The driver fixes it as it logs in,
   *     so only a new connection shows that a reload has changed it.
   */
  record Sighting(String run, String dateStyle) {}

  private final Database database;
  private final Lookout<Sighting> forFeeds = new Lookout<>(FEEDS_LOOK_EVERY_NANOS, this::look);
  private final Lookout<Sighting> forFetches = new Lookout<>(FETCHES_LOOK_EVERY_NANOS, this::look);

  private Primary(Database database) {
    this.database = database;
  }

  static Primary of(Database database) {
    return BY_LOGIN.get(database.loginHash(), () -> new Primary(database));
  }

  /** Returns the database through which all who share this learn of its silent hosts. */
  Database database() {
    return database;
  }

  /** Names this run of a server. A restore or a failover always leads to another. */
  static String run(Connection connection) throws SQLException {
    return Database.ask(connection, "SELECT " + RUN);
  }

  /** Identifies the server behind a connection that began to open at that instant, if a primary. */
  Sighting identify(Connection connection, long beganNanos) throws SQLException, Refusal {
    int process = connection.unwrap(PGConnection.class).getBackendPID();
    List<String> row = Database.rows(connection, IDENTIFY, process).get(0);
    if (row.get(0).equals("t")) {
      throw new Refusal(Database.STANDBY);
    }
    Sighting sighting = new Sighting(row.get(1), row.get(2));
    forFeeds.saw(sighting, beganNanos);
    forFetches.saw(sighting, beganNanos);
    return sighting;
  }

  /** Returns, at once, whether a feed's connection has been left behind. */
  boolean hasLeftFeedAt(Sighting own) {
    return !own.equals(forFeeds.latest());
  }

  /** Waits for the look that goes with a feed's round. See {@link Lookout#checkRound}. */
  long checkRound(long beganNanos) throws InterruptedException {
    return forFeeds.checkRound(beganNanos);
  }

  /** Returns, at once, whether a connection that fetches has been left behind. */
  boolean hasMovedFrom(Sighting own) {
    return !own.equals(forFetches.latest());
  }

  /** Returns the same, by a look that began no earlier than this. */
  boolean hasMovedFrom(Sighting own, long sinceNanos) throws Refusal {
    try {
      forFetches.checkSince(sinceNanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal("the fetch was interrupted");
    }
    return hasMovedFrom(own);
  }

  /** See {@link Lookout#doubts}. */
  boolean doubts(long fetchedNanos) {
    return forFetches.doubts(fetchedNanos);
  }

  private Sighting look() throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    try (Connection connection = database.connect()) {
      return identify(connection, beganNanos);
    }
  }
}
