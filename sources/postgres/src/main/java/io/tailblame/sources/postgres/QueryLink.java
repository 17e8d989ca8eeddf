package io.tailblame.sources.postgres;

import io.tailblame.data.Value;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Allowance;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>A fetch is one statement. The driver holds a whole result, so room for it is taken from the
 * allowance beforehand, and the user's query is wrapped so that the server withholds any value over
 * an equal part of that room. Those come back as sizes, and go in further statements with room
 * enough. The server's statement timeout is kept within the fetch's lifetime, and is set again only
 * when it no longer fits.
 */
final class QueryLink implements FetchThreads.Link {
  /** Lets the server's own timeout arrive first, which keeps the connection. */
  private static final int GRACE_MILLIS = 1000;

  // The room for a statement whose values are of unknown size.
  private static final long GUESS_BYTES_A_KEY = 256 << 10;
  private static final long LEAST_GUESS_BYTES = 1 << 20;
  private static final long MOST_GUESS_BYTES = 4 << 20;

  private static final long MAX_ROOM_BYTES = 2L * Value.MAX_BYTES;

  /** A key, and its value's size if an earlier statement has told that, or else -1. */
  private record Wanted(String key, Item item, int sizeBytes) {}

  /** Has no value if that was withheld. */
  private record Row(String key, @Nullable Value value, int sizeBytes) {}

  private final Allowance allowance;
  private final Connection connection;
  private final ServerRun run;
  private final QueryShape shape;
  private final PreparedStatement statement;
  private int statementTimeoutMillis;

  private QueryLink(Connection connection, String query, Allowance allowance)
      throws SQLException, Refusal {
    this.connection = connection;
    this.allowance = allowance;
    Database.requirePrimary(connection);
    run = Database.run(connection);
    Database.execute(connection, "SET default_transaction_read_only = on");
    shape = QueryShape.of(connection, query);
    // PostgreSQL would plan each small batch afresh, which costs about as much as running it. That
    // pays only where the keys can rule out partitions.
    if (shape.relations().stream().noneMatch(QueryShape.Relation::hasChildren)) {
      Database.execute(connection, "SET plan_cache_mode = force_generic_plan");
    }
    String cast = shape.binaryValues() ? "" : "::text";
    String sql =
        """
        SELECT k, CASE WHEN octet_length(v) <= ? THEN v END, octet_length(v), raw
        FROM (SELECT k::text, v%s, pg_typeof(v) = 'bytea'::regtype FROM (%s
        ) q(k, v) OFFSET 0) r(k, v, raw)
        """
            .formatted(cast, query);
    statement = connection.prepareStatement(sql);
  }

  static QueryLink open(Database database, String query, Allowance allowance)
      throws SQLException, Refusal {
    Connection connection = null;
    try {
      connection = database.connect();
      QueryLink link = new QueryLink(connection, query, allowance);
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
        wanted.add(new Wanted(shape.keyType().text(item.key()), item, -1));
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
    Deque<List<Wanted>> parts = new ArrayDeque<>(wanted.isEmpty() ? List.of() : List.of(wanted));
    for (List<Wanted> part = parts.poll(); part != null; part = parts.poll()) {
      long roomBytes = takeRoom(part);
      try {
        parts.addAll(
            roomBytes == 0 ? isolate(part, Allowance.NO_ROOM) : fetch(job, part, roomBytes));
      } finally {
        allowance.giveBack(roomBytes);
      }
    }
  }

  /** Returns the bytes taken, or 0 if there is no room for these values together. */
  private long takeRoom(List<Wanted> wanted) {
    if (wanted.get(0).sizeBytes() < 0) {
      long guessBytes =
          Math.max(
              LEAST_GUESS_BYTES, Math.min(MOST_GUESS_BYTES, wanted.size() * GUESS_BYTES_A_KEY));
      return allowance.tryTake(guessBytes) ? guessBytes : Allowance.SMALL_BYTES;
    }
    long largestBytes = wanted.stream().mapToLong(Wanted::sizeBytes).max().orElseThrow();
    // The extra eighth lets a value that keeps growing fit.
    long roomBytes = wanted.size() * Math.min(Value.MAX_BYTES, largestBytes + largestBytes / 8);
    return roomBytes <= MAX_ROOM_BYTES && allowance.tryTake(roomBytes) ? roomBytes : 0;
  }

  /** Runs one statement, and returns the keys for each further one that is needed. */
  private List<List<Wanted>> fetch(Job job, List<Wanted> wanted, long roomBytes)
      throws SQLException, Refusal {
    Set<String> keys = new HashSet<>();
    wanted.forEach(each -> keys.add(each.key()));
    List<Row> rows;
    try {
      rows = query(keys, roomBytes, job.remainingMillis());
    } catch (SQLException e) {
      String reason = Refusal.reasonFor(Database.refusal(e));
      String state = String.valueOf(e.getSQLState());
      if (state.matches("(21|22|P0).*")) { // Errors in one row's data, or raised over it.
        return isolate(wanted, reason);
      }
      if (state.equals("57014")) { // Timed out, with no harm to the connection.
        wanted.forEach(each -> each.item().fail(reason));
        return List.of();
      }
      throw new Refusal(reason);
    }
    Map<String, Row> byKey = new HashMap<>();
    for (Row row : rows) {
      if (!keys.contains(row.key())) {
        return isolate(wanted, "the query returned another key, or another spelling of this one");
      }
      if (byKey.put(row.key(), row) != null) {
        return isolate(wanted, "the query returned several rows for this key");
      }
    }
    List<Wanted> withheld = answer(wanted, byKey);
    return withheld.isEmpty() ? List.of() : List.of(withheld);
  }

  /** Returns the keys whose values did not fit. */
  private List<Wanted> answer(List<Wanted> wanted, Map<String, Row> rows) {
    List<Wanted> withheld = new ArrayList<>();
    for (Wanted each : wanted) {
      Row row = rows.get(each.key());
      boolean renewable = !straysFrom(each.item().batch().notBefore());
      if (row == null) {
        each.item().answer(Value.NOT_FOUND, renewable);
      } else if (row.value() != null) {
        each.item().answer(row.value(), renewable);
      } else if (row.sizeBytes() > Value.MAX_BYTES) {
        each.item().fail(Job.TOO_LARGE);
      } else {
        withheld.add(new Wanted(each.key(), each.item(), row.sizeBytes()));
      }
    }
    return withheld;
  }

  /** Halves a batch that has definitely failed, until only the keys at fault do. */
  private static List<List<Wanted>> isolate(List<Wanted> wanted, String reason) {
    if (wanted.size() == 1) {
      wanted.get(0).item().fail(reason);
      return List.of();
    }
    int half = wanted.size() / 2;
    return List.of(wanted.subList(0, half), wanted.subList(half, wanted.size()));
  }

  private List<Row> query(Set<String> keys, long roomBytes, int timeoutMillis)
      throws SQLException, Refusal {
    connection.setNetworkTimeout(Runnable::run, timeoutMillis + GRACE_MILLIS);
    if (statementTimeoutMillis > timeoutMillis || statementTimeoutMillis <= timeoutMillis / 2) {
      statementTimeoutMillis = timeoutMillis - timeoutMillis / 10;
      // No statement times out while it waits to send, as to a process that is paused or cut off.
      Database.execute(
          connection,
          "SET statement_timeout = %s; SET tcp_user_timeout = %s"
              .formatted(statementTimeoutMillis, Math.max(GRACE_MILLIS, statementTimeoutMillis)));
    }
    statement.setInt(1, (int) Math.min(Value.MAX_BYTES, roomBytes / keys.size()));
    statement.setArray(2, connection.createArrayOf(shape.keyType().sqlName(), keys.toArray()));
    // One row too many shows that the query is wrong, and a whole table could fill the heap.
    statement.setMaxRows(keys.size() + 1);
    List<Row> rows = new ArrayList<>();
    try (ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        if (result.getBoolean(4) != shape.binaryValues()) {
          throw new Refusal("the value's type has just changed");
        }
        rows.add(read(result));
      }
    }
    return rows;
  }

  private static Row read(ResultSet result) throws SQLException {
    String key = result.getString(1);
    byte[] bytes = result.getBytes(2);
    int sizeBytes = result.getInt(3);
    if (result.wasNull()) {
      return new Row(key, Value.NOT_FOUND, 0);
    }
    return new Row(key, bytes == null ? null : Value.wrap(bytes), sizeBytes);
  }

  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return run.isForeign(feed);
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
