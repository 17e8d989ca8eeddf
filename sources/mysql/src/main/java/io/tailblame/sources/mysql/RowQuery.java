package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.KeyText;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.TableColumns;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The statement that reads a table's rows for a batch of keys. Immutable.
 *
 * <p>The table is joined to itself. The first side gives each row's key and size, and the second
 * its columns, with their own types, only if they fit.
 */
final class RowQuery {
  /** What comes before the value's columns. */
  private static final int OTHER_COLUMNS = 4;

  /** A key's text may not find its row in these, which would pass for "not found". */
  private static final Pattern UNFIT_TYPES = Pattern.compile("BIT|FLOAT.*|DOUBLE.*|JSON");

  /**
   * A row that the server found.
   *
   * @param key as the row spells it, which need not be as any lookup did
   * @param value null if it was withheld for its size
   */
  record Row(Key key, long sizeBytes, @Nullable Value value) {}

  /**
   * What one statement found.
   *
   * @param asOfNanos it saw every write that the primary showed by then
   */
  record Rows(List<Row> found, long asOfNanos) {}

  private final TableColumns table;
  private final boolean dated;
  private final String beforeKeys;
  private final String beforeSize;

  /** Takes the heartbeat that dates the values, if they are read from a replica. */
  RowQuery(TableColumns table, @Nullable Heartbeat heartbeat) {
    this.table = table;
    dated = heartbeat != null;
    String key = MysqlText.quoted(table.key());
    String name =
        Pattern.compile(MysqlText.NAME)
            .matcher(table.table())
            .results()
            .map(part -> MysqlText.quoted(part.group()))
            .collect(joining("."));
    List<String> columns = table.columns().stream().map(MysqlText::quoted).toList();
    String size =
        columns.stream().map(each -> "IFNULL(LENGTH(k." + each + "), 0)").collect(joining(" + "));
    String values = columns.stream().map(each -> "v." + each).collect(joining(", "));
    beforeKeys =
        "h.nanos, %s, %s, k.%6$s, %s FROM (%s) h LEFT JOIN %s k ON k.%s IN (?"
            .formatted(
                MysqlText.bytesOf("k." + key),
                size,
                values,
                heartbeat == null ? "SELECT 0 AS nanos" : MysqlHeartbeat.query(heartbeat),
                name,
                key);
    beforeSize = ") LEFT JOIN %s v ON v.%s = k.%2$s AND %s <= ".formatted(name, key, size);
  }

  /** Returns at most one row more than there are keys, since a whole table could fill the heap. */
  Rows run(Connection connection, Set<Key> keys, int maxValueBytes, int serverMillis)
      throws SQLException, Refusal {
    String select =
        MysqlPrimary.isMariaDb(connection)
            ? "SET STATEMENT max_statement_time = " + serverMillis + "e-3 FOR SELECT "
            : "SELECT /*+ MAX_EXECUTION_TIME(" + serverMillis + ") */ ";
    String sql =
        select
            + beforeKeys
            + ",?".repeat(keys.size() - 1)
            + beforeSize
            + maxValueBytes
            + " LIMIT "
            + (keys.size() + 1);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      int parameter = 1;
      for (Key key : keys) {
        bind(statement, parameter++, key);
      }
      return read(statement.executeQuery(), maxValueBytes);
    }
  }

  private static void bind(PreparedStatement statement, int parameter, Key key)
      throws SQLException {
    try {
      statement.setString(parameter, KeyText.of(key));
    } catch (Refusal notText) {
      statement.setBytes(parameter, key.toBytes());
    }
  }

  private Rows read(ResultSet result, int maxValueBytes) throws SQLException, Refusal {
    String keyType = result.getMetaData().getColumnTypeName(OTHER_COLUMNS);
    if (UNFIT_TYPES.matcher(keyType).matches()) {
      throw new Refusal(
          "the key's column is a " + keyType + "; use a whole number, text, bytes or a date");
    }
    List<Row> rows = new ArrayList<>();
    long asOfNanos = dated ? Heartbeat.NEVER : Job.CURRENT;
    RowValues values = new RowValues(table, result, OTHER_COLUMNS);
    while (result.next()) {
      asOfNanos = dated ? result.getLong(1) : asOfNanos;
      byte[] key = result.getBytes(2);
      if (key != null) {
        long sizeBytes = result.getLong(3);
        rows.add(
            new Row(Key.wrap(key), sizeBytes, sizeBytes <= maxValueBytes ? values.read() : null));
      }
    }
    return new Rows(rows, asOfNanos);
  }
}
