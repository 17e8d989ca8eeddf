package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.position.FeedKind;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.ServerRun;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.KeyTemplate;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a change table into a log, over one connection. For one thread.
 *
 * <p>Rows commit out of the order of any id that they could be given. So each round takes the rows
 * that its own snapshot sees and the last round's snapshot did not. That is every write that was
 * acknowledged before the round began, and no write that reads cannot see yet. It takes no lock
 * that a writer or another reader could wait for.
 *
 * <p>A later snapshot sees all that an earlier one did. So the number of transactions that have
 * ended orders the rounds of all readers, and serves as the offset: servers can move between
 * relays.
 */
final class ChangeTableReader implements Follower.Session {
  private static final char KIND = FeedKind.POLLS_CATALOG;

  private static final int MAX_KEYS = 1_000_000;

  private static final String REWOUND =
      "PostgreSQL has gone back in time, as to a machine's snapshot";

  private static final long USUAL_ROOM_BYTES = 4 << 20;

  /** A key is held as the driver's bytes, as text and as a {@link Key}. */
  private static final String WEIGHT = "sum(128 + 4 * octet_length(key))";

  /** The table changes too fast for its statistics, so the planner is held to the index. */
  private static final String TRANSACTION =
      PostgresCatalog.transaction(
          10,
          """
      SET LOCAL tcp_user_timeout = '10s'; SET LOCAL max_parallel_workers_per_gather = 0;
      SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; %s""");

  private static final String READ =
      """
      WITH last(seen) AS NOT MATERIALIZED (SELECT ?::text::pg_snapshot),
      changed AS MATERIALIZED (
        SELECT key FROM last, %1$s WHERE xid >= pg_snapshot_xmax(seen)
          AND xid < pg_snapshot_xmax(pg_current_snapshot())
        UNION ALL SELECT key FROM %1$s WHERE xid = ANY(ARRAY(SELECT pg_snapshot_xip(seen) FROM last))
        LIMIT ?),
      size(keys, bytes) AS (SELECT count(*), coalesce(%2$s, 0) FROM changed)
      SELECT pg_current_snapshot(), kept_since, keys, bytes,
        CASE WHEN bytes <= ? THEN ARRAY(TABLE changed) END,
        deleted_below < pg_snapshot_xmax(kept_since) OR abs(extract(epoch FROM now() - marked_at)) > %3$d
          OR abs(extract(epoch FROM now() - stamped_at)) > 1,
        stamps, %4$s
      FROM size, %1$s_head
      """;

  /**
   * The prepared transactions that are older than what is kept. One of those can outlive a crash or
   * a failover, which its rows in the change table do not. So its end starts an epoch.
   */
  private static final String OLD_PREPARED =
      """
      ARRAY(SELECT old FROM pg_snapshot_xip(kept_since) old WHERE old::xid IN (
        SELECT transaction FROM pg_prepared_xacts WHERE database = current_database()))""";

  private static final String HEAD =
      "SELECT %1$s_prune(); SELECT kept_since, " + OLD_PREPARED + " FROM %1$s_head";

  /**
   * What one statement found.
   *
   * @param keys null if there was no room for them
   */
  private record Found(
      Snapshot snapshot,
      Snapshot keptSince,
      long count,
      long bytes,
      @Nullable List<Key> keys,
      boolean needsPruning,
      List<Integer> stamps,
      String oldPrepared) {}

  private final Database database;
  private final Primary primary;
  private final ChangeSchema schema;
  private final Session session;
  private final Allowance allowance;
  private final ChangeLog log;
  private final Memory memory;
  private final PostgresReloads reloads = new PostgresReloads();
  private @Nullable Connection connection;
  private Primary.@Nullable Sighting reached;
  private Settings settings = Settings.NONE;
  private ChangeSchema.Version catalog = new ChangeSchema.Version("", "", "");
  private String history = "";
  private String oldPrepared = "";

  /** What a feed remembers from one connection to the next. */
  static final class Memory {
    private final Duration settling;
    private final Stamps stamps = new Stamps();
    private String settledIn = "";
    private @Nullable Snapshot lastRead;

    /** Keeps this feed out of an epoch whose history has been seen to go back. */
    private String rewind = "";

    /**
     * Whether writes may have gone unlogged since the log started, even if nothing shows that now.
     */
    private boolean wasRefused;

    Memory(Duration settling) {
      this.settling = settling;
    }

    /** This may be a new primary, and a source may not have left the old primary yet. */
    private void settleInto(String history, ChangeLog log) {
      if (!history.equals(settledIn)) {
        log.holdBackResets(settling);
        settledIn = history;
        rewind = "";
      }
    }
  }

  ChangeTableReader(
      Database database,
      ChangeSchema schema,
      Session session,
      Allowance allowance,
      ChangeLog log,
      Memory memory) {
    this.database = database;
    this.primary = new Primary(database);
    this.schema = schema;
    this.session = session;
    this.allowance = allowance;
    this.log = log;
    this.memory = memory;
    log.screenReaders(memory.stamps::admit);
  }

  /** In a new epoch it starts from the oldest change that is kept, where servers may still be. */
  @Override
  public void start() throws SQLException, Refusal, InterruptedException {
    try {
      long beganNanos = Clock.SYSTEM.nanos();
      connection = database.connect();
      reached = primary.identify(connection, beganNanos);
      String defaults = Jdbc.ask(connection, "SELECT " + Session.ROLE_DEFAULTS);
      settings = session.naming(connection);
      catalog = checkCatalog(connection);
      requireDefaults(connection, defaults);
      history = PostgresCatalog.history(connection);
      memory.settleInto(history, log);
      Snapshot keptSince = readHead(connection);
      Position head = log.head();
      if (head == null || head.epoch() != position(keptSince, 0).epoch()) {
        restartAt(
            keptSince,
            0,
            "the feed is new, PostgreSQL restarted, reloaded or failed over, or a table's definition changed");
      }
    } catch (SQLException e) {
      throw ChangeSchema.refusal(e);
    }
  }

  /** Any later change of the defaults shows in the catalog's version. */
  private static void requireDefaults(Connection open, String defaults)
      throws SQLException, Refusal {
    String sql = "SELECT %s, %s".formatted(Session.ROLE_DEFAULTS, Settings.HAS_REMOVED_DEFAULT);
    if (!Jdbc.rows(open, sql).get(0).equals(List.of(defaults, "f"))) {
      throw new Refusal("the user's default settings have changed since this session began");
    }
  }

  private ChangeSchema.Version checkCatalog(Connection open) throws SQLException, Refusal {
    ChangeSchema.Version found;
    try {
      found = schema.check(open, session, settings);
    } catch (Refusal e) {
      memory.wasRefused = true;
      throw e;
    }
    reloads.require(open, found.loaded());
    return found;
  }

  /** Notes the old prepared transactions, and returns the start of what is kept. */
  private Snapshot readHead(Connection open) throws SQLException, Refusal {
    String sql = TRANSACTION.formatted(HEAD.formatted(schema.table()));
    try (Results results = Results.of(open, sql, List.of())) {
      results.next();
      ResultSet row = headRow(results);
      oldPrepared = row.getString(2);
      return Snapshot.parse(row.getString(1));
    }
  }

  private ResultSet headRow(Results results) throws SQLException, Refusal {
    ResultSet row = results.next();
    if (!row.next() || !row.isLast()) {
      throw new Refusal(
          schema.table() + "_head was emptied or restored; if this lasts, " + ChangeSchema.FIX);
    }
    return row;
  }

  @Override
  public void catchUp() throws SQLException, Refusal, InterruptedException {
    Connection open = requireNonNull(connection);
    long beganNanos = Clock.SYSTEM.nanos();
    primary.requireFeedAt(requireNonNull(reached));
    long takenBytes = 0;
    try {
      takenBytes = allowance.tryTakeSpare(USUAL_ROOM_BYTES) ? USUAL_ROOM_BYTES : 0;
      Found found = read(open, Math.max(takenBytes, Allowance.SMALL_BYTES));
      long wantedBytes =
          found.bytes() + found.bytes() / 4 + USUAL_ROOM_BYTES; // More will have come.
      if (found.keys() == null && found.count() <= MAX_KEYS && allowance.tryTake(wantedBytes)) {
        allowance.giveBack(takenBytes);
        takenBytes = wantedBytes;
        found = read(open, takenBytes);
      }
      // These come after the read, and before it counts. A pooler can hide a restart.
      if (!checkCatalog(open).equals(catalog) || !PostgresCatalog.history(open).equals(history)) {
        throw new Refusal("a table was altered or truncated, or PostgreSQL restarted");
      }
      publish(found);
      if (found.needsPruning()) {
        Jdbc.execute(open, TRANSACTION.formatted("SELECT " + schema.table() + "_prune()"));
      }
      primary.checkRound(open, reached, beganNanos);
    } catch (SQLException e) {
      throw Database.refusal(e);
    } finally {
      allowance.giveBack(takenBytes);
    }
  }

  @Override
  public long checkedNanos() {
    return primary.watch.checkedNanos(requireNonNull(reached));
  }

  private Found read(Connection open, long roomBytes) throws SQLException, Refusal {
    String sql =
        TRANSACTION.formatted(
            READ.formatted(schema.table(), WEIGHT, ChangeSchema.MARK_SECONDS, OLD_PREPARED));
    List<Object> parameters =
        List.of(requireNonNull(memory.lastRead).text(), MAX_KEYS + 1, roomBytes);
    try (Results results = Results.of(open, sql, parameters)) {
      ResultSet row = headRow(results);
      var keys = row.getArray(5);
      return new Found(
          Snapshot.parse(row.getString(1)),
          Snapshot.parse(row.getString(2)),
          row.getLong(3),
          row.getLong(4),
          keys == null
              ? null
              : Stream.of((String[]) keys.getArray())
                  .map(Key::of)
                  .map(KeyTemplate::changeFor)
                  .toList(),
          row.getBoolean(6),
          List.of((Integer[]) row.getArray(7).getArray()),
          row.getString(8));
    }
  }

  private void publish(Found found) throws Refusal {
    Snapshot last = requireNonNull(memory.lastRead);
    Snapshot now = found.snapshot();
    List<Key> keys = found.keys();
    int stamp = found.stamps().get(0);
    if (now.ended() < last.ended()) {
      memory.rewind = UUID.randomUUID().toString();
      throw new Refusal(REWOUND);
    } else if (!found.oldPrepared().equals(oldPrepared)) {
      oldPrepared = found.oldPrepared();
      restartAt(now, stamp, "a prepared transaction is old enough to have lost its changed keys");
    } else if (last.ended() < found.keptSince().ended()) {
      restartAt(
          now, stamp, "the feed was stopped for over 30 s, and changes were deleted meanwhile");
    } else if (memory.wasRefused) {
      restartAt(now, stamp, "a watched table or its trigger was missing for a time");
    } else if (!memory.stamps.leadTo(found.stamps())) {
      restartAt(now, stamp, REWOUND);
    } else if (!position(now, stamp).covers(position(last, 0))) {
      restartAt(now, stamp, "the count of transactions has outgrown the feed's positions");
    } else if (keys == null || found.count() > MAX_KEYS) {
      restartAt(now, stamp, "more keys changed at once than the feed has room for");
    } else if (keys.stream().anyMatch(key -> key.length() > Key.MAX_BYTES)) {
      restartAt(now, stamp, "a key in " + schema.table() + " is over " + Key.MAX_BYTES + " bytes");
    } else {
      memory.stamps.note(now, found.stamps());
      log.append(position(now, stamp).offset(), keys);
      memory.lastRead = now;
    }
  }

  private void restartAt(Snapshot snapshot, int stamp, String reason) {
    log.restartAt(position(snapshot, stamp), reason);
    memory.stamps.clear();
    memory.wasRefused = false;
    memory.lastRead = snapshot;
  }

  private Position position(Snapshot snapshot, int stamp) {
    long lap = snapshot.ended() >> Stamps.ENDED_BITS;
    String proof = history + catalog.rows() + catalog.sum() + catalog.loaded() + oldPrepared;
    long epoch = Key.of(proof + memory.rewind + lap).hash();
    boolean summed = !catalog.sum().isEmpty();
    return new ServerRun(summed ? EpochSums.KIND : KIND, requireNonNull(reached).run())
        .position(
            summed ? EpochSums.appendTo(epoch, catalog.sum()) : epoch,
            Stamps.offset(snapshot, stamp));
  }

  @Override
  public void close() {
    Jdbc.closeQuietly(connection);
  }
}
