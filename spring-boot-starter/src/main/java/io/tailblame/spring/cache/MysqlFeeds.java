package io.tailblame.spring.cache;

import static io.tailblame.sources.support.sql.ChangeTable.RUN_THE_SQL;
import static io.tailblame.spring.cache.CacheableProperties.PREFIX;
import static java.util.stream.Collectors.joining;

import io.tailblame.sources.mysql.MysqlBinlog;
import io.tailblame.sources.mysql.MysqlKeyTable;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows MySQL or MariaDB through its binary log, and makes no trigger unless the app asks.
 *
 * <p>Instances need not agree. Both kinds of feed hear every eviction, through a {@link
 * MysqlKeyTable}, and every write to a watched table. A feed that loses its triggers stops.
 */
final class MysqlFeeds implements AppFeeds {
  private static final Logger LOG = LoggerFactory.getLogger(MysqlFeeds.class);

  private static final String NO_FEED =
      """
      Values last under 2 s, since the binary log cannot show {}: {}. They will last as soon as that is mended. An administrator gives the rights with:
      {}To keep those rights from the app's user, set {}.mysql.binlog-user and binlog-password. Or set {}.mysql.triggers=true. Triggers can give a write's driver a wrong LAST_INSERT_ID, hold up writes during LOCK TABLES, deadlock a transaction while they are made, and keep an ordinary user from loading a dump.""";

  private static final int DENIED = 1142;

  private final AppMysql database;
  private final AppLogin login;
  private final CacheableProperties.Mysql settings;
  private final OwnConnections connections;
  private final MysqlKeyTable keys;
  private final TriggerFeeds triggers;

  /** A change table grows until it is read, so these are read where no cache's feed does that. */
  private final TriggerFeeds trimmers;

  private final List<OpenFeed> logs = new CopyOnWriteArrayList<>();

  /** Whether evictions stay in their table, for the change table's readers to remove. */
  private volatile boolean onlyInserts;

  MysqlFeeds(
      AppMysql database,
      String name,
      AppLogin login,
      CacheableProperties.Mysql settings,
      OwnConnections connections) {
    this.database = database;
    this.login = login;
    this.settings = settings;
    this.connections = connections;
    keys = new MysqlKeyTable(name);
    triggers = database.triggers(name, login, /* assumePrimary= */ false);
    trimmers = database.triggers(name, login, /* assumePrimary= */ true);
  }

  @Override
  public void install() throws SQLException {
    if (settings.triggers()) {
      triggers.install();
      onlyInserts = true;
    } else if (exists(keys.signOfChangeTable())) {
      onlyInserts = !mayDelete();
    } else if (!exists(keys.table())) {
      try (Connection connection = connections.any()) {
        connection.setReadOnly(false);
        Jdbc.execute(connection, keys.createSql());
      }
    }
  }

  private boolean mayDelete() throws SQLException {
    try (Connection connection = connections.any()) {
      connection.setReadOnly(false);
      var unused = Jdbc.rows(connection, "EXPLAIN " + keys.deleteSql(), MysqlKeyTable.newId());
      return true;
    } catch (SQLException e) {
      if (e.getErrorCode() != DENIED) {
        throw e;
      }
      LOG.warn(
          "The app cannot remove its evictions. Before you drop the triggers, run this and restart it:\n{}",
          keys.sql(login.user()));
      return false;
    }
  }

  @Override
  public String sql(List<Watch> watches) {
    return settings.triggers()
        ? triggers.sql(watches)
        : keys.sql(login.user())
            + keys.watchedBy(binlog()).sql()
            + watches.stream().map(watch -> binlogOf(watch).sql()).collect(joining());
  }

  @Override
  public OpenFeed followEvictions() throws SQLException {
    return choose(
        "evictions",
        keys.watchedBy(binlog()),
        keys,
        keys.sqlToDropTriggers(),
        TriggerFeeds::followEvictions);
  }

  @Override
  public OpenFeed follow(Watch watch) throws SQLException {
    if (settings.triggers()) {
      triggers.install(watch);
    }
    String name = triggers.nameOf(watch);
    MysqlBinlog binlog = binlogOf(watch);
    return choose(
        "writes to the tables of cache " + watch.cache(),
        binlog,
        new MysqlKeyTable(name),
        binlog.sqlToDrop(name),
        feeds -> feeds.followAsItIs(watch));
  }

  private OpenFeed choose(
      String what,
      MysqlBinlog binlog,
      MysqlKeyTable table,
      String removal,
      Function<TriggerFeeds, OpenFeed> byTriggers)
      throws SQLException {
    if (settings.triggers()) {
      return followTriggers(what, byTriggers);
    }
    String problem = problemOf(binlog);
    boolean hasTriggers = exists(table.signOfChangeTable());
    if (hasTriggers && problem != null) {
      LOG.warn(
          "The triggers that are in place still show {}, since the binary log cannot: {}. To keep them, and to let the app update them, set {}.mysql.triggers=true. To move off them, an administrator gives the rights with:\n{}",
          what,
          problem,
          PREFIX,
          binlog.sql());
      return followTriggers(what, byTriggers);
    }
    if (hasTriggers) {
      LOG.warn(
          "The binary log now shows {}. Once every instance says so, remove the old triggers, as an administrator:\n{}",
          what,
          removal);
      var unused = byTriggers.apply(trimmers);
    } else if (problem != null) {
      LOG.warn(NO_FEED, what, problem, binlog.sql(), PREFIX, PREFIX);
    }
    OpenFeed feed = binlog.openFeed();
    logs.add(feed);
    return feed;
  }

  private OpenFeed followTriggers(String what, Function<TriggerFeeds, OpenFeed> byTriggers) {
    if (database.mayBeHiddenReplica) {
      LOG.warn(
          "Values last under 2 s, since {} cannot be followed on a server that may be a replica. Run GRANT REPLICATION CLIENT ON *.* TO {}, or add assumePrimary=true to the pool's URL",
          what,
          login.user());
      var unused = byTriggers.apply(trimmers);
    }
    return byTriggers.apply(triggers);
  }

  private static @Nullable String problemOf(MysqlBinlog binlog) {
    try {
      binlog.check();
      return null;
    } catch (SQLException | Refusal e) {
      // The fleet file's command has no SQL for an app.
      return String.valueOf(e.getMessage()).replace(RUN_THE_SQL, "grant it");
    }
  }

  private MysqlBinlog binlog() {
    return database.binlog(login, settings);
  }

  private MysqlBinlog binlogOf(Watch watch) {
    MysqlBinlog binlog = binlog();
    watch.keys().forEach(binlog::watch);
    return binlog;
  }

  private boolean exists(String table) throws SQLException {
    try (Connection connection = connections.any()) {
      return database.has(connection, table);
    }
  }

  @Override
  public void insert(Connection connection, List<String> rows) throws SQLException {
    if (onlyInserts) {
      triggers.insert(connection, rows);
      return;
    }
    long id = MysqlKeyTable.newId();
    try (PreparedStatement insert =
            connection.prepareStatement(database.guarded(keys.insertSql(rows.size())));
        PreparedStatement delete =
            connection.prepareStatement(database.guarded(keys.deleteSql()))) {
      for (int i = 0; i < rows.size(); i++) {
        insert.setLong(2 * i + 1, id);
        insert.setString(2 * i + 2, rows.get(i));
      }
      insert.execute();
      delete.setLong(1, id);
      delete.execute();
    }
  }

  @Override
  public void close() {
    logs.forEach(OpenFeed::close);
    triggers.close();
    trimmers.close();
  }
}
