package io.tailblame.sources.mysql;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.shyiko.mysql.binlog.event.EventType;
import com.github.shyiko.mysql.binlog.event.QueryEventData;
import com.github.shyiko.mysql.binlog.event.TableMapEventData;
import com.github.shyiko.mysql.binlog.event.deserialization.ColumnType;
import com.github.shyiko.mysql.binlog.event.deserialization.QueryEventDataDeserializer;
import com.github.shyiko.mysql.binlog.event.deserialization.TableMapEventDataDeserializer;
import com.github.shyiko.mysql.binlog.io.ByteArrayInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.InflaterInputStream;

/**
 * Turns events into the keys that they changed. For one thread.
 *
 * <p>Whatever it cannot read changes every key. That is so of a type of event that it does not
 * know, an event that its parser fails on, and a write that was logged as SQL.
 */
final class BinlogDecoder {
  private static final String UNREADABLE = "the binary log has an event that cannot be read";

  private static final int MARIADB_COMPRESSED_QUERY = 165;
  private static final byte MARIADB_COMPRESSED_BLOB = (byte) 140;
  private static final byte MARIADB_COMPRESSED_VARCHAR = (byte) 141;

  private static final int MOST_TEXT_BYTES = 1 << 20;
  private static final int MOST_PREPARED = 10_000;

  /**
   * What the transactions since the last batch did.
   *
   * @param xaCommits the ids of the XA transactions among them that changed a key
   * @param unpreparedBy the threads of those that changed a key, and ended in SQL and not in an XID
   * @param mayRedefine whether one of them may have changed a watched table's definition
   */
  record Batch(
      ChangedKeys keys, Set<String> xaCommits, Set<String> unpreparedBy, boolean mayRedefine) {}

  private record MappedTable(TableMapEventData layout, RowKeys keys) {}

  private final BinlogCatalog catalog;
  private final LoggedStatement statements;

  /** The watched tables of this transaction, by the ids that its rows give. */
  private final Map<Long, MappedTable> mapped = new HashMap<>();

  /** An XA transaction logs its rows when it is prepared, which may be long before its commit. */
  private final Map<String, ChangedKeys> prepared = new HashMap<>();

  private long preparedBytes;
  private ChangedKeys transaction = new ChangedKeys();
  private ChangedKeys batch = new ChangedKeys();
  private Set<String> xaCommits = new HashSet<>();
  private Set<String> unpreparedBy = new HashSet<>();
  private boolean mayRedefine;

  BinlogDecoder(BinlogCatalog catalog) {
    this.catalog = catalog;
    statements = new LoggedStatement(catalog.database(), catalog.tables().keySet());
  }

  /** Says that the events so far are whole transactions. Returns whether a batch is due. */
  boolean endTransaction() {
    mapped.clear();
    if (batch.isEmpty()) {
      batch = transaction;
    } else {
      batch.addAll(transaction);
    }
    transaction = new ChangedKeys();
    return batch.fillAnAnswer();
  }

  Batch takeBatch() {
    endTransaction();
    Batch taken = new Batch(batch, xaCommits, unpreparedBy, mayRedefine);
    unpreparedBy = new HashSet<>();
    batch = new ChangedKeys();
    xaCommits = new HashSet<>();
    mayRedefine = false;
    return taken;
  }

  void take(BinlogEvent event) throws SQLException {
    try {
      decode(event);
    } catch (UncheckedIOException brokenConnection) {
      throw brokenConnection;
    } catch (IOException | RuntimeException e) {
      changeAnything(UNREADABLE + ", of type " + event.code());
    }
  }

  private void changeAnything(String reason) {
    transaction.addEveryKey(reason);
    mayRedefine = true;
  }

  private void decode(BinlogEvent event) throws IOException, SQLException {
    LoggedRows.Layout layout = LoggedRows.Layout.of(event.code());
    if (layout != null) {
      readRows(layout, event.body());
      return;
    }
    switch (event.type()) {
      case TABLE_MAP -> mapTable(whole(event.body()));
      case QUERY -> judge(queryIn(whole(event.body())));
      case XA_PREPARE -> prepare(whole(event.body()));
      case TRANSACTION_PAYLOAD -> unpack(event.body());
      case INCIDENT -> changeAnything("the server could not log a write");
      case GTID,
          GTID_TAGGED,
          ANONYMOUS_GTID,
          MARIADB_GTID,
          PREVIOUS_GTIDS,
          MARIADB_GTID_LIST,
          BINLOG_CHECKPOINT,
          XID,
          ROWS_QUERY,
          ANNOTATE_ROWS,
          INTVAR,
          RAND,
          USER_VAR,
          VIEW_CHANGE,
          TRANSACTION_CONTEXT -> {}
      default -> {
        if (event.code() == MARIADB_COMPRESSED_QUERY) {
          judge(queryIn(inflated(whole(event.body()))));
        } else if (event.code() != BinlogEvent.MARIADB_START_ENCRYPTION && !event.isIgnorable()) {
          throw new IOException("unknown type");
        }
      }
    }
  }

  private void readRows(LoggedRows.Layout layout, ByteArrayInputStream body)
      throws IOException, SQLException {
    MappedTable table = mapped.get(body.readLong(6));
    if (table != null) {
      try (LoggedRows rows = new LoggedRows(table.layout(), layout, body)) {
        table.keys().addAll(rows, transaction);
      }
    }
  }

  /**
   * The library reads only a watched table's map, so no other table's types can fail it. It is not
   * shown the optional facts at the end. MariaDB's compressed columns are laid out as plain ones.
   */
  private void mapTable(byte[] body) throws IOException {
    ByteArrayInputStream in = new ByteArrayInputStream(body);
    long id = in.readLong(6);
    var unusedFlags = in.readInteger(2);
    RowKeys keys = catalog.find(name(in), name(in));
    if (keys == null) {
      mapped.remove(id);
      return;
    }
    int columns = in.readPackedInteger();
    for (int at = in.getPosition(); at < in.getPosition() + columns; at++) {
      if (body[at] == MARIADB_COMPRESSED_BLOB) {
        body[at] = (byte) ColumnType.BLOB.getCode();
      } else if (body[at] == MARIADB_COMPRESSED_VARCHAR) {
        body[at] = (byte) ColumnType.VARCHAR.getCode();
      }
    }
    in.skipNBytes(columns);
    in.skipNBytes(in.readPackedInteger() + (columns + 7L) / 8);
    ByteArrayInputStream required = new ByteArrayInputStream(Arrays.copyOf(body, in.getPosition()));
    mapped.put(
        id, new MappedTable(new TableMapEventDataDeserializer().deserialize(required), keys));
  }

  private static String name(ByteArrayInputStream in) throws IOException {
    var unusedLength = in.read();
    return in.readZeroTerminatedString();
  }

  private static QueryEventData queryIn(byte[] body) throws IOException {
    return new QueryEventDataDeserializer().deserialize(new ByteArrayInputStream(body));
  }

  /** Returns the body that a compressed statement would have had. Only its SQL is deflated. */
  private static byte[] inflated(byte[] body) throws IOException {
    ByteArrayInputStream in = new ByteArrayInputStream(body);
    in.skipNBytes(11);
    in.skipNBytes(in.readInteger(2));
    var unusedDatabase = in.readZeroTerminatedString();
    ByteArrayOutputStream plain = new ByteArrayOutputStream();
    plain.write(body, 0, in.getPosition());
    in.skipNBytes(in.read() & 7);
    try (InputStream sql = new InflaterInputStream(in)) {
      plain.writeBytes(sql.readNBytes(MOST_TEXT_BYTES));
      if (sql.read() != -1) {
        throw new IOException("too long");
      }
    }
    return plain.toByteArray();
  }

  private static byte[] whole(ByteArrayInputStream body) throws IOException {
    if (body.available() > MOST_TEXT_BYTES) {
      throw new IOException("too long");
    }
    return body.read(body.available());
  }

  private void judge(QueryEventData query) {
    LoggedStatement.XaEnd end = LoggedStatement.xaEndIn(query.getSql());
    if (end != null) {
      finish(end);
      return;
    }
    if (!transaction.isEmpty() && query.getSql().equals("COMMIT")) {
      unpreparedBy.add(Long.toString(query.getThreadId()));
    }
    switch (statements.effectOf(query.getDatabase(), query.getSql())) {
      case NONE -> {}
      case DEFINES ->
          changeAnything("a watched table, a view or a function was altered or emptied");
      case WRITES ->
          changeAnything("a write was logged as SQL; set binlog_format = ROW for every writer");
    }
  }

  private void prepare(byte[] body) throws IOException {
    ByteArrayInputStream in = new ByteArrayInputStream(body);
    boolean commitsAtOnce = in.read() != 0;
    if (commitsAtOnce) {
      return;
    }
    int format = in.readInteger(4);
    int globalBytes = in.readInteger(4);
    byte[] data = in.readNBytes(globalBytes + in.readInteger(4));
    String xid = LoggedStatement.xid(format, globalBytes, data);
    xaCommits.remove(xid); // Its id is free again only once an earlier commit has ended.
    if (prepared.size() == MOST_PREPARED || preparedBytes > ChangedKeys.MOST_BYTES) {
      prepared.clear();
      preparedBytes = 0;
    }
    prepared.put(xid, transaction);
    preparedBytes += transaction.bytes();
    transaction = new ChangedKeys();
  }

  private void finish(LoggedStatement.XaEnd end) {
    ChangedKeys keys = prepared.remove(end.xid());
    if (keys == null) {
      keys = new ChangedKeys();
      keys.addEveryKey(
          "an XA transaction that was prepared before the feed connected has committed");
    }
    preparedBytes -= keys.bytes();
    if (end.commits() && !keys.isEmpty()) {
      transaction.addAll(keys);
      xaCommits.add(end.xid());
    }
  }

  /** Reads a transaction that MySQL has compressed, one event at a time. */
  private void unpack(ByteArrayInputStream body) throws IOException, SQLException {
    while (body.readPackedInteger() != 0) {
      body.skipNBytes(body.readPackedInteger()); // Its sizes, and its method, which is zstd.
    }
    try (ByteArrayInputStream events =
        new ByteArrayInputStream(new BufferedInputStream(new ZstdInputStreamNoFinalizer(body)))) {
      while (events.peek() != -1) {
        int start = events.getPosition();
        BinlogEvent event = BinlogEvent.read(events, 0);
        if (event.type() == EventType.TRANSACTION_PAYLOAD) {
          throw new IOException("nested");
        }
        decode(event);
        events.skipNBytes(event.length() - (events.getPosition() - start));
      }
    }
  }
}
