package io.tailblame.sources.postgres;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Secret;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A feed for any source or loader whose data is in PostgreSQL, version 14 or later. Each writer, or
 * a trigger, inserts the changed key into a table, in the write's own transaction. For one thread
 * at a time.
 *
 * <pre>{@code
 * PostgresChangeTable changes =
 *     PostgresChangeTable.at("jdbc:postgresql://db.internal/shop", "catalog_changes")
 *         .user("cache")
 *         .password(password)
 *         .watch("products", "id");
 * String migration = changes.sql(); // Run this once, as the tables' owner.
 * OpenFeed feed = changes.openFeed();
 * }</pre>
 *
 * <p>It needs no right to replicate, and any number of processes may read it.
 */
public final class PostgresChangeTable {
  /** A source leaves an old primary within this time. */
  private static final Duration SETTLING = Duration.ofSeconds(2);

  private final String url;
  private final String name;
  private final SortedMap<String, KeyTemplate> watched = new TreeMap<>();
  private @Nullable String user;
  private @Nullable Supplier<String> password;

  private PostgresChangeTable(String url, String name) {
    this.url = url;
    this.name = name;
  }

  /** Takes the primary's JDBC URL, and the change table's name in the schema {@code tailblame}. */
  public static PostgresChangeTable at(String url, String table) {
    Database.checkUrl(url);
    return new PostgresChangeTable(url, checkName(table));
  }

  static String checkName(String table) {
    if (!table.matches("[a-z][a-z0-9_]{0,39}")) {
      throw new IllegalArgumentException(
          "write up to 40 small letters, digits or _, with a letter first and no schema");
    }
    return table;
  }

  /** Sets the user who reads the changes. */
  public PostgresChangeTable user(String user) {
    this.user = user;
    return this;
  }

  public PostgresChangeTable password(String password) {
    return password(() -> password);
  }

  /** Sets a password or token that is asked for at each login, such as {@link Secret#inFile}. */
  public PostgresChangeTable password(Supplier<String> password) {
    this.password = password;
    return this;
  }

  /**
   * Has a trigger log each write to a table. The feed stops whenever that trigger is missing.
   *
   * @param table its name, spelt as in SQL
   * @param key the column that holds a row's key; or the key with {@code $} before each column,
   *     such as {@code $sku:$locale}, or <code>{$sku}*</code> for a group; or {@link
   *     PostgresBackend#EVERY_KEY}
   */
  public PostgresChangeTable watch(String table, String key) {
    if (!table.matches("(%1$s\\.)?%1$s".formatted(KeyTemplate.NAME))) {
      throw new IllegalArgumentException("spell the table as in SQL, such as shop.\"Products\"");
    }
    watched.put(table, KeyTemplate.parse(key));
    return this;
  }

  /**
   * Returns the SQL that makes the change table and its triggers, and lets the user read it. It is
   * one transaction, and may be run again.
   */
  public String sql() {
    if (user == null) {
      throw new IllegalStateException("set the user who will read the changes");
    }
    return schema().sql(user);
  }

  /** Returns the settings on which a server and the relay that it reads must agree. */
  public String dataset() {
    return List.of("postgres-change-table/1", url, name, watched).toString();
  }

  /** Returns a feed that connects in the background, and again whenever it must. */
  public OpenFeed openFeed() {
    return Follower.start(
        schema().table() + " at " + url.replaceFirst("\\?.*", ""),
        sessions(new Allowance(), SETTLING));
  }

  Follower.Sessions sessions(Allowance allowance, Duration settling) {
    Database database = new Database(url, user, password);
    ChangeSchema schema = schema();
    var memory = new ChangeTableReader.Memory(settling);
    return log -> new ChangeTableReader(database, schema, allowance, log, memory);
  }

  private ChangeSchema schema() {
    return new ChangeSchema(name, new TreeMap<>(watched));
  }
}
