package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/**
 * Runs the user's query for a batch of keys, in one round trip. For one thread at a time.
 *
 * <p>The query runs once for each key, so no key's value depends on its batch.
 *
 * <p>It is prepared, unless the session is a pooler's. A prepared statement keeps what its names
 * meant even after a new object takes one over, so it is parsed again a few times a second, and
 * before any fetch that a new epoch of the feed could renew.
 */
final class FetchStatement {
  private static final long CHECK_EVERY_NANOS = MILLISECONDS.toNanos(250);

  /** One row too many shows that the query is wrong, and a whole table could fill the heap. */
  private static final String QUERY =
      """
      SELECT k, matches, CASE WHEN octet_length(v) <= ? THEN v END, octet_length(v), raw FROM (
        SELECT tailblame_key::text, tailblame_key::text = k::text COLLATE "C", v%s,
          pg_typeof(coalesce(v, NULL)) = 'bytea'::regtype
        FROM unnest(?::%s[]) tailblame_keys(tailblame_key), LATERAL (%s
      ) q(k, v) LIMIT ?) r(k, matches, v, raw)
      """;

  /** What is too dear to ask in every fetch. The query's locks show what it has read. */
  private static final String CHECK =
      """
      SELECT %s, CASE WHEN EXISTS (TABLE pg_subscription_rel) THEN
        (SELECT min(srrelid::regclass::text) FROM pg_subscription_rel JOIN pg_locks
          ON relation = srrelid WHERE pid = pg_backend_pid()) END
      """
          .formatted(Session.ROLE_DEFAULTS);

  /**
   * A row for one of the keys.
   *
   * @param matchesKey whether the query gave the row that very key
   * @param value null if it was withheld for its size
   */
  record Row(String key, boolean matchesKey, @Nullable Value value, int sizeBytes) {}

  record Result(List<Row> rows, Transactions.Server server) {}

  private final Connection connection;
  private final Transactions transactions;
  private final QueryShape shape;
  private final PreparedStatement plain;
  private final PreparedStatement checked;
  private long nextCheckNanos = Clock.SYSTEM.nanos();
  private Set<Long> checkedEpochs = Set.of();
  private @Nullable String firstDefaults;
  private boolean hasOldDefaults;

  FetchStatement(Connection connection, Session session, String query)
      throws SQLException, Refusal {
    this.connection = connection;
    transactions = new Transactions(connection, session);
    shape = QueryShape.of(transactions, query);
    String sql =
        QUERY.formatted(
            shape.binaryValues() ? "" : "::text",
            shape.keyType().sqlName(),
            QueryShape.replaceParameter(query, "(ARRAY[tailblame_keys.tailblame_key])"));
    plain = transactions.prepare(sql);
    // Only a statement that is not prepared takes 'now' afresh each time.
    boolean prepare = !transactions.pooled() && !Purity.mayQuoteTheClock(query);
    checked = transactions.prepare((prepare ? "DISCARD PLANS;" : "") + sql + ";" + CHECK);
    plain.unwrap(PGStatement.class).setPrepareThreshold(prepare ? 1 : 0);
  }

  KeyType keyType() {
    return shape.keyType();
  }

  /** Until a statement is prepared, {@code bytea} comes as hex. */
  int wireBytesPerByte() {
    return shape.binaryValues() ? 2 : 1;
  }

  /** Returns whether a new connection would start with other settings. */
  boolean hasOldDefaults() {
    return hasOldDefaults;
  }

  /** Takes the epochs of the feed positions that the keys were asked at. */
  Result run(Set<String> keys, Set<Long> epochs, int maxValueBytes, int timeoutMillis)
      throws SQLException, Refusal {
    long nowNanos = Clock.SYSTEM.nanos();
    boolean check = nowNanos - nextCheckNanos >= 0 || !checkedEpochs.containsAll(epochs);
    PreparedStatement statement = check ? checked : plain;
    Object array = connection.createArrayOf(keyType().sqlName(), keys.toArray());
    Transactions.Server server =
        transactions.run(statement, timeoutMillis, maxValueBytes, array, keys.size() + 1);
    List<Row> rows = new ArrayList<>();
    try (ResultSet result = Transactions.nextResult(statement)) {
      while (result.next()) {
        if (result.getBoolean(5) != shape.binaryValues()) {
          throw new Refusal("the value's type has just changed");
        }
        rows.add(row(result));
      }
    }
    if (check) {
      check(statement);
      checkedEpochs = epochs;
      nextCheckNanos = nowNanos + CHECK_EVERY_NANOS;
    }
    return new Result(rows, server);
  }

  private static Row row(ResultSet result) throws SQLException {
    String key = result.getString(1);
    boolean matches = result.getBoolean(2);
    byte[] bytes = result.getBytes(3);
    int sizeBytes = result.getInt(4);
    if (result.wasNull()) {
      return new Row(key, matches, Value.NOT_FOUND, 0);
    }
    return new Row(key, matches, bytes == null ? null : Value.wrap(bytes), sizeBytes);
  }

  private void check(PreparedStatement statement) throws SQLException, Refusal {
    ResultSet result = Transactions.nextResult(statement);
    result.next();
    if (result.getString(2) != null) {
      throw new Refusal(result.getString(2) + " " + Database.SUBSCRIBED);
    }
    String defaults = String.valueOf(result.getString(1));
    firstDefaults = firstDefaults == null ? defaults : firstDefaults;
    hasOldDefaults = !defaults.equals(firstDefaults);
  }
}
