package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.KeyTemplate;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Seals a change table, and copies its batches into a log, over one connection. For one thread.
 *
 * <p>A batch's number is its offset, so servers can move between relays. The log takes a reader
 * only at the number of one of its own batches.
 */
final class SealReader implements Follower.Session {
  private static final char KIND = 'm';

  private final MysqlPrimary primary;
  private final SealSchema schema;
  private final ChangeLog log;
  private final Duration settling;
  private MysqlPrimary.@Nullable Reached reached;
  private String catalog = "";
  private String strays = "";

  /** The position before any batch. */
  private Position origin = new Position(0, 0);

  SealReader(MysqlPrimary primary, SealSchema schema, ChangeLog log, Duration settling) {
    this.primary = primary;
    this.schema = schema;
    this.log = log;
    this.settling = settling;
    log.screenReaders(offset -> false);
  }

  /** In a new epoch it starts from the oldest batch that is kept, where servers may still be. */
  @Override
  public void start() throws SQLException, Refusal, InterruptedException {
    reached = primary.connect();
    Connection connection = reached.connection;
    try {
      catalog = SealCatalog.check(connection, schema);
      strays = sealExcessStrays().strays();
      long history = Key.of(reached.run + catalog + strays).hash();
      origin = new ServerRun(KIND, reached.run).position(history, 0);
      Position head = log.head();
      if (head == null || head.epoch() != origin.epoch()) {
        log.holdBackResets(settling);
        long latest = seal(false).latest();
        String oldest =
            Jdbc.ask(
                connection,
                "SELECT IFNULL(MIN(previous), ?) FROM %s_batches WHERE batch >= ?"
                    .formatted(schema.table()),
                latest,
                latest - SealSchema.KEPT_MICROS);
        log.restartAt(
            position(Long.parseLong(oldest)),
            "the feed is new, MySQL restarted or failed over, or a table was altered or emptied");
      }
    } catch (SQLException e) {
      throw SealCatalog.refusal(e);
    }
  }

  @Override
  public void catchUp() throws SQLException, Refusal, InterruptedException {
    MysqlPrimary.Reached server = requireNonNull(reached);
    long beganNanos = Clock.SYSTEM.nanos();
    requireSamePrimary(server);
    try {
      Seal seal;
      do {
        seal = seal(false);
        if (!SealCatalog.check(server.connection, schema).equals(catalog)) {
          throw new Refusal("a table was altered or emptied, or a write was not logged as rows");
        }
        if (!seal.strays().equals(strays)) {
          throw new Refusal("a change was replayed, replicated or not logged as a row");
        }
        readUpTo(server.connection, seal.latest());
      } while (seal.leftRows());
    } catch (SQLException e) {
      throw SealCatalog.refusal(e);
    }
    primary.watch.checkRound(server.run, beganNanos, server::hearsKnock);
    requireSamePrimary(server);
  }

  private void requireSamePrimary(MysqlPrimary.Reached server) throws Refusal {
    if (primary.watch.hasLeftFeedAt(server.run)) {
      throw new Refusal("new connections now reach another primary");
    }
  }

  /**
   * What a seal did.
   *
   * @param latest the last batch after it
   * @param leftRows whether it may have left rows that had committed
   * @param strays text that changes with the {@linkplain SealSchema strays}
   */
  private record Seal(long latest, boolean leftRows, int strayCount, String strays) {}

  private Seal seal(boolean trimsStrays) throws SQLException, Refusal {
    MysqlPrimary.Reached server = requireNonNull(reached);
    String call = "CALL " + schema.table() + "_seal(?, ?)";
    List<String> row =
        Jdbc.rows(server.connection, call, server.startedSeconds(), trimsStrays).get(0);
    if (row.get(0).isEmpty()) {
      throw new Refusal(schema.table() + "_head was altered or emptied");
    }
    return new Seal(
        Long.parseLong(row.get(0)),
        row.get(1).equals("1"),
        Integer.parseInt(row.get(2)),
        row.subList(2, 4).toString());
  }

  /** Returns a seal that has counted every stray. */
  private Seal sealExcessStrays() throws SQLException, Refusal {
    Seal seal;
    do {
      seal = seal(true);
    } while (seal.strayCount() == SealSchema.MOST_STRAYS && seal.leftRows());
    if (seal.strayCount() == SealSchema.MOST_STRAYS) {
      throw new Refusal(
          "%s has over %s rows that this server has not logged since it started. The next write clears those that any server logged; otherwise TRUNCATE it"
              .formatted(schema.table(), SealSchema.MOST_STRAYS));
    }
    return seal;
  }

  private void readUpTo(Connection connection, long latest) throws SQLException {
    if (lastRead() < latest) {
      String sql =
          "SELECT batch, previous, key_count, cache_keys FROM %s_batches WHERE batch > %s AND batch <= %s ORDER BY batch"
              .formatted(schema.table(), lastRead(), latest);
      try (Statement statement = connection.createStatement()) {
        statement.setFetchSize(1); // So that the heap holds one batch at a time.
        ResultSet batches = statement.executeQuery(sql);
        while (batches.next() && batches.getLong(2) == lastRead()) {
          publish(position(batches.getLong(1)), batches.getInt(3), batches.getBytes(4));
        }
      }
    }
    if (lastRead() != latest) {
      // This is just past the batch, since a server that is at it may hold a value that was undone.
      log.restartAt(
          position(latest + 1),
          "the feed was stopped for over a minute while others read on, or MySQL has gone back in time");
    }
  }

  private void publish(Position batch, int count, byte[] packed) {
    List<Key> keys = unpack(packed);
    if (keys.size() == count) {
      log.append(batch.offset(), keys.stream().map(KeyTemplate::changeFor).toList());
    } else {
      log.restartAt(
          batch,
          "a key in "
              + schema.table()
              + " is over "
              + Key.MAX_BYTES
              + " bytes, or a batch is damaged");
    }
  }

  /**
   * Reads keys that each follow two bytes of length, up to the first that is too long or cut short.
   */
  static List<Key> unpack(byte[] packed) {
    List<Key> keys = new ArrayList<>();
    ByteBuffer bytes = ByteBuffer.wrap(packed);
    while (bytes.remaining() >= Character.BYTES) {
      int length = bytes.getChar();
      if (length > Math.min(Key.MAX_BYTES, bytes.remaining())) {
        break;
      }
      byte[] key = new byte[length];
      bytes.get(key);
      keys.add(Key.wrap(key));
    }
    return keys;
  }

  /** Batches have even numbers. */
  private long lastRead() {
    return (requireNonNull(log.head()).offset() - origin.offset()) & ~1L;
  }

  private Position position(long batch) {
    return new Position(origin.epoch(), origin.offset() + batch);
  }

  @Override
  public long checkedNanos() {
    return primary.watch.checkedNanos(requireNonNull(reached).run);
  }

  @Override
  public void close() {
    if (reached != null) {
      Jdbc.closeQuietly(reached.connection);
    }
  }
}
