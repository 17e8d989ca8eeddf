package io.tailblame.sources.postgres;

import io.tailblame.sources.postgres.Transactions.TimeLimit;
import io.tailblame.sources.postgres.Transactions.Transaction;
import io.tailblame.sources.support.Refusal;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Parser;

/** What the server says of a query's keys, values and partitions, without running it. */
record QueryShape(KeyType keyType, boolean binaryValues) {
  static final String ADVICE =
      "the query must take one array of keys and return a key and a value,"
          + " as in SELECT id, details FROM products WHERE id = ANY(?)";

  private static final Pattern ANY_OPENING = Pattern.compile("(?i)(?<==)\\s*ANY *\\(\\s*$");
  private static final Pattern ANY_CLOSING = Pattern.compile("\\s*(::\\s*\\w+\\[])?\\s*\\)");

  /** What this transaction has read, or planned to. */
  static final String LOCKED =
      "locked(id) AS (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())";

  /** The driver could ask this, but not inside our transaction without keeping it open. */
  private static final String KEY_TYPE =
      """
      PREPARE %1$s AS SELECT FROM (%2$s
      ) q;
      SELECT typname FROM pg_prepared_statements, pg_type
      WHERE name = '%1$s' AND typarray = parameter_types[1];
      DEALLOCATE %1$s
      """;

  /** Plans the query, and counts its partitioned tables' members, and the tables that it reads. */
  private static final String PLAN =
      """
      EXPLAIN SELECT * FROM (%s
      ) q;
      WITH RECURSIVE %s, family(id) AS (
        SELECT partrelid FROM pg_partitioned_table WHERE partrelid IN (TABLE locked)
        UNION SELECT inhrelid FROM pg_inherits JOIN family ON inhparent = id)
      SELECT count(*), (SELECT count(*) FROM pg_class
        WHERE oid IN (TABLE locked) AND oid >= 16384 AND relkind IN ('r', 'f')) FROM family
      """;

  /** Has the query's columns and needs its rights, but locks no partition. */
  private static final String UNPLANNED =
      "SELECT * FROM (SELECT * FROM (%s\n) q OFFSET 0) q WHERE false";

  /**
   * What the plan for one key shows.
   *
   * @param mostKeysApart up to how many keys planning the query for each is less work than planning
   *     it once for every partition
   * @param gathersRows whether some part may be worked out in full, whatever the key
   */
  record Plan(int mostKeysApart, boolean gathersRows) {}

  /** Throws unless the query can be parsed, and the user may run it. */
  static QueryShape of(Transactions transactions, String query, TimeLimit limit)
      throws SQLException, Refusal {
    KeyType keyType = keyType(transactions, query, limit);
    String noKeys = "(NULL::" + keyType.sqlName() + "[])";
    try (Transaction plan =
        transactions.run(UNPLANNED.formatted(replaceParameter(query, noKeys)), List.of(), limit)) {
      ResultSetMetaData columns = plan.results().next().getMetaData();
      if (columns.getColumnCount() != 2) {
        throw new Refusal(ADVICE);
      }
      boolean binaryValues = columns.getColumnType(2) == Types.BINARY;
      return new QueryShape(keyType, binaryValues);
    }
  }

  private static KeyType keyType(Transactions transactions, String query, TimeLimit limit)
      throws SQLException, Refusal {
    String name = "tailblame_" + UUID.randomUUID().toString().replace("-", "");
    String sql = KEY_TYPE.formatted(name, replaceParameter(query, " $1 "));
    try (Transaction asked = transactions.run(sql, List.of(), limit)) {
      ResultSet element = asked.results().next();
      if (!element.next()) {
        throw new Refusal(ADVICE);
      }
      return KeyType.named(element.getString(1), "the query's key");
    }
  }

  /**
   * Plans the query for this key. That locks its partition, so it must be one that is wanted. If
   * the query rejects the key, it is taken to prune all.
   */
  Plan plan(Transactions transactions, String query, String key, TimeLimit limit)
      throws SQLException, Refusal {
    String sql = forOneKey(query, "?::" + keyType.sqlName());
    try (Transaction plan = transactions.run(PLAN.formatted(sql, LOCKED), List.of(key), limit)) {
      boolean gathersRows = Explained.read(plan.results().next()).gathersRows();
      ResultSet counts = plan.results().nextRow();
      long members = counts.getLong(1);
      long tables = Math.max(1, counts.getLong(2));
      // The work of planning a join grows at least with the square of its tables.
      long mostKeys = 2 * tables > members ? 0 : Math.max(1, members / (tables * tables));
      return new Plan((int) mostKeys, gathersRows);
    } catch (SQLException e) {
      if (transactions.blamesStatement(e)) {
        return new Plan(Integer.MAX_VALUE, false);
      }
      throw e;
    }
  }

  /**
   * Returns the query for just this key. The planner carries {@code id = key} across a join, and so
   * prunes both tables, and can hash it. It does neither for {@code id = ANY(array)}.
   */
  static String forOneKey(String sql, String key) {
    int at = parameterAt(sql);
    Matcher opening = ANY_OPENING.matcher(sql).region(0, at);
    Matcher closing = ANY_CLOSING.matcher(sql).region(at + 1, sql.length());
    return opening.find() && closing.lookingAt()
        ? sql.substring(0, opening.start()) + " (" + key + ")" + sql.substring(closing.end())
        : replaceParameter(sql, "(ARRAY[" + key + "])");
  }

  /** Returns the query with an expression in place of its one parameter. */
  static String replaceParameter(String sql, String expression) {
    int at = parameterAt(sql);
    return sql.substring(0, at) + expression + sql.substring(at + 1);
  }

  private static int parameterAt(String sql) {
    if (parameterCount(sql) == 1) {
      // A question mark in a string or a comment, or a doubled one, is no parameter.
      for (int at = sql.indexOf('?'); at >= 0; at = sql.indexOf('?', at + 1)) {
        if (parameterCount(sql.substring(0, at) + "(NULL)" + sql.substring(at + 1)) == 0) {
          return at;
        }
      }
    }
    throw new IllegalArgumentException(ADVICE);
  }

  /** Counts as the driver will. Returns -1 unless this is one statement. */
  private static int parameterCount(String sql) {
    try {
      List<NativeQuery> statements = Parser.parseJdbcSql(sql, true, true, true, false, false);
      return statements.size() == 1 ? statements.get(0).bindPositions.length : -1;
    } catch (SQLException e) {
      return -1;
    }
  }
}
