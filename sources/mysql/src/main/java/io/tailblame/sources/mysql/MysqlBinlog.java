package io.tailblame.sources.mysql;

import static java.util.stream.Collectors.joining;

import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A feed that follows the binary log of MySQL 8.0.30 or later, or MariaDB 10.6 or later. It serves
 * any source or loader whose data is in that database, and writes nothing. For one thread at a
 * time.
 *
 * <pre>{@code
 * MysqlBinlog changes =
 *     MysqlBinlog.at("jdbc:mysql://db.internal/shop")
 *         .user("cache")
 *         .password(password)
 *         .watch("products", "id");
 * OpenFeed feed = changes.openFeed();
 * }</pre>
 */
public final class MysqlBinlog {
  private static final String PREAMBLE =
      """
      -- These rights let the user read every change on the server, in every database.
      -- The server also needs log_bin and binlog_format = ROW, and MySQL needs gtid_mode = ON.
      """;

  /** MySQL's client strips the comments that only MariaDB would run. */
  private static final String MARIADB_ONLY =
      """
      -- This shows the feed whether MariaDB is still committing what it has logged, and what it replicates.
      SET @tailblame_grant = IF(VERSION() LIKE '%%MariaDB%%', %s, 'DO 0');
      PREPARE tailblame_grant FROM @tailblame_grant;
      EXECUTE tailblame_grant;
      """;

  private final String url;
  private final SortedMap<String, WatchedKey> watched = new TreeMap<>();
  private @Nullable String user;
  private @Nullable Supplier<String> password;

  MysqlBinlog(String url, @Nullable String user, @Nullable Supplier<String> password) {
    this.url = url;
    this.user = user;
    this.password = password;
  }

  /** Takes the primary's JDBC URL, with any options of MariaDB Connector/J. */
  public static MysqlBinlog at(String url) {
    return new MysqlBinlog(MysqlLogin.checkUrl(url), null, null);
  }

  /** Sets the user who reads the log, and needs the rights that {@link #sql} grants. */
  public MysqlBinlog user(String user) {
    this.user = user;
    return this;
  }

  public MysqlBinlog password(String password) {
    return password(() -> password);
  }

  /** Sets a password or token that is asked for at each login. */
  public MysqlBinlog password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /** Has each write to a table name a key, as {@link MysqlChangeTable#watch} does. */
  public MysqlBinlog watch(String table, String key) {
    watched.put(WatchedKey.checkTable(table), WatchedKey.parse(key));
    return this;
  }

  /** Returns the grants that the user needs, for an administrator to run. */
  public String sql() {
    List<String> rights = new ArrayList<>(List.of("REPLICATION SLAVE, REPLICATION CLIENT ON *.*"));
    watched.keySet().forEach(table -> rights.add("SELECT ON " + MysqlText.quoted(table)));
    String onlyMysql = "/*!80000 GRANT %s TO %s */;\n";
    return PREAMBLE
        + MysqlText.grants(user, rights)
        + MARIADB_ONLY.formatted(
            MysqlText.asString("GRANT PROCESS, SLAVE MONITOR ON *.* TO " + MysqlText.account(user)))
        + "-- These show the feed when MySQL loads a dump with logging off.\n"
        + DumpLoads.RIGHTS.stream()
            .map(right -> onlyMysql.formatted(right, MysqlText.account(user)))
            .collect(joining());
  }

  /** Returns the script that removes a change table which watched the same tables. */
  public String sqlToDrop(String changeTable) {
    return new SealSetup(SealSchema.named(ChangeTable.checkName(changeTable), tables())).removal();
  }

  /**
   * Logs in once, and throws with each setting, right or table that would stop the feed. The feed
   * makes the same check itself, so call this only to fail early.
   */
  public void check() throws SQLException, Refusal {
    try (Connection connection = primary().connect().connection) {
      BinlogCatalog.read(connection, tables());
      BinlogSettings.requireRightToDump(connection);
    }
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String dataset() {
    return List.of("mysql-binlog/1", url, watched).toString();
  }

  /** Returns a feed that connects in the background, and again whenever it must. */
  public OpenFeed openFeed() {
    return openFeed(ChangeTable.SETTLING);
  }

  OpenFeed openFeed(Duration settling) {
    BinlogHistory history = new BinlogHistory();
    String name = "the binary log of " + MysqlLogin.withoutOptions(url);
    return history.serving(Follower.start(name, sessions(history, settling)));
  }

  Follower.Sessions sessions(BinlogHistory history, Duration settling) {
    MysqlPrimary primary = primary();
    SortedMap<String, WatchedKey> tables = tables();
    return log -> new BinlogReader(primary, tables, log, history, settling);
  }

  private MysqlPrimary primary() {
    // The feed needs the same right, and names it along with all else that is missing.
    return new MysqlPrimary(new MysqlLogin(url, user, password), /* needsProof= */ false);
  }

  private SortedMap<String, WatchedKey> tables() {
    if (watched.isEmpty()) {
      throw new IllegalStateException("watch at least one table");
    }
    return new TreeMap<>(watched);
  }
}
