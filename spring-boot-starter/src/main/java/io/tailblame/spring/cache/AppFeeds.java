package io.tailblame.spring.cache;

import io.tailblame.sources.support.OpenFeed;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * How evictions, and writes to watched tables, get from the app's database to every instance. It
 * closes the feeds that it has opened. Thread-safe.
 */
interface AppFeeds extends AutoCloseable {
  /** The tables that one cache watches, each with the key that its rows name. */
  record Watch(String cache, Map<String, String> keys) {}

  /** Makes the table of evictions, unless it is in place. */
  void install() throws SQLException;

  /** Returns what an administrator must run, if the app's user may not. */
  String sql(List<Watch> watches);

  OpenFeed followEvictions() throws SQLException;

  OpenFeed follow(Watch watch) throws SQLException;

  /**
   * Adds evictions to a transaction. It works under whatever role and database the app has chosen
   * on its connection, leaves those alone, and waits only briefly for the table.
   */
  void insert(Connection connection, List<String> rows) throws SQLException;

  @Override
  void close();
}
