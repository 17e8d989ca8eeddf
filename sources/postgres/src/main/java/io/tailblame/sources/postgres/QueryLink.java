package io.tailblame.sources.postgres;

import io.tailblame.data.Value;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>A fetch is one statement: the user's query, wrapped so that the server sends no value over the
 * limit, and at most twice that in all. Keys that did not fit go in a further statement. The
 * server's statement timeout is kept within the fetch's lifetime, and is set again only when it no
 * longer fits.
 */
final class QueryLink implements FetchThreads.Link {
  /** Lets the server's own timeout arrive first, which keeps the connection. */
  private static final int GRACE_MILLIS = 1000;

  private record Wanted(String key, Item item) {}

  /** Holds a value, or else the reason why there is none. */
  private record Row(@Nullable Value value, String problem) {}

  private static final Row DID_NOT_FIT = new Row(null, "");

  private final Connection connection;
  private final QueryShape shape;
  private final PreparedStatement statement;
  private int statementTimeoutMillis;

  private QueryLink(Connection connection, String query) throws SQLException, Refusal {
    this.connection = connection;
    Database.requirePrimary(connection);
    Database.execute(connection, "SET default_transaction_read_only = on");
    shape = QueryShape.of(connection, query);
    connection.setAutoCommit(true);
    // PostgreSQL would plan each small batch afresh, which costs about as much as running it. That
    // pays only where the keys can rule out partitions.
    if (shape.relations().stream().noneMatch(QueryShape.Relation::hasChildren)) {
      Database.execute(connection, "SET plan_cache_mode = force_generic_plan");
    }
    String cast = shape.binaryValues() ? "" : "::text";
    String sql =
        """
        SELECT k, CASE WHEN octet_length(v) <= %1$d AND sum(least(octet_length(v), %1$d))
            OVER (ROWS UNBOUNDED PRECEDING) <= %1$d * 2 THEN v END, octet_length(v), raw
        FROM (SELECT k::text, v%2$s, pg_typeof(v) = 'bytea'::regtype FROM (%3$s
        ) q(k, v) OFFSET 0) r(k, v, raw)
        """
            .formatted(Value.MAX_BYTES, cast, query);
    statement = connection.prepareStatement(sql);
  }

  static QueryLink open(Database database, String query) throws SQLException, Refusal {
    Connection connection = null;
    try {
      connection = database.connect();
      QueryLink link = new QueryLink(connection, query);
      connection = null;
      return link;
    } catch (SQLException e) {
      throw Database.refusal(e);
    } finally {
      Database.closeQuietly(connection);
    }
  }

  @Override
  public void fetch(Job job) throws SQLException, Refusal {
    List<Wanted> wanted = new ArrayList<>();
    for (Item item : job.items()) {
      try {
        wanted.add(new Wanted(shape.keyType().text(item.key()), item));
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
    if (!wanted.isEmpty()) {
      fetch(job, wanted);
    }
  }

  private void fetch(Job job, List<Wanted> wanted) throws SQLException, Refusal {
    Set<String> keys = new HashSet<>();
    wanted.forEach(each -> keys.add(each.key()));
    Map<String, Row> rows;
    try {
      rows = query(keys, job.remainingMillis());
    } catch (SQLException e) {
      String reason = Refusal.reasonFor(Database.refusal(e));
      String state = String.valueOf(e.getSQLState());
      if (state.matches("(21|22|P0).*")) { // Errors in one row's data, or raised over it.
        isolate(job, wanted, reason);
      } else if (state.equals("57014")) { // Timed out, with no harm to the connection.
        wanted.forEach(each -> each.item().fail(reason));
      } else {
        throw new Refusal(reason);
      }
      return;
    }
    if (!keys.containsAll(rows.keySet())) {
      isolate(job, wanted, "the query returned another key, or another spelling of this one");
      return;
    }
    List<Wanted> rest = new ArrayList<>();
    for (Wanted each : wanted) {
      Row row = rows.get(each.key());
      if (row == null) {
        each.item().answer(Value.NOT_FOUND);
      } else if (row.equals(DID_NOT_FIT)) {
        rest.add(each);
      } else if (row.value() == null) {
        each.item().fail(row.problem());
      } else {
        each.item().answer(row.value());
      }
    }
    rows.clear();
    if (!rest.isEmpty()) {
      fetch(job, rest);
    }
  }

  /** Halves a batch that has definitely failed, until only the keys at fault do. */
  private void isolate(Job job, List<Wanted> wanted, String reason) throws SQLException, Refusal {
    if (wanted.size() == 1) {
      wanted.get(0).item().fail(reason);
    } else {
      fetch(job, wanted.subList(0, wanted.size() / 2));
      fetch(job, wanted.subList(wanted.size() / 2, wanted.size()));
    }
  }

  private Map<String, Row> query(Set<String> keys, int timeoutMillis) throws SQLException, Refusal {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    if (statementTimeoutMillis > timeoutMillis || statementTimeoutMillis <= timeoutMillis / 2) {
      statementTimeoutMillis = timeoutMillis - timeoutMillis / 10;
      Database.execute(connection, "SET statement_timeout = " + statementTimeoutMillis);
    }
    statement.setArray(1, connection.createArrayOf(shape.keyType().sqlName(), keys.toArray()));
    Map<String, Row> rows = new HashMap<>();
    try (ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        if (result.getBoolean(4) != shape.binaryValues()) {
          throw new Refusal("the value's type has just changed");
        }
        rows.merge(
            result.getString(1),
            read(result),
            (first, second) -> new Row(null, "the query returned several rows for this key"));
      }
    }
    return rows;
  }

  private static Row read(ResultSet result) throws SQLException {
    byte[] bytes = result.getBytes(2);
    if (bytes != null) {
      return new Row(Value.wrap(bytes), "");
    }
    int sizeBytes = result.getInt(3);
    if (result.wasNull()) {
      return new Row(Value.NOT_FOUND, "");
    }
    return sizeBytes > Value.MAX_BYTES ? new Row(null, Job.TOO_LARGE) : DID_NOT_FIT;
  }

  @Override
  public boolean alive() {
    try {
      return connection.isValid(1);
    } catch (SQLException e) {
      return false;
    }
  }

  @Override
  public void close() {
    Database.closeQuietly(connection);
  }
}
