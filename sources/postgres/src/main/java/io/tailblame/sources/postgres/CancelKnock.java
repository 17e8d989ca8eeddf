package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.PrimaryWatch;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLState;

/**
 * Has a session sleep, and sends its address a request to cancel that. Only the session's own
 * server can wake it. Such a request needs no password and no free slot, and PgBouncer passes it
 * on.
 */
record CancelKnock(Connection connection) implements PrimaryWatch.Knock {
  /**
   * The handler keeps an error out of the log. The transaction keeps a pooler from lending the
   * session to another client too soon.
   */
  private static final String SLEEP =
      """
      BEGIN; SET LOCAL statement_timeout = 0;
      DO $$ BEGIN
        RAISE INFO 'asleep';
        PERFORM pg_catalog.pg_sleep(%s / 1e9);
      EXCEPTION WHEN query_canceled THEN
        RAISE INFO 'woken';
      END $$
      """;

  /** Allows for two round trips to a distant server. */
  private static final long USUAL_SLEEP_NANOS = MILLISECONDS.toNanos(350);

  private static final long LONGEST_SLEEP_NANOS = MILLISECONDS.toNanos(1000);
  private static final int TIMEOUT_MILLIS = 2000;
  private static final long POLL_NANOS = MICROSECONDS.toNanos(100);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Tasks.daemons("tailblame-knock"));

  @Override
  public boolean isHeard() throws SQLException {
    return isHeardWithin(USUAL_SLEEP_NANOS, beganNanos -> {});
  }

  /** Knocks, and the moment that it is heard, tells the listener when the knock began. */
  boolean isHeardWithin(long sleepNanos, LongConsumer listener) throws SQLException {
    long beganNanos = Clock.SYSTEM.nanos();
    int usualMillis = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, Math.max(usualMillis, TIMEOUT_MILLIS));
    try (Statement sleeper = connection.createStatement()) {
      var request = CompletableFuture.runAsync(() -> wake(sleeper), THREADS);
      boolean woken = isWoken(sleeper, Math.min(sleepNanos, LONGEST_SLEEP_NANOS));
      if (woken) {
        listener.accept(beganNanos);
        // PostgreSQL signals a session twice, and the second signal must not meet a later query.
        request.orTimeout(TIMEOUT_MILLIS, MILLISECONDS).join();
      }
      return woken;
    } finally {
      Jdbc.execute(connection, "ROLLBACK");
    }
  }

  private static boolean isWoken(Statement sleeper, long sleepNanos) throws SQLException {
    try {
      sleeper.execute(SLEEP.formatted(sleepNanos));
      return hasSaid(sleeper, "woken");
    } catch (SQLException e) {
      return PSQLState.QUERY_CANCELED.getState().equals(e.getSQLState());
    }
  }

  /** A request that came before the sleep would be ignored. */
  private void wake(Statement sleeper) {
    try {
      while (!sleeper.isClosed()) {
        if (hasSaid(sleeper, "asleep")) {
          connection.unwrap(PGConnection.class).cancelQuery();
          return;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    } catch (SQLException e) {
      // The sleeper finds that its connection has closed.
    }
  }

  private static boolean hasSaid(Statement sleeper, String word) throws SQLException {
    for (SQLWarning note = sleeper.getWarnings(); note != null; note = note.getNextWarning()) {
      if (word.equals(note.getMessage())) {
        return true;
      }
    }
    return false;
  }
}
