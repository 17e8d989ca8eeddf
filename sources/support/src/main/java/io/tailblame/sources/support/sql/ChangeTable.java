package io.tailblame.sources.support.sql;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Secret;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * A feed for any source or loader whose data is in a SQL database. Each writer, or a trigger,
 * inserts the changed key into a table, in the write's own transaction. It needs no right to
 * replicate, and any number of processes may read it. For one thread at a time.
 */
public interface ChangeTable {
  /** In place of a key: a change to any row of the table may change every value. */
  String EVERY_KEY = "*";

  /** The fix that errors name when a table, a trigger or a right is missing. */
  String RUN_THE_SQL = "run the SQL that `tailblame sql FILE`, or sql() in Java, gives";

  /**
   * A feed takes no new reader for this long in a new history, so that every source has left the
   * old primary.
   */
  Duration SETTLING = Duration.ofSeconds(2);

  /** Returns a change table's name, or throws if it cannot be one. */
  static String checkName(String table) {
    if (!table.matches("[a-z][a-z0-9_]{0,39}")) {
      throw new IllegalArgumentException(
          "write up to 40 small letters, digits or _, with a letter first and no schema");
    }
    return table;
  }

  /** Sets the user who reads the changes. */
  ChangeTable user(String user);

  ChangeTable password(String password);

  /** Sets a password or token that is asked for at each login, such as {@link Secret#inFile}. */
  ChangeTable password(Supplier<String> password);

  /**
   * Has a trigger log each write to a table. The feed stops whenever that trigger is missing.
   *
   * @param table its name, spelt as in SQL
   * @param key the column that holds a row's key; or the key with {@code $} before each column,
   *     such as {@code $sku:$locale}, or <code>{$sku}*</code> for a group; or {@link #EVERY_KEY}
   */
  ChangeTable watch(String table, String key);

  /**
   * Returns the script that makes the change table and its triggers, and lets the user read it. It
   * may be run again.
   */
  String sql();

  /**
   * Runs that script as the user, unless the table and its triggers are in place. Several processes
   * may call this at once.
   */
  void install() throws SQLException;

  /** Returns the statement by which a writer names a key, which is its one parameter. */
  String insertSql();

  /** Returns the settings on which a server and the relay that it reads must agree. */
  String dataset();

  /** Returns a feed that connects in the background, and again whenever it must. */
  OpenFeed openFeed();
}
