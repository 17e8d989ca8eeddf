package io.tailblame.spring.cache;

import static org.springframework.transaction.support.TransactionSynchronizationManager.getResource;

import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.jdbc.UncategorizedSQLException;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.SimpleConnectionHandle;
import org.springframework.jdbc.support.SQLExceptionSubclassTranslator;

/** Inserts rows in the evictions' change table. Thread-safe. */
final class RowWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RowWriter.class);
  private static final int ROWS_PER_STATEMENT = 500;
  private static final String SAVEPOINT = "SAVEPOINT tailblame";
  private static final String RELEASE = "RELEASE " + SAVEPOINT;
  private static final String TASK = "inserting evictions in the change table";

  /** PostgreSQL's answer to any statement after one that failed. */
  private static final String ALREADY_ABORTED = "25P02";

  /** The class of SQL states that say that the database ended the transaction. */
  private static final String ROLLED_BACK = "40";

  private final AppSources sources;
  private final OwnConnections connections;
  private final AppDatabase database;
  private final AppFeeds feeds;
  private final String address;
  private final Set<String> loggedStates = ConcurrentHashMap.newKeySet();

  RowWriter(
      AppSources sources,
      OwnConnections connections,
      AppDatabase database,
      AppFeeds feeds,
      String address) {
    this.feeds = feeds;
    this.sources = sources;
    this.connections = connections;
    this.database = database;
    this.address = address;
  }

  static String addressOf(Connection connection) throws SQLException {
    return JdbcUrl.parse(connection.getMetaData().getURL()).address();
  }

  /** Inserts a row that names no cache. Another instance's set-up may hold the table meanwhile. */
  void checkMayInsert() throws SQLException {
    for (int triesLeft = 30; ; triesLeft--) {
      try {
        rehearse(List.of(Eviction.prefixOf("")));
        return;
      } catch (SQLException e) {
        if (triesLeft == 0 || !database.isLockTimeout(e)) {
          throw e;
        }
      }
    }
  }

  /** Takes the steps of {@link #join} in a transaction of its own, with the app's options. */
  private void rehearse(List<String> rows) throws SQLException {
    try (Connection connection = beginApart()) {
      Jdbc.execute(connection, SAVEPOINT);
      insert(connection, rows);
      Jdbc.execute(connection, RELEASE);
      connection.commit();
    }
  }

  /** Commits the rows by themselves. */
  void commitApart(List<String> rows) throws SQLException {
    try (Connection connection = beginApart()) {
      insert(connection, rows);
      connection.commit();
    }
  }

  /** The pool undoes what this sets, and rolls back a failure. */
  private Connection beginApart() throws SQLException {
    Connection connection = connections.any();
    try {
      if (connection.isReadOnly()) {
        connection.setReadOnly(false);
      }
      connection.setAutoCommit(false);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Inserts the rows in the thread's transaction. If that cannot be done, it returns false, and the
   * transaction will end just as it would have.
   *
   * <p>It throws only if the attempt cost the transaction, as a deadlock does on MySQL. The commit
   * would then return normally, with the app's write lost.
   *
   * @param committed whether the thread runs a hook after the commit. The rows then go only on a
   *     connection that is about to be given back, and not on one that a JPA session may keep.
   */
  boolean join(List<String> rows, boolean committed) {
    ConnectionHolder holder = transactionsHolder();
    if (holder == null
        || (committed && !(holder.getConnectionHandle() instanceof SimpleConnectionHandle))) {
      return false;
    }
    // Plain SQL, so that no driver can skip a step that must prove the transaction alive.
    try (Connection connection = KnownSettings.borrow(holder.getConnection());
        Statement marks = connection.createStatement()) {
      if (connection.getAutoCommit() || !address.equals(addressOf(connection))) {
        return false;
      }
      String proofOfLife = "SELECT 1";
      try {
        marks.execute(SAVEPOINT);
        proofOfLife = "ROLLBACK TO " + SAVEPOINT;
        insert(connection, rows);
        marks.execute(RELEASE);
        return true;
      } catch (SQLException e) {
        if (!ALREADY_ABORTED.equals(e.getSQLState()) && !connection.isClosed()) {
          requireSurvival(marks, proofOfLife, e);
          explain(e);
        }
      }
    } catch (SQLException noConnection) {
      explain(noConnection);
    }
    return false;
  }

  /**
   * Shows the flag on the connection of the thread's transaction, which may be the only one that
   * still works. It throws only if that cost the transaction.
   *
   * @param marks has what ends the mark of each connection whose transaction is marked
   */
  void show(UnsentFlag flag, Map<Connection, Runnable> marks) {
    ConnectionHolder holder = transactionsHolder();
    if (holder != null) {
      Connection apps = holder.getConnection();
      try (Connection connection = KnownSettings.borrow(apps);
          Statement probe = connection.createStatement()) {
        try {
          if (!connection.getAutoCommit() && address.equals(addressOf(connection))) {
            // The mark comes first, so that whoever sees the flag will find the transaction.
            if (!marks.containsKey(apps)) {
              marks.put(apps, database.markTransaction(connection));
            }
            flag.show(connection);
          }
        } catch (SQLException e) {
          if (!ALREADY_ABORTED.equals(e.getSQLState()) && !connection.isClosed()) {
            requireSurvival(probe, "SELECT 1", e);
          }
        }
      } catch (SQLException noConnection) {
        explain(noConnection);
      }
    }
    flag.awaitShown();
  }

  private @Nullable ConnectionHolder transactionsHolder() {
    return getResource(sources.transacted()) instanceof ConnectionHolder holder
            && holder.getConnectionHandle() != null
        ? holder
        : null;
  }

  private void requireSurvival(Statement marks, String proofOfLife, SQLException failure) {
    try {
      marks.execute(proofOfLife);
      // MySQL's driver puts a mere timeout in that class too.
      if (!String.valueOf(failure.getSQLState()).startsWith(ROLLED_BACK)
          || database.isLockTimeout(failure)) {
        return;
      }
    } catch (SQLException gone) {
      failure.addSuppressed(gone);
    }
    RuntimeException known = new SQLExceptionSubclassTranslator().translate(TASK, null, failure);
    throw known != null ? known : new UncategorizedSQLException(TASK, null, failure);
  }

  private void explain(SQLException failure) {
    if (loggedStates.add(String.valueOf(failure.getSQLState()))) {
      LOG.warn(
          "A transaction could not carry its evictions, so they are sent apart: {}",
          failure.toString());
    }
  }

  private void insert(Connection connection, List<String> rows) throws SQLException {
    for (int first = 0; first < rows.size(); first += ROWS_PER_STATEMENT) {
      feeds.insert(
          connection, rows.subList(first, Math.min(first + ROWS_PER_STATEMENT, rows.size())));
    }
  }
}
