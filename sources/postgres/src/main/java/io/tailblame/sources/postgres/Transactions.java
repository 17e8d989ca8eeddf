package io.tailblame.sources.postgres;

import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs read-only transactions in a {@link Session}. Each takes one round trip, so no lock is held
 * while this process is paused. For one thread at a time.
 *
 * <p>A session of our own is set up once. A pooler may put each transaction on another, so there
 * each sets all that it needs and is rolled back: other clients neither affect it nor notice it.
 */
final class Transactions {
  /** Lets the server's own timeout arrive first, which keeps the connection. */
  private static final int GRACE_MILLIS = 1000;

  /** No statement times out while it waits to send, as to a paused process, so TCP must. */
  private static final String FIRST =
      """
      SELECT %s, pg_is_in_recovery(),
        (SELECT string_agg(slot_name, ' ') FROM pg_get_replication_slots() WHERE active)
      FROM (SELECT %s set_config('statement_timeout', ?, true),
        set_config('tcp_user_timeout', ?, true) OFFSET 0) pinned;
      """;

  /** Another client's temporary table would hide a real one, unless its schema comes last. */
  private static final String POOLED_PINS =
      Session.PINS.formatted(true)
          + ", set_config('search_path',"
          + " concat(coalesce(?, current_setting('search_path')), ', pg_temp'), true),";

  /** Where a transaction ran: its {@link Session#STATE}, and our slots that were being read. */
  record Server(String state, List<Slot> activeSlots) {
    boolean isFollowedAt(Position feed) {
      return activeSlots.stream().anyMatch(slot -> slot.vouchesFor(feed, state));
    }
  }

  private final Connection connection;
  private final Session session;
  private final boolean pooled;

  Transactions(Connection connection, Session session) throws SQLException {
    this.connection = connection;
    this.session = session;
    pooled = !Database.isDirect(connection);
    if (!pooled) {
      session.pin(connection);
      Database.execute(connection, "SET default_transaction_read_only = on");
    }
  }

  boolean pooled() {
    return pooled;
  }

  PreparedStatement prepare(String statements) throws SQLException {
    return connection.prepareStatement(
        pooled
            ? "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; RESET ALL;"
                + FIRST.formatted(Session.STATE, POOLED_PINS)
                + statements
                + ";ROLLBACK"
            : FIRST.formatted(Session.STATE, "") + statements);
  }

  /**
   * Runs what was prepared here, whose results are then read with {@link #nextResult}. After an
   * error from the server, the connection is ready for the next.
   */
  Server run(PreparedStatement transaction, int timeoutMillis, Object... parameters)
      throws SQLException, Refusal {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    int serverMillis = timeoutMillis - timeoutMillis / 10;
    List<@Nullable Object> all = new ArrayList<>();
    if (pooled) {
      all.addAll(Arrays.asList(session.timeZone(), session.role(), session.searchPath()));
    }
    all.add(Integer.toString(serverMillis));
    all.add(Integer.toString(Math.max(GRACE_MILLIS, serverMillis)));
    all.addAll(List.of(parameters));
    for (int i = 0; i < all.size(); i++) {
      transaction.setObject(i + 1, all.get(i));
    }
    try {
      transaction.execute();
    } catch (SQLException e) {
      if (pooled && !connection.isClosed()) {
        Database.execute(connection, "ROLLBACK");
      }
      throw e;
    }
    ResultSet server = pooled ? nextResult(transaction) : transaction.getResultSet();
    server.next();
    if (server.getBoolean(2)) {
      throw new Refusal(Database.STANDBY);
    }
    Stream<String> slots = Stream.of(String.valueOf(server.getString(3)).split(" "));
    return new Server(
        server.getString(1), slots.flatMap(name -> Slot.parse(name).stream()).toList());
  }

  /** Skips the statements that return no rows. */
  static ResultSet nextResult(PreparedStatement transaction) throws SQLException {
    while (!transaction.getMoreResults()) {
      if (transaction.getUpdateCount() == -1) {
        throw new SQLException("a transaction returned too few results");
      }
    }
    return transaction.getResultSet();
  }
}
