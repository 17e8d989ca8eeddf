package io.tailblame.sources.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.data.Value;
import io.tailblame.sources.postgres.Transactions.TimeLimit;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs the user's query for a batch of keys, in one round trip, for as long as it has one {@link
 * QueryShape}. For one thread at a time.
 *
 * <p>The query runs once for each key, so no key's value depends on its batch.
 */
final class FetchStatement {
  private static final long CHECK_EVERY_NANOS = MILLISECONDS.toNanos(250);

  /** A quick query takes less than its lifetime divided by this. */
  private static final int QUICK_PART = 40;

  private static final int MAX_RUNS = 3;

  private static final String SEVERAL_ROWS = "the query returned several rows for this key";

  private static final String BEFORE_ROWS =
      """
      SELECT k, matches, CASE WHEN octet_length(v) <= %s THEN v END, octet_length(v), raw FROM (
        SELECT asked::text, asked::text = k::text COLLATE "C", v%s,
          pg_typeof(coalesce(v, NULL)) = 'bytea'::regtype
        FROM (""";

  /** One row too many shows that the query is wrong, and a whole table could fill the heap. */
  private static final String AFTER_ROWS = ") q(asked, k, v) LIMIT %s) r(k, matches, v, raw)\n";

  /** One plan for all the keys. */
  private static final String TOGETHER =
      """
      SELECT * FROM unnest(%s::%s[]) tailblame_keys(tailblame_key), LATERAL (SELECT * FROM (%s
      ) q %s) each_key
      """;

  /**
   * Keeps the planner from making the key's test a join, which it could not push into a grouped
   * view. But only a join works out once what no key narrows, such as a ranking.
   */
  private static final String FENCE = "OFFSET 0";

  /** Both forms are weighed for this many keys, so that no batch's size decides for the next. */
  private static final int KEYS_WEIGHED = 4;

  private static final String KEY = Sieve.EACH_KEY;

  /** A plan for one key. The planner sees the key, so it leaves other partitions unlocked. */
  private static final String APART = "SELECT ?::%s, * FROM (%s\n) q";

  /** Too dear to ask in every fetch. A subscription may list a relative of the table it fills. */
  private static final String SUBSCRIBED =
      """
      ;SELECT CASE WHEN EXISTS (TABLE pg_subscription_rel) THEN (WITH %s
        SELECT min(srrelid::regclass::text) FROM pg_subscription_rel
        WHERE srrelid IN (TABLE locked UNION SELECT pg_partition_ancestors(id) FROM locked)
          OR ARRAY(SELECT pg_partition_ancestors(srrelid)::oid) && ARRAY(TABLE locked)) END
      """
          .formatted(QueryShape.LOCKED);

  /** A key's row. Its value is null if it was withheld for its size. */
  record Row(@Nullable Value value, int sizeBytes) {}

  /** A key that is in neither map has no row. */
  record Result(Map<String, Row> rows, Map<String, String> errors, Transactions.Server server) {}

  /** The statement gave nothing of use, because of one of its keys or a change of shape. */
  static final class Unanswered extends Exception {
    final String reason;

    /** The reasons of the keys that are known to be at fault. */
    final Map<String, String> badKeys;

    Unanswered(String reason) {
      this(reason, Map.of());
    }

    Unanswered(String reason, Map<String, String> badKeys) {
      super(reason, null, false, false);
      this.badKeys = badKeys;
      this.reason = reason;
    }
  }

  private final Transactions transactions;
  private final String query;
  private final QueryShape shape;
  private final String fenced;
  private final String kept;
  private final String joined;
  private final String apart;
  private final long madeNanos = Clock.SYSTEM.nanos();
  private long nextCheckNanos = madeNanos;

  /** When the last batch came that could have used a kept plan. */
  private long keepableNanos = madeNanos - KeptPlan.LASTS_NANOS;

  // The first batch that needs each of these settles it.
  private QueryShape.@Nullable Plan plan;
  private boolean keyNarrows;

  /** Whether a {@link Sieve} has failed, as it does for a user who may not use PL/pgSQL. */
  private boolean cannotSift;

  FetchStatement(Transactions transactions, String query, TimeLimit limit)
      throws SQLException, Refusal {
    this.transactions = transactions;
    this.query = query;
    shape = QueryShape.of(transactions, query, limit);
    String type = shape.keyType().sqlName();
    String forEach = QueryShape.replaceParameter(query, "(ARRAY[" + KEY + "])");
    fenced = TOGETHER.formatted("?", type, forEach, FENCE);
    kept =
        checked(
            TOGETHER.formatted(KeptPlan.KEYS, type, forEach, FENCE),
            KeptPlan.MOST_BYTES,
            KeptPlan.MOST_ROWS);
    joined = TOGETHER.formatted("?", type, QueryShape.forOneKey(query, KEY), "");
    apart = APART.formatted(type, QueryShape.forOneKey(query, "?::" + type));
  }

  QueryShape shape() {
    return shape;
  }

  boolean madeBefore(long nanos) {
    return madeNanos - nanos < 0;
  }

  /** The driver takes {@code bytea} as hex. */
  int wireBytesPerByte() {
    return shape.binaryValues() ? 2 : 1;
  }

  /**
   * A session that had to fill its caches of the catalog gives values that cannot be renewed. If
   * the query was quick, running it again is cheaper than fetching them again later.
   */
  Result run(Set<String> keys, int maxValueBytes, KeptPlan.Need need, TimeLimit limit)
      throws SQLException, Refusal, Unanswered {
    long quickNanos =
        Clock.SYSTEM.nanos() + MILLISECONDS.toNanos(limit.remainingMillis()) / QUICK_PART;
    Result result = runOnce(keys, maxValueBytes, need, limit);
    for (int runs = 1;
        runs < MAX_RUNS && !result.server().steady() && Clock.SYSTEM.nanos() < quickNanos;
        runs++) {
      result.rows().clear(); // There is room for one result only.
      result = runOnce(keys, maxValueBytes, need, limit);
    }
    return result;
  }

  private Result runOnce(Set<String> keys, int maxValueBytes, KeptPlan.Need need, TimeLimit limit)
      throws SQLException, Refusal, Unanswered {
    List<Object> parameters = new ArrayList<>(List.of(maxValueBytes));
    String rows;
    if (plan == null) {
      plan = shape.plan(transactions, query, keys.iterator().next(), limit);
    }
    if (keys.size() > plan.mostKeysApart()) {
      String[] all = keys.toArray(String[]::new);
      rows = plan.gathersRows() && all.length > 1 ? cheaper(all[0], limit) : fenced;
      Result result = rows.equals(fenced) ? tryKept(keys, all, maxValueBytes, need, limit) : null;
      if (result != null) {
        return result;
      }
      parameters.add(all);
    } else {
      rows = String.join(" UNION ALL ", Collections.nCopies(keys.size(), apart));
      keys.forEach(key -> parameters.addAll(List.of(key, key)));
    }
    parameters.add(keys.size() + 1);
    try {
      return execute(checked(rows, "?", "?"), parameters, keys, limit);
    } catch (SQLException e) {
      Unanswered failure = unanswered(e);
      // A sieve would work out for each key what the join works out once.
      if (keys.size() == 1 || rows.equals(joined) || cannotSift) {
        throw failure;
      }
      return sift(keys, rows.equals(fenced), maxValueBytes, limit);
    }
  }

  /**
   * Returns null unless batches come often enough to share a plan. It also does after an error,
   * which may be the plan's own.
   */
  private @Nullable Result tryKept(
      Set<String> keys, String[] all, int maxValueBytes, KeptPlan.Need need, TimeLimit limit)
      throws SQLException, Refusal, Unanswered {
    long nowNanos = Clock.SYSTEM.nanos();
    if (need.oldestNanos() > nowNanos - KeptPlan.LASTS_NANOS || !transactions.canKeepPlans()) {
      return null;
    }
    boolean busy = nowNanos - keepableNanos < KeptPlan.LASTS_NANOS / 2;
    keepableNanos = nowNanos;
    if (!busy || nowNanos - nextCheckNanos >= 0) {
      return null;
    }
    List<Object> arguments =
        List.of(all, Integer.toString(maxValueBytes), Integer.toString(all.length + 1));
    try (Transaction fetch = transactions.runKept(kept, arguments, need, limit)) {
      return read(fetch.results().next(), keys, fetch.server());
    } catch (SQLException e) {
      if (!transactions.blamesStatement(e)) {
        throw e;
      }
      return null;
    }
  }

  private Result sift(Set<String> keys, boolean together, int maxValueBytes, TimeLimit limit)
      throws SQLException, Refusal, Unanswered {
    String key = together ? Sieve.EACH_KEY : Sieve.NEXT_KEY;
    String forKey =
        together
            ? QueryShape.replaceParameter(query, "(ARRAY[" + key + "])")
            : QueryShape.forOneKey(query, key);
    String rows =
        checked(
            "SELECT " + key + ", * FROM (" + forKey + "\n) q " + FENCE,
            Integer.toString(maxValueBytes),
            "2");
    try {
      return execute(
          Sieve.around(rows, key, shape),
          List.of((Object) keys.toArray(String[]::new)),
          keys,
          limit);
    } catch (SQLException e) {
      cannotSift = transactions.blamesStatement(e);
      throw unanswered(e);
    }
  }

  /** Takes a query for the key that was asked for, the key that came, and the value. */
  private String checked(String rows, String maxValueBytes, String maxRows) {
    return BEFORE_ROWS.formatted(maxValueBytes, shape.binaryValues() ? "" : "::text")
        + rows
        + AFTER_ROWS.formatted(maxRows);
  }

  private Result execute(String sql, List<Object> parameters, Set<String> keys, TimeLimit limit)
      throws SQLException, Refusal, Unanswered {
    long nowNanos = Clock.SYSTEM.nanos();
    boolean check = nowNanos - nextCheckNanos >= 0;
    try (Transaction fetch = transactions.run(check ? sql + SUBSCRIBED : sql, parameters, limit)) {
      Result result = read(fetch.results().next(), keys, fetch.server());
      if (check) {
        refuseSubscribed(fetch.results().nextRow().getString(1));
        nextCheckNanos = nowNanos + CHECK_EVERY_NANOS;
      }
      return result;
    }
  }

  /**
   * Joins only if no index narrows some part, and one key alone costs about as much as the whole
   * join. The two totals would mislead, since the planner overrates a batch's index scans many
   * times.
   *
   * <p>Each join is decided afresh, since one suits any table that has yet to be filled.
   */
  private String cheaper(String key, TimeLimit limit) throws SQLException, Refusal, Unanswered {
    if (!keyNarrows) {
      String[] keys = Collections.nCopies(KEYS_WEIGHED, key).toArray(String[]::new);
      String both = "EXPLAIN " + fenced + "; EXPLAIN " + joined;
      try (Transaction plans = transactions.run(both, List.of(keys, keys), limit)) {
        Explained forEach = Explained.read(plans.results().next());
        double joinsCost = Explained.read(plans.results().next()).cost();
        // A lookup by an index's later column reads all of it, and only the costs show that.
        boolean plainlyIndexed = !forEach.showsASubquery() && forEach.isNarrowedBy(KEY);
        keyNarrows = plainlyIndexed || 2 * forEach.cost() / keys.length < joinsCost;
      } catch (SQLException e) {
        throw unanswered(e);
      }
    }
    return keyNarrows ? fenced : joined;
  }

  private Unanswered unanswered(SQLException error) throws SQLException {
    if (!transactions.blamesStatement(error)) {
      throw error;
    }
    return new Unanswered(Database.reasonFor(error));
  }

  private Result read(ResultSet result, Set<String> keys, Transactions.Server server)
      throws SQLException, Unanswered {
    Map<String, Row> rows = new HashMap<>();
    Map<String, String> repeated = new HashMap<>();
    Map<String, String> errors = new HashMap<>();
    boolean sifted = result.getMetaData().getColumnCount() > 5;
    while (result.next()) {
      String key = result.getString(1);
      if (result.getBoolean(5) != shape.binaryValues()) {
        throw new Unanswered("the value's type has just changed");
      }
      // The database's encoding may respell a key on its way in or out.
      if (!result.getBoolean(2) || !keys.contains(key)) {
        throw new Unanswered("the query returned another key, or another spelling of this one");
      }
      if (sifted && result.getString(6) != null) {
        errors.put(key, Database.reasonFor(result.getString(6), result.getString(7)));
      } else if (rows.put(key, row(result)) != null) {
        repeated.put(key, SEVERAL_ROWS);
      }
    }
    if (!repeated.isEmpty()) {
      throw new Unanswered(SEVERAL_ROWS, repeated);
    }
    return new Result(rows, errors, server);
  }

  private static Row row(ResultSet result) throws SQLException {
    byte[] bytes = result.getBytes(3);
    int sizeBytes = result.getInt(4);
    if (result.wasNull()) {
      return new Row(Value.NOT_FOUND, 0);
    }
    return new Row(bytes == null ? null : Value.wrap(bytes), sizeBytes);
  }

  private static void refuseSubscribed(@Nullable String table) throws Refusal {
    if (table != null) {
      throw new Refusal(table + " " + Database.SUBSCRIBED);
    }
  }
}
