package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;

/**
 * A fetch's transaction that a busy connection keeps prepared for a moment, since planning is most
 * of what a small fetch costs PostgreSQL. For one thread at a time.
 *
 * <p>A plan holds what its names meant, the time that {@code 'now'} was, and the results of
 * functions that only claim to be immutable. So it is a copy of the database that lags, like a
 * replica, and is treated as one: its values are dated by when it was made, and only a batch that
 * allows that age may use it.
 *
 * <p>The session plans a statement afresh whenever it has parameters, for the sake of the user's
 * functions. So the query has none, and reads settings of its transaction.
 */
final class KeptPlan implements AutoCloseable {
  /** Each entry that no feed renews ends up to this much sooner. */
  static final long LASTS_NANOS = MILLISECONDS.toNanos(100);

  static final String KEYS = "(SELECT current_setting('tailblame.keys')::varchar[])";
  static final String MOST_BYTES = "(SELECT current_setting('tailblame.most_bytes')::int)";
  static final String MOST_ROWS = "(SELECT current_setting('tailblame.most_rows')::int)";

  /** An expression that takes those three as parameters. */
  static final String ARGUMENTS =
      """
      num_nulls(set_config('tailblame.keys', ?::text, true),
        set_config('tailblame.most_bytes', ?, true), set_config('tailblame.most_rows', ?, true))""";

  /**
   * What a batch allows.
   *
   * @param oldestNanos its values must miss no write from before this
   * @param feed where its feed is. A plan from another position would do, but the keys that have
   *     changed since would not be renewed.
   */
  record Need(long oldestNanos, @Nullable Position feed) {}

  final long madeNanos = Clock.SYSTEM.nanos();
  private final Connection connection;
  private final String sql;
  private final PreparedStatement statement;
  private final @Nullable Position feed;

  /** The {@link Session#view} in which it was planned. */
  private @Nullable String view;

  private boolean spoilt;

  KeptPlan(Connection connection, String sql, Need need) throws SQLException {
    this.connection = connection;
    this.sql = sql;
    feed = need.feed();
    statement = connection.prepareStatement(sql);
    statement.unwrap(PGStatement.class).setPrepareThreshold(1);
  }

  boolean meets(Need need, long nowNanos) {
    return !spoilt
        && nowNanos - madeNanos < LASTS_NANOS
        && madeNanos >= Math.max(need.oldestNanos(), Clock.SYSTEM.wokeNanos())
        && Objects.equals(feed, need.feed());
  }

  Results run(List<Object> parameters) throws SQLException {
    return Results.again(statement, parameters);
  }

  /** Takes the view of each run, and returns whether that is the view of the first. */
  boolean wasPlannedIn(String runsView) {
    view = view == null ? runsView : view;
    return view.equals(runsView);
  }

  /** Says that it has failed, or may have been planned again in a catalog that has not lasted. */
  void spoil() {
    spoilt = true;
  }

  /** The driver would keep the plan in its cache, and give it to the next with the same SQL. */
  @Override
  public void close() throws SQLException {
    statement.close();
    connection.unwrap(BaseConnection.class).getQueryExecutor().borrowQuery(sql).query.close();
  }
}
