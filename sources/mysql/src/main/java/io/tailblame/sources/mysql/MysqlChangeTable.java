package io.tailblame.sources.mysql;

import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.sql.ChangeTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A change table in MySQL 8.0 or later, or MariaDB 10.6 or later. For one thread at a time.
 *
 * <pre>{@code
 * MysqlChangeTable changes =
 *     MysqlChangeTable.at("jdbc:mysql://db.internal/shop", "catalog_changes")
 *         .user("cache")
 *         .password(password)
 *         .watch("products", "id");
 * String migration = changes.sql(); // Run this once, as an administrator.
 * OpenFeed feed = changes.openFeed();
 * }</pre>
 */
public final class MysqlChangeTable implements ChangeTable {
  private final String url;
  private final String name;
  private final SortedMap<String, WatchedKey> watched = new TreeMap<>();
  private @Nullable String user;
  private @Nullable Supplier<String> password;

  MysqlChangeTable(
      String url, String name, @Nullable String user, @Nullable Supplier<String> password) {
    this.url = url;
    this.name = ChangeTable.checkName(name);
    this.user = user;
    this.password = password;
  }

  /**
   * Takes the primary's JDBC URL, and the change table's name, which gets {@code tailblame_} before
   * it.
   */
  public static MysqlChangeTable at(String url, String table) {
    return new MysqlChangeTable(MysqlLogin.checkUrl(url), table, null, null);
  }

  @Override
  public MysqlChangeTable user(String user) {
    this.user = user;
    return this;
  }

  @Override
  public MysqlChangeTable password(String password) {
    return password(() -> password);
  }

  @Override
  public MysqlChangeTable password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /**
   * {@inheritDoc}
   *
   * <p>A key's column is refused if its collation ignores case or accents. If every lookup spells
   * its key just as the row does, say so with {@code exact} before the key, as in {@code exact
   * sku}.
   */
  @Override
  public MysqlChangeTable watch(String table, String key) {
    watched.put(WatchedKey.checkTable(table), WatchedKey.parse(key));
    return this;
  }

  @Override
  public String sql() {
    return new SealSetup(schema()).script(user);
  }

  @Override
  public void install() throws SQLException {
    try (Connection connection = new MysqlLogin(url, user, password).connect()) {
      new SealSetup(schema()).install(connection);
    }
  }

  @Override
  public String insertSql() {
    return "INSERT INTO " + schema().table() + " (cache_key) VALUES (CONVERT(? USING utf8mb4))";
  }

  @Override
  public String dataset() {
    return List.of("mysql-change-table/1", url, name, watched).toString();
  }

  @Override
  public OpenFeed openFeed() {
    return Follower.start(
        schema().table() + " at " + MysqlLogin.withoutOptions(url), sessions(SETTLING));
  }

  Follower.Sessions sessions(Duration settling) {
    MysqlPrimary primary = new MysqlPrimary(new MysqlLogin(url, user, password));
    SealSchema schema = schema();
    return log -> new SealReader(primary, schema, log, settling);
  }

  private SealSchema schema() {
    return SealSchema.named(name, watched);
  }
}
